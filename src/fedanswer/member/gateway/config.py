"""The gateway's configuration file. An unsafe combination of settings fails validation."""

import ipaddress
import secrets
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec

from fedanswer.common.config import (
    PRIVATE_MODE,
    parse_address,
    read_config,
    write_config,
    write_file,
)
from fedanswer.common.errors import UsageError

MIN_LOCAL_TOKEN_LENGTH = 32


class OidcConfig(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """The member's OpenID Connect provider.

    `required_claims` has no default: a provider signs in the whole bank, not only investigators.
    `person_id_claim` is the key of the daily limit, so users must be unable to change its value.
    `api_issuer` is a second `iss` that access tokens may have, such as Entra ID's version 1 issuer.
    """

    issuer: str
    client_id: str
    client_secret_file: Path
    required_claims: dict[str, str]
    person_id_claim: str = "sub"
    scope: str = "openid profile"
    api_audience: str | None = None
    api_issuer: str | None = None
    desk_claims: dict[str, str] | None = None  # Of the people who work at the desk.

    def __post_init__(self) -> None:
        check_transport("issuer", self.issuer)


class WebhookConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: str
    secret_file: Path

    def __post_init__(self) -> None:
        check_transport("webhook.url", self.url)


class GatewayConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`public_url` is the origin that browsers use, by default that of `listen_address`."""

    format_version: Literal[1] = 1
    listen_address: str = "127.0.0.1:8080"
    public_url: str | None = None
    profile: Path
    desk_profile: Path | None = None
    data_directory: Path
    tls_certificate_file: Path | None = None
    tls_key_file: Path | None = None
    session_lifetime_s: Annotated[int, msgspec.Meta(ge=1)] = 8 * 3600
    local_token_file: Path | None = None
    oidc: OidcConfig | None = None
    webhook: WebhookConfig | None = None

    def __post_init__(self) -> None:
        if (self.oidc is None) == (self.local_token_file is None):
            raise ValueError("exactly one of [oidc] and local_token_file must be set")
        if (self.tls_certificate_file is None) != (self.tls_key_file is None):
            raise ValueError("tls_certificate_file and tls_key_file must be set together")
        if self.oidc and (self.oidc.desk_claims is None) != (self.desk_profile is None):
            raise ValueError("desk_profile and oidc.desk_claims must be set together")
        is_local = is_loopback(parse_address(self.listen_address)[0])
        url = urlsplit(self.origin)
        if self.local_token_file and not (is_local and is_loopback(url.hostname)):
            raise ValueError("local_token_file requires a loopback listen_address and public_url")
        if not is_local and not self.tls_certificate_file:
            raise ValueError(f"listen_address={self.listen_address!r} needs tls_certificate_file")
        check_transport("public_url", self.origin)
        if url.path or url.query or url.fragment:
            raise ValueError(f"public_url={self.public_url!r} must have no path")

    @property
    def origin(self) -> str:
        """The public URL as a browser serializes it in the Origin header."""
        scheme = "https" if self.tls_certificate_file else "http"
        url = (self.public_url or f"{scheme}://{self.listen_address}").lower().rstrip("/")
        return url.removesuffix(":443" if url.startswith("https:") else ":80")


def is_loopback(host: str | None) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host or "").is_loopback
    except ValueError:
        return False


def check_transport(parameter: str, url: str) -> None:
    """Raise ValueError unless `url` uses HTTPS, or HTTP on loopback."""
    parts = urlsplit(url)
    if parts.scheme != "https" and not (parts.scheme == "http" and is_loopback(parts.hostname)):
        raise ValueError(f"{parameter}={url!r} must use https unless its host is loopback")


def read_secret(path: Path, min_length: int = 1) -> str:
    secret = path.read_text("utf-8-sig").strip()
    if len(secret) < min_length:
        raise UsageError("invalid_config", f"{path} must hold at least {min_length} characters")
    return secret


def write_local_config(path: Path, *, profile: Path, data_directory: Path, port: int) -> None:
    """Write a loopback configuration and, beside it, a new sign-in token."""
    token_file = Path("sign-in-token")
    token = secrets.token_urlsafe(MIN_LOCAL_TOKEN_LENGTH)
    write_file(path.parent / token_file, f"{token}\n".encode(), PRIVATE_MODE)
    config = GatewayConfig(
        listen_address=f"127.0.0.1:{port}",
        profile=profile,
        data_directory=data_directory,
        local_token_file=token_file,
    )
    write_config(path, config)


def get_console_url(path: Path) -> str:
    """Return the console's URL. A local token is in the fragment, which browsers do not send."""
    config = read_config(path, GatewayConfig)
    fragment = f"#token={read_secret(config.local_token_file)}" if config.local_token_file else ""
    return f"{config.origin}/{fragment}"
