"""The OpenAPI 3.1 description, derived from the routes and from their handlers' types."""

import inspect
from collections.abc import Iterator, Sequence
from importlib.metadata import version
from typing import Any, get_args, get_origin

import msgspec
from aiohttp import web

from maskvote.cloud.api import lists, views
from maskvote.cloud.api.authorization import DISPATCHER_PATHS
from maskvote.cloud.api.event_reads import MAX_EVENT_COUNT
from maskvote.cloud.api.paging import MAX_CURSOR, Page
from maskvote.cloud.api.parameters import MAX_ROW_COUNT
from maskvote.cloud.api.recovery_client import BootstrapRequest, OverrideRequest
from maskvote.cloud.api.routes import Route
from maskvote.cloud.dispatch import geojson
from maskvote.cloud.dispatch.alarm_list import STATE_NAMES, STATUS_NAMES
from maskvote.cloud.state.commands import MAX_GATEWAY_COUNT, MAX_GROUP_RADIUS_M, CommandRequest
from maskvote.cloud.state.operators import OperatorRole
from maskvote.protocol.sealed_keys import SealedKeys

Schema = dict[str, Any]

_JSON, _BINARY = "application/json", "application/octet-stream"
_STATUS_PATTERN = f"({'|'.join(STATUS_NAMES)})"
_MAXIMUMS = {
    "limit": MAX_ROW_COUNT,
    "cursor": MAX_CURSOR,
    "gateway": MAX_GATEWAY_COUNT,
    "max_battery_percent": 100,
    **dict.fromkeys(("version", "number"), 2**32 - 1),
    "group_radius_m": MAX_GROUP_RADIUS_M,
    **dict.fromkeys(("confirm", "revoked", "take_over"), 1),
}
_CHOICES = {
    "source": lists.VERSION_SOURCES,
    "outcome": lists.VOTE_OUTCOMES,
    "action": lists.ACTIONS,
    "role": get_args(OperatorRole),
    "details": ("health", "all"),
    "state": STATE_NAMES,
}
_REQUIRED_PARAMETERS = {"/v1/votes": "sensor", "/v1/sensor": "id"}
_BODY_TYPES: dict[str, object] = {
    "/v1/commands": CommandRequest,
    "/v1/sensor-lookup": views.SensorLookup,
    "/v1/pair-keys": list[SealedKeys],
    "/v1/bootstrap": BootstrapRequest,
    "/v1/override": OverrideRequest,
    "/v1/recovery": bytes,
    "/v1/recovery-pages": bytes,
}
_ERRORS = {
    "400": "The request is invalid, or does not apply to the cluster's state. Nothing has changed.",
    "403": "The credential is not enrolled, or its role does not allow the request.",
    "428": "The request needs the signed `incarnation` of this reply.",
    "503": "Repeat the request, at `leader_address` if that is set.",
}


def build_description(routes: Sequence[Route]) -> Schema:
    """It describes the routes below /v1/. The others are the dashboard's."""
    paths: dict[str, Schema] = {}
    routes = [route for route in routes if route.path.startswith("/v1/")]
    types = [views.ErrorReply, *map(_get_reply_type, routes), *_BODY_TYPES.values()]
    schemas, components = msgspec.json.schema_components(types, ref_template="#/components/schemas/{name}")
    error_content = {_JSON: {"schema": schemas[0]}}
    body_schemas = dict(zip(_BODY_TYPES, schemas[1 + len(routes) :], strict=True))
    for route, reply_schema in zip(routes, schemas[1:], strict=False):
        operation = _describe_operation(route, reply_schema)
        if route.method == "POST":
            content = _describe_content(_BODY_TYPES.get(route.path), body_schemas.get(route.path, {}))
            operation["requestBody"] = {"required": _JSON in content, "content": content}
        paths.setdefault(route.path, {})[route.method.lower()] = operation
    description = {
        "openapi": "3.1.0",
        "info": {"title": "maskvote operator API", "version": version("maskvote")},
        "security": [{"operator": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "responses": {
                code: {"description": text, "content": error_content} for code, text in _ERRORS.items()
            },
            "securitySchemes": {
                "operator": {"type": "mutualTLS", "description": "An operator's certificate"}
            },
        },
    }
    # JSON Schema has the regular expressions of ECMA-262, which lack these anchors.
    data = msgspec.json.encode(description).replace(b'"\\\\A', b'"^').replace(b'\\\\Z"', b'$"')
    return msgspec.json.decode(data, type=Schema)


def _get_reply_type(route: Route) -> Any:
    if route.path == "/v1/sensors":  # With every optional column.
        return views.SensorSiteTable
    if route.path == "/v1/alarms.geojson":
        return geojson.FeatureCollection
    reply_type = inspect.signature(route.handler, eval_str=True).return_annotation
    if get_origin(reply_type) is Page:
        (reply_type,) = get_args(reply_type)
    if get_origin(reply_type) is Iterator:
        return list.__class_getitem__(get_args(reply_type))
    return {web.Response: bytes, object: Any, inspect.Signature.empty: Any}.get(reply_type, reply_type)


def _describe_content(value_type: object, schema: Schema) -> Schema:
    if value_type is bytes:
        return {_BINARY: {"schema": {"type": "string", "format": "binary"}}}
    return {geojson.MEDIA_TYPE if value_type is geojson.FeatureCollection else _JSON: {"schema": schema}}


def _describe_operation(route: Route, reply_schema: Schema) -> Schema:
    roles = ["administrator", *["dispatcher"] * (route.path in DISPATCHER_PATHS)]
    roles += ["read-only"] * (route.access != "administrator")
    success: Schema = {
        "description": "OK",
        "content": _describe_content(_get_reply_type(route), reply_schema),
    }
    if "cursor" in route.parameters:
        link = {"description": 'The next page, as rel="next" (RFC 8288)', "schema": {"type": "string"}}
        success["headers"] = {"Link": link}
    name = route.path.removeprefix("/v1/").replace("-", "_").replace(".", "_")
    return {
        "operationId": f"{route.method.lower()}_{name}",
        "description": f"Roles: {', '.join(roles)}.",
        "parameters": [_describe_parameter(route.path, name) for name in route.parameters],
        "responses": {"200": success}
        | {code: {"$ref": f"#/components/responses/{code}"} for code in _ERRORS},
    }


def _describe_parameter(path: str, name: str) -> Schema:
    schema: Schema = {"type": "string"}
    if name in _MAXIMUMS:
        maximum = MAX_EVENT_COUNT if (path, name) == ("/v1/events", "limit") else _MAXIMUMS[name]
        schema = {"type": "integer", "minimum": int(name == "limit"), "maximum": maximum}
    elif name in _CHOICES:
        schema["enum"] = list(_CHOICES[name])
    elif (path, name) == ("/v1/releases", "status"):
        schema["enum"] = list(lists.RELEASE_STATUSES)
    elif name == "status":
        schema["pattern"] = f"^(all|{_STATUS_PATTERN}(,{_STATUS_PATTERN})*)$"
    return {"name": name, "in": "query", "required": _REQUIRED_PARAMETERS.get(path) == name, "schema": schema}
