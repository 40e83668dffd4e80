"""JSON responses, the HTTP status of each error code, and the headers of every response."""

import msgspec
from aiohttp import web

from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error

SECURITY_HEADERS = {
    # With Trusted Types required and no policy allowed, assigning to innerHTML throws.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cache-Control": "no-store",
    "Cross-Origin-Opener-Policy": "same-origin",
    "Cross-Origin-Resource-Policy": "same-origin",
    "Referrer-Policy": "same-origin",
    "Strict-Transport-Security": "max-age=31536000",
    "X-Content-Type-Options": "nosniff",
}

_CODES_BY_STATUS = {
    400: "invalid_request invalid_question too_many_identifiers unknown_silo",
    401: "unauthenticated",
    403: "forbidden credential_expired credential_revoked invalid_credential member_inactive",
    404: "not_found",
    413: "question_too_long",
    429: "release_limit_exceeded too_many_requests",
    503: "overloaded quorum_not_met unavailable",
}
_STATUS_BY_CODE = {
    code: status for status, codes in _CODES_BY_STATUS.items() for code in codes.split()
}
_HTTP_ERROR_CODES = {404: "not_found", 405: "method_not_allowed", 413: "request_too_large"}


class Error(msgspec.Struct, frozen=True):
    """`code` is stable. `silos` names the silos that caused a refusal."""

    code: str
    message: str
    silos: list[str]


class ErrorResponse(msgspec.Struct, frozen=True):
    error: Error


def create_json_response(value: object, status: int = 200) -> web.Response:
    body = msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")


def create_error_response(exception: Exception) -> web.Response:
    """Describe `exception`. The text of an unexpected one may quote an answer, and is dropped."""
    headers = {}
    if isinstance(exception, FedanswerError):
        silos = exception.silos if isinstance(exception, RefusalError) else []
        error = Error(exception.code, exception.message, silos)
        status = _STATUS_BY_CODE.get(exception.code, 502)
    elif isinstance(exception, web.HTTPException):
        status = exception.status
        error = Error(_HTTP_ERROR_CODES.get(status, "invalid_request"), exception.text or "", [])
        if "Allow" in exception.headers:
            headers["Allow"] = exception.headers["Allow"]
    else:
        log_error("request_failed", exception)
        error, status = Error("internal_error", "The gateway failed; see its log.", []), 500
    if status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    response = create_json_response(ErrorResponse(error), status)
    response.headers.update(headers)
    return response
