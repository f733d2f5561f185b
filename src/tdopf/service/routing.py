"""The route table, from which the server, its access control and the OpenAPI document are all built.

A handler is ``async def name(gateway, ...)``. Its annotations define the operation: a parameter named in the path is a
path parameter, ``request`` is the raw request, ``body`` is a JSON body, and any other is a query parameter. It returns
a value to encode as JSON, or a response of its own. The docstring is the operation's description.
"""

import inspect
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar, get_type_hints

import msgspec
from aiohttp import web

from tdopf.api.tokens import Action
from tdopf.api.types import LATEST
from tdopf.model.errors import InputError
from tdopf.service.handlers.parameters import CaseName, PageStart
from tdopf.service.limits import iterate_body
from tdopf.service.permissions import Access, Principal, Reach, check_permission

Handler = Callable[..., Awaitable[Any]]
HandlerT = TypeVar("HandlerT", bound=Handler)

_MAX_JSON_BODY_BYTES = 1 << 16


@dataclass(frozen=True, slots=True)
class Parameter:
    name: str
    value_type: Any
    default: Any
    is_in_path: bool


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    access: Access
    handler: Handler
    tag: str
    status: int = 200
    other_statuses: tuple[int, ...] = ()  # Besides those that follow from the access level and the parameters.
    request_media_types: tuple[str, ...] = ()  # Of a body that the handler reads itself.
    response_media_types: tuple[str, ...] = ()  # Of a response that the handler builds itself.
    response_type: Any = None  # Of a JSON response that the handler builds itself.
    actions: tuple[Action, ...] = ()  # A token needs one of these; by default, the action that ``access`` names.
    reach: Reach | None = None
    max_body_bytes: int = _MAX_JSON_BODY_BYTES  # Of a JSON body.
    describe_body: Callable[[Any], str] | None = None  # For the log of changes, which must get no token.

    @cached_property
    def required_actions(self) -> tuple[str, ...]:
        return self.actions or (self.access.name.lower(),)

    @cached_property
    def effective_reach(self) -> Reach:
        return self.reach or (Reach.GRID if "{grid}" in self.path else Reach.CLUSTER)

    @property
    def is_change(self) -> bool:
        """Whether the log of changes lists it. A case and a contribution name their submitter themselves."""
        is_withdrawal = self.method == "DELETE" and self.effective_reach is not Reach.FEEDER
        return is_withdrawal or (self.method != "GET" and self.access is Access.ADMIN)

    def check_permission(self, principal: Principal, path_parameters: Mapping[str, str]) -> None:
        grid, feeder = path_parameters.get("grid"), path_parameters.get("feeder")
        check_permission(principal, self.access, self.required_actions, self.effective_reach, grid, feeder)

    @cached_property
    def annotations(self) -> dict[str, Any]:
        return get_type_hints(self.handler, include_extras=True)

    @cached_property
    def parameters(self) -> tuple[Parameter, ...]:
        return tuple(
            Parameter(name, self.annotations[name], parameter.default, f"{{{name}}}" in self.path)
            for name, parameter in inspect.signature(self.handler).parameters.items()
            if name not in ("gateway", "request", "body")
        )

    @cached_property
    def case_parameter_names(self) -> tuple[str, ...]:
        """The parameters that accept ``latest``."""
        value_types = (CaseName, CaseName | None, PageStart | None)
        return tuple(each.name for each in self.parameters if each.value_type in value_types)

    @property
    def is_conditional(self) -> bool:
        """Whether it is a write that accepts ``If-Match``."""
        return self.method != "GET" and any(each in self.path for each in ("{grid}", "{scope}", "/named-tokens"))

    @property
    def has_conflict_keys(self) -> bool:
        """Whether the write fence checks ``If-Match``. A contribution's handler does, once it knows the feeders."""
        return self.is_conditional and self.effective_reach is not Reach.FEEDER

    def names_latest(self, arguments: dict[str, Any]) -> bool:
        return any(arguments.get(name) == LATEST for name in self.case_parameter_names)

    async def parse_arguments(self, request: web.Request) -> dict[str, Any]:
        """Return the handler's keyword arguments, validated against its annotations."""
        arguments: dict[str, Any] = {"request": request} if "request" in self.annotations else {}
        for parameter in self.parameters:
            text = (request.match_info if parameter.is_in_path else request.query).get(parameter.name)
            if text is not None:
                try:
                    arguments[parameter.name] = msgspec.convert(text, parameter.value_type, strict=False)
                except msgspec.ValidationError as error:
                    raise InputError(f"parameter {parameter.name}={text!r} is invalid: {error}") from error
            elif parameter.default is inspect.Parameter.empty:
                raise InputError(f"parameter {parameter.name} is missing")
        if "body" in self.annotations:
            body = b"".join([chunk async for chunk in iterate_body(request, "the limit of JSON", self.max_body_bytes)])
            try:
                arguments["body"] = msgspec.json.decode(body, type=self.annotations["body"])
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                raise InputError(f"request body is invalid: {error}") from error
        return arguments


class RouteTable(list[Route]):
    """The routes of one OpenAPI tag, in the order in which they are matched."""

    def __init__(self, tag: str) -> None:
        self._tag = tag

    def add(self, method: str, path: str, access: Access, **options: Any) -> Callable[[HandlerT], HandlerT]:
        """Return a decorator that registers a handler. ``options`` are the optional fields of ``Route``."""

        def register_handler(handler: HandlerT) -> HandlerT:
            self.append(Route(method, path, access, handler, self._tag, **options))
            return handler

        return register_handler
