"""The OpenAPI document, generated from the route table and the types that its handlers declare."""

import inspect
from collections.abc import Iterable
from importlib.metadata import version
from types import NoneType
from typing import Any

import msgspec
from aiohttp import web

from tdopf.api import freshness
from tdopf.api.types import JSON_MEDIA_TYPE, ErrorReply
from tdopf.service.permissions import Access, Reach
from tdopf.service.routing import Parameter, Route

Document = dict[str, Any]

_STATUS_DESCRIPTIONS = {
    200: "Success.",
    202: "The case is durably stored.",
    204: "Done.",
    304: "The entity tag in If-None-Match is still current.",
    401: "The token is missing or unknown.",
    403: "The token does not permit this request.",
    404: "The grid, case, feeder or result does not exist.",
    409: "The request contradicts one that was accepted earlier.",
    410: "The file is past its retention period.",
    412: "A conflicting write has followed the entity tag in If-Match.",
    413: "The body exceeds the size limit.",
    422: "A parameter or the body is invalid.",
    428: "The header If-Match is required.",
    429: "A rate or concurrency limit is reached.",
    503: "This gateway cannot reach a majority of etcd members or storage nodes. Try another gateway.",
}
_REACH_DESCRIPTIONS = {
    Reach.CLUSTER: "is not limited to grids",
    Reach.GRID: "is not limited to feeders",
    Reach.FEEDER: "may be limited to feeders",
}
_IF_MATCH_PARAMETER = {
    "name": "If-Match",
    "in": "header",
    "description": "The ETag of the grid or token. The write is refused if a conflicting one has followed it.",
    "schema": {"type": "string"},
}
_FRESHNESS_HEADERS = {
    name: {"description": f"Only if the request named `latest`: {description}", "schema": {"type": "string"}}
    for name, description in {
        freshness.FORECAST_TIME_HEADER: "its forecast time.",
        freshness.REVISION_HEADER: "its revision.",
        freshness.STALE_HEADER: "`true` or `false`.",
        freshness.STALE_REASON_HEADER: "why it is stale, percent-encoded and truncated.",
    }.items()
}


def build_openapi_document(routes: Iterable[Route]) -> Document:
    schemas: Document = {}
    paths: Document = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "tdopf",
            "version": version("tdopf"),
            "description": "Verified optimal setpoints for a transmission network and its distribution feeders.",
        },
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}},
    }


def _describe_operation(route: Route, schemas: Document) -> Document:
    summary, _, details = (inspect.getdoc(route.handler) or "").partition("\n\n")
    requirement = _describe_requirement(route)
    success = _describe_content(route.response_type or route.annotations["return"], route.response_media_types, schemas)
    error = _describe_content(ErrorReply, (), schemas)
    contents = {route.status: success} | {status: error if status >= 400 else {} for status in _list_statuses(route)}
    operation: Document = {
        "operationId": route.handler.__name__,
        "tags": [route.tag],
        "summary": summary,
        "description": f"{details}\n\n{requirement}".strip(),
        "security": [{"token": []}] if route.access else [],
        "parameters": [_describe_parameter(parameter, schemas) for parameter in route.parameters],
        "responses": {
            str(status): {"description": _STATUS_DESCRIPTIONS[status], "content": content}
            for status, content in contents.items()
        },
    }
    if route.is_conditional:
        operation["parameters"].append(_IF_MATCH_PARAMETER)
    if route.case_parameter_names or "/latest" in route.path:
        for status in contents.keys() & {route.status, 304}:
            operation["responses"][str(status)]["headers"] = _FRESHNESS_HEADERS
    if body := _describe_content(route.annotations.get("body", NoneType), route.request_media_types, schemas):
        operation["requestBody"] = {"required": True, "content": body}
    return operation


def _describe_requirement(route: Route) -> str:
    if not route.access:
        return "Needs no token."
    return (
        f"Needs the {route.access.name.lower()} token or a higher one, or a named token with the action "
        f"{' or '.join(route.required_actions)}, which {_REACH_DESCRIPTIONS[route.effective_reach]}."
    )


def _list_statuses(route: Route) -> list[int]:
    statuses = set(route.other_statuses)
    if route.access >= Access.READ:
        statuses |= {401, 403, 429, 503}
    if route.is_conditional:
        statuses.add(412)
    if route.parameters:
        statuses |= {404, 422}
    return sorted(statuses)


def _describe_parameter(parameter: Parameter, schemas: Document) -> Document:
    schema = _describe_type(parameter.value_type, schemas)
    if parameter.default not in (None, inspect.Parameter.empty):
        schema["default"] = parameter.default
    location = "path" if parameter.is_in_path else "query"
    return {
        "name": parameter.name,
        "in": location,
        "required": parameter.default is inspect.Parameter.empty,
        "schema": schema,
    }


def _describe_content(json_type: Any, media_types: Iterable[str], schemas: Document) -> Document:
    content: Document = {media_type: {"schema": {"type": "string", "format": "binary"}} for media_type in media_types}
    if json_type not in (NoneType, web.Response, web.StreamResponse):
        content[JSON_MEDIA_TYPE] = {"schema": _describe_type(json_type, schemas)}
    return content


def _describe_type(value_type: Any, schemas: Document) -> Document:
    """Return the JSON schema of ``value_type``, and add the named types that it refers to to ``schemas``."""
    (schema,), components = msgspec.json.schema_components([value_type], ref_template="#/components/schemas/{name}")
    schemas.update(components)
    return schema
