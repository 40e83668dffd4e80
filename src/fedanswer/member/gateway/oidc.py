"""The OpenID Connect relying party: authorization code flow with PKCE, and JWT access tokens."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any, NamedTuple

import httpx2
from authlib.common.errors import AuthlibBaseError
from authlib.integrations.base_client import BaseApp
from authlib.integrations.base_client.async_app import AsyncOAuth2Mixin
from authlib.integrations.base_client.async_openid import AsyncOpenIDMixin
from authlib.integrations.httpx_client import AsyncOAuth2Client
from authlib.oauth2.claims import JWTClaims

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_error
from fedanswer.member.gateway.config import OidcConfig, read_secret
from fedanswer.member.gateway.sessions import Person, create_person

PROVIDER_TIMEOUT_S = 10
MAX_CLOCK_SKEW_S = 60


class SignInAttempt(NamedTuple):
    """The random values that bind one authorization response to the browser that requested it."""

    state: str
    nonce: str
    code_verifier: str


class _AuthlibClient(AsyncOAuth2Mixin[Any], AsyncOpenIDMixin, BaseApp[Any]):
    client_cls = AsyncOAuth2Client


class RelyingParty:
    """Discovers the provider on first use, so the gateway starts while the provider is down."""

    def __init__(self, config: OidcConfig, redirect_uri: str) -> None:
        self._config = config
        self._redirect_uri = redirect_uri
        self._client = _AuthlibClient(
            # Only the methods that keep state in a framework session use it, and none is called.
            framework=None,  # type: ignore[arg-type]
            client_id=config.client_id,
            client_secret=read_secret(config.client_secret_file),
            server_metadata_url=f"{config.issuer.rstrip('/')}/.well-known/openid-configuration",
            client_kwargs={
                "scope": config.scope,
                "code_challenge_method": "S256",
                "timeout": PROVIDER_TIMEOUT_S,
            },
        )

    async def create_authorization_url(self, attempt: SignInAttempt) -> str:
        with _translate_errors():
            result = await self._client.create_authorization_url(
                self._redirect_uri, **attempt._asdict()
            )
        return str(result["url"])

    async def redeem_code(self, code: str, attempt: SignInAttempt) -> Person:
        with _translate_errors():
            token = await self._client.fetch_access_token(
                self._redirect_uri, code=code, code_verifier=attempt.code_verifier
            )
            return await self._verify_token(token, self._config.client_id, attempt.nonce)

    async def verify_access_token(self, access_token: str) -> Person:
        audience = self._config.api_audience
        if not audience:
            raise FedanswerError("unauthenticated", "Bearer tokens need oidc.api_audience.")
        with _translate_errors():
            # JWTClaims omits the rules specific to ID tokens, such as those for nonce and azp.
            return await self._verify_token({"id_token": access_token}, audience, None, JWTClaims)

    async def _verify_token(
        self,
        token: Mapping[str, Any],
        audience: str,
        nonce: str | None,
        claims_class: type[JWTClaims] | None = None,
    ) -> Person:
        claims = await self._client.parse_id_token(
            token,
            nonce,
            claims_options={
                "iss": {"essential": True, "values": [self._config.issuer]},
                "aud": {"essential": True, "values": [audience]},
                "exp": {"essential": True},
            },
            claims_cls=claims_class,
            leeway=MAX_CLOCK_SKEW_S,
        )
        if claims is None:
            raise FedanswerError("unauthenticated", "No ID token; oidc.scope must include openid.")
        for name, required_value in self._config.required_claims.items():
            values = claims.get(name)
            if required_value not in (values if isinstance(values, list) else [values]):
                message = f"The claim {name!r} does not include {required_value!r}."
                raise FedanswerError("forbidden", message)
        return create_person(claims.get(self._config.person_id_claim), claims.get("name"))


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except httpx2.HTTPError as error:
        log_error("identity_provider_failed", error)
        raise FedanswerError("unavailable", "The identity provider is unavailable.") from None
    except (AuthlibBaseError, ValueError) as error:
        log_error("token_rejected", error)
        message = "The token is malformed or expired, or has another issuer or audience."
        raise FedanswerError("unauthenticated", message) from None
