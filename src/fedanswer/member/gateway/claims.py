"""Reads a verified token's type, person and entitlements, in the forms that providers use."""

from collections.abc import Mapping
from typing import Any

from fedanswer.common.errors import FedanswerError

Claims = Mapping[str, Any]

# Entra ID's tokens for applications have no scope, but state how the client authenticated.
_ACCESS_TOKEN_CLAIMS = frozenset({"scope", "scp", "appidacr", "azpacr"})
_ID_TOKEN_CLAIMS = frozenset({"nonce", "at_hash", "c_hash"})


def is_access_token(header: Claims, claims: Claims) -> bool:
    """Return whether the token is neither an ID token nor a logout token (RFC 9068, section 4).

    Okta, Entra ID and Keycloak do not set the type at+jwt by default. A token of the generic type
    must therefore show by its claims that it is an access token.
    """
    media_type = str(header.get("typ", "jwt")).lower().removeprefix("application/")
    if "events" in claims:
        return False
    if media_type != "jwt":
        return media_type == "at+jwt"
    if stated_type := claims.get("typ") or claims.get("token_use"):
        return stated_type in ("Bearer", "access")
    return _ID_TOKEN_CLAIMS.isdisjoint(claims) and not _ACCESS_TOKEN_CLAIMS.isdisjoint(claims)


def get_claim(claims: Claims, path: str) -> object:
    """Return the claim at a path such as `realm_access.roles`. A name may itself contain dots."""
    if path in claims:
        return claims[path]
    for name, value in claims.items():
        if isinstance(value, dict) and path.startswith(f"{name}."):
            return get_claim(value, path.removeprefix(f"{name}."))
    return None


def get_access_token_person_id(claims: Claims, person_id_claim: str) -> object:
    """In Okta's access tokens, `sub` is the login name, and `uid` is the ID token's `sub`."""
    if person_id_claim == "sub" and {"uid", "cid"} <= claims.keys():
        return claims["uid"]
    return get_claim(claims, person_id_claim)


def get_directory_id(claims: Claims) -> str | None:
    """Return Entra ID's tenant and object ID. Unlike its `sub`, all applications share them."""
    return f"{claims['tid']}/{claims['oid']}" if {"tid", "oid"} <= claims.keys() else None


def has_group_overage(claims: Claims) -> bool:
    """Return whether Entra ID omitted `groups` because the person has too many."""
    is_omitted = get_claim(claims, "_claim_names.groups") or claims.get("hasgroups")
    return bool(is_omitted) and "groups" not in claims


def has_claim(claims: Claims, path: str, required_value: str) -> bool:
    values = get_claim(claims, path)
    return required_value in (values if isinstance(values, list) else [values])


def check_required_claims(claims: Claims, required_claims: Mapping[str, str]) -> None:
    for path, required_value in required_claims.items():
        if not has_claim(claims, path, required_value):
            message = f"The claim {path!r} does not include {required_value!r}."
            if path == "groups" and has_group_overage(claims):
                message = (
                    "The provider omitted the token's groups because there are too many. "
                    "Configure it to list only the groups that are assigned to the application."
                )
            raise FedanswerError("forbidden", message)
