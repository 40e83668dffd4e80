"""The two ways to authenticate a request: OpenID Connect, and a local token for evaluation."""

import secrets
import time
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote

from aiohttp import web

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_event
from fedanswer.member.gateway.config import (
    MIN_LOCAL_TOKEN_LENGTH,
    GatewayConfig,
    read_secret,
)
from fedanswer.member.gateway.oidc import RelyingParty, SignInAttempt
from fedanswer.member.gateway.people import People
from fedanswer.member.gateway.sessions import Person, SessionTable, create_person

ATTEMPT_LIFETIME_S = 600


class SignIn(Protocol):
    method: str

    def get_routes(self) -> list[web.RouteDef]: ...

    async def authenticate_request(self, request: web.Request) -> Person:
        """Return the person that sent `request`, or raise FedanswerError."""


def create_sign_in(config: GatewayConfig, people: People) -> SignIn:
    if config.oidc:
        relying_party = RelyingParty(config.oidc, f"{config.origin}/auth/callback", people)
        return OidcSignIn(relying_party, config.origin, SessionTable(config.session_lifetime_s))
    assert config.local_token_file
    return LocalSignIn(config.local_token_file)


class LocalSignIn:
    """The holder of the token acts as the investigator named in the X-Investigator header.

    Loopback alone does not authenticate, since every account on the machine can connect. There is
    no cookie, since browsers would send it to every port of the loopback address.
    """

    method = "local"

    def __init__(self, token_file: Path) -> None:
        self._token = read_secret(token_file, MIN_LOCAL_TOKEN_LENGTH)

    def get_routes(self) -> list[web.RouteDef]:
        return []

    async def authenticate_request(self, request: web.Request) -> Person:
        if not _is_equal(_get_bearer_token(request), self._token):
            raise FedanswerError("unauthenticated", "The sign-in token is missing or incorrect.")
        return create_person(
            unquote(request.headers.get("X-Investigator", "")).strip(), is_at_desk=True
        )


class OidcSignIn:
    """Browsers hold a session cookie. Programs send the provider's access token."""

    method = "oidc"

    def __init__(self, relying_party: RelyingParty, origin: str, sessions: SessionTable) -> None:
        self._relying_party = relying_party
        self._origin = origin
        self._sessions = sessions
        self._is_secure = origin.startswith("https:")
        # The __Host- prefix stops another subdomain from setting the cookie.
        prefix = "__Host-" if self._is_secure else ""
        self._session_cookie = f"{prefix}fedanswer_session"
        self._attempt_cookie = f"{prefix}fedanswer_attempt"

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/auth/sign-in", self._start_sign_in),
            web.get("/auth/callback", self._finish_sign_in),
            web.post("/auth/sign-out", self._sign_out),
        ]

    async def authenticate_request(self, request: web.Request) -> Person:
        if access_token := _get_bearer_token(request):
            return await self._relying_party.verify_access_token(access_token)
        token = request.cookies.get(self._session_cookie, "")
        person = self._sessions.get_person(token, time.time())
        if person is None:
            raise FedanswerError("unauthenticated", "Sign in, or send a bearer token.")
        self._check_origin(request)
        return person

    def _check_origin(self, request: web.Request) -> None:
        """Prevent CSRF. SameSite alone would trust every other subdomain of the member."""
        if request.method not in ("GET", "HEAD") and request.headers.get("Origin") != self._origin:
            raise FedanswerError("forbidden", f"The Origin header must be {self._origin}.")

    async def _start_sign_in(self, request: web.Request) -> web.Response:
        attempt = SignInAttempt(*(secrets.token_urlsafe(48) for _ in SignInAttempt._fields))
        try:
            response = _redirect_to(await self._relying_party.create_authorization_url(attempt))
        except FedanswerError as error:
            return _report_failure(error)
        self._set_cookie(response, self._attempt_cookie, ".".join(attempt), ATTEMPT_LIFETIME_S)
        return response

    async def _finish_sign_in(self, request: web.Request) -> web.Response:
        try:
            person = await self._redeem_callback(request)
        except FedanswerError as error:
            return _report_failure(error)
        response = _redirect_to("/")
        token = self._sessions.create_session(person, time.time())
        self._set_cookie(response, self._session_cookie, token, max_age_s=None)
        self._set_cookie(response, self._attempt_cookie, "", max_age_s=0)
        return response

    async def _redeem_callback(self, request: web.Request) -> Person:
        values = request.cookies.get(self._attempt_cookie, "").split(".")
        is_complete = len(values) == len(SignInAttempt._fields) and all(values)
        if not is_complete or not _is_equal(request.query.get("state", ""), values[0]):
            raise FedanswerError("invalid_state", "This browser did not start the sign-in.")
        if not request.query.get("code"):
            raise FedanswerError("access_denied", "The identity provider returned no code.")
        return await self._relying_party.redeem_code(request.query["code"], SignInAttempt(*values))

    async def _sign_out(self, request: web.Request) -> web.Response:
        self._check_origin(request)
        self._sessions.delete_session(request.cookies.get(self._session_cookie, ""))
        response = web.json_response({})
        self._set_cookie(response, self._session_cookie, "", max_age_s=0)
        return response

    def _set_cookie(
        self, response: web.Response, name: str, value: str, max_age_s: int | None
    ) -> None:
        response.set_cookie(
            name, value, max_age=max_age_s, secure=self._is_secure, httponly=True, samesite="Lax"
        )


def _get_bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def _is_equal(received: str, expected: str) -> bool:
    return (received + expected).isascii() and secrets.compare_digest(received, expected)


def _redirect_to(location: str) -> web.Response:
    return web.Response(status=303, headers={"Location": location})


def _report_failure(error: FedanswerError) -> web.Response:
    log_event("sign_in_failed", code=error.code)
    return _redirect_to(f"/#error={error.code}")
