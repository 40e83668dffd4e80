"""The OpenAPI description, generated from the table that also routes and validates requests."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from inspect import getdoc
from typing import Any

import msgspec

from fedanswer.member.gateway.responses import ErrorResponse

MAX_REQUEST_BYTES = 2**20

_DESCRIPTION = (
    "Send the identity provider's JWT access token as a bearer token. With local sign-in, send "
    "the sign-in token instead, and the percent-encoded name in the X-Investigator header."
)


@dataclass(frozen=True)
class Operation:
    """`handler` takes the Person, then the decoded `request_type` if any, then path parameters.

    `request_type` describes the query string of a GET and the JSON body of a POST.
    """

    method: str
    path: str
    handler: Callable[..., Awaitable[object]]
    response_type: Any
    request_type: type[msgspec.Struct] | None = None
    max_body_bytes: int = MAX_REQUEST_BYTES
    response_media_type: str = "application/json"


def build_openapi(operations: Sequence[Operation]) -> dict[str, Any]:
    schemas: dict[str, Any] = {}
    paths: dict[str, dict[str, Any]] = {}
    for operation in operations:
        methods = paths.setdefault(operation.path, {})
        methods[operation.method.lower()] = _describe_operation(operation, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedanswer gateway", "version": "1", "description": _DESCRIPTION},
        "security": [{"bearer": []}, {"bearer": [], "investigator": []}],
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {
                "bearer": {"type": "http", "scheme": "bearer"},
                "investigator": {"type": "apiKey", "in": "header", "name": "X-Investigator"},
            },
        },
    }


def _describe_operation(operation: Operation, schemas: dict[str, Any]) -> dict[str, Any]:
    """Return the Operation Object, and add the types that it refers to to `schemas`."""

    def describe_type(value_type: Any) -> dict[str, Any]:
        [schema], components = msgspec.json.schema_components(
            [value_type], ref_template="#/components/schemas/{name}"
        )
        schemas.update(components)
        return {"schema": schema}

    def describe_body(
        description: str, value_type: Any, media_type: str = "application/json"
    ) -> dict[str, Any]:
        content = {media_type: describe_type(value_type)}
        return {"description": description, "content": content}

    parameters = [
        {"name": segment.strip("{}"), "in": "path", "required": True, **describe_type(str)}
        for segment in operation.path.split("/")
        if segment.startswith("{")
    ]
    result: dict[str, Any] = {
        "operationId": operation.handler.__name__,
        "summary": getdoc(operation.handler),
        "parameters": parameters,
        "responses": {
            "200": describe_body("Success", operation.response_type, operation.response_media_type),
            "default": describe_body("A refusal or a failure", ErrorResponse),
        },
    }
    if operation.method == "POST":
        result["requestBody"] = {"required": True, **describe_body("JSON", operation.request_type)}
    elif operation.request_type:
        for field in msgspec.structs.fields(operation.request_type):
            parameters.append({"name": field.name, "in": "query", **describe_type(field.type)})
    return result
