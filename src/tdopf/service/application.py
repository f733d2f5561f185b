"""Builds the aiohttp application from the route table."""

import asyncio
import logging
import re
import time
import uuid
from collections.abc import Awaitable, Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

from aiohttp import web

from tdopf.api.freshness import add_freshness
from tdopf.api.types import EXPECTED_CASE_HEADER, JSON_MEDIA_TYPE, ErrorReply
from tdopf.cluster.catalog.changes import ChangeRecord, format_change_id
from tdopf.cluster.catalog.errors import CatalogError, NotFoundError
from tdopf.cluster.catalog.priority import WorkClass, enter_work_class
from tdopf.cluster.etcd.client import fence_writes
from tdopf.cluster.etcd.messages import Compare
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.service.access import REAUTHORIZE, reauthorize_request
from tdopf.service.errors import HttpError, describe_error
from tdopf.service.handlers import (
    batches,
    cases,
    contingencies,
    contributions,
    explanations,
    feeders,
    grids,
    monitoring,
    requests,
    results,
    series,
    tables,
    tokens,
)
from tdopf.service.latest import get_latest_revision, get_request_freshness, resolve_latest
from tdopf.service.openapi import build_openapi_document
from tdopf.service.permissions import ANONYMOUS, PRINCIPAL, Access
from tdopf.service.preconditions import get_if_match, list_conflict_keys
from tdopf.service.responses import create_json_response
from tdopf.service.routing import Route
from tdopf.service.state import EXPECTED_CASE, Gateway
from tdopf.service.write_fence import WriteFence, record_write

logger = logging.getLogger(__name__)

# The router tries the routes in turn, so the most frequent requests come first. But the path of a result file
# would also match those of the explanations.
ROUTES = (
    *contingencies.ROUTES,
    *explanations.ROUTES,
    *results.ROUTES,
    *tables.ROUTES,
    *series.ROUTES,
    *feeders.ROUTES,
    *cases.ROUTES,
    *contributions.ROUTES,
    *batches.ROUTES,
    *grids.ROUTES,
    *tokens.ROUTES,
    *requests.ROUTES,
    *monitoring.ROUTES,
)

_STATIC_DIRECTORY = Path(__file__).parent / "static"
_GRID_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")  # As in grid.toml.
_HANDLERS_OF_ANY_NAME = (grids.add_grid, grids.get_grid_etag, contributions.get_contribution_etag)
_COMMON_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "Server": "tdopf",
    "X-Content-Type-Options": "nosniff",
}
_ERROR_HEADERS = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}


def create_application(gateway: Gateway) -> web.Application:
    application = web.Application(middlewares=[_convert_errors])
    application.on_response_prepare.append(_add_common_headers)
    dispatcher = _Dispatcher(gateway)
    for route in ROUTES:
        pattern = route.path.replace("}", ":[^/]+}")  # By default a segment cannot contain braces, which a name may.
        for method in (route.method,) if route.access else (route.method, "HEAD"):
            application.router.add_route(method, pattern, partial(dispatcher.serve_request, route))
    application.router.add_get("/openapi.json", _get_openapi_document)
    application.router.add_get("/", _get_page)
    application.router.add_static("/static", _STATIC_DIRECTORY)
    return application


class ConnectionHandler(web.RequestHandler):
    """Gives aiohttp's own refusals, as of a malformed request, the JSON body that every error has."""

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if resp.status >= 400 and isinstance(resp, web.Response) and resp.content_type != JSON_MEDIA_TYPE:
            resp = _create_error_response(HttpError(resp.status, resp.text or resp.reason))
            resp.force_close()
        return await super().finish_response(request, resp, start_time)


class _Dispatcher:
    """Applies access control and admission control before a handler, and records the request after it."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    async def serve_request(self, route: Route, request: web.Request) -> web.StreamResponse:
        started_at = time.monotonic()
        is_read = route.method == "GET"
        principal = ANONYMOUS
        try:
            if route.access:
                authorization = request.headers.get("Authorization", "")
                REAUTHORIZE.set(partial(self._gateway.access.authorize_request, authorization))
                principal = await self._gateway.access.authorize_request(authorization)
                route.check_permission(principal, request.match_info)
            PRINCIPAL.set(principal)
            EXPECTED_CASE.set(request.headers.get(EXPECTED_CASE_HEADER, ""))
            grid = request.match_info.get("grid", "")
            if grid and route.handler not in _HANDLERS_OF_ANY_NAME and not _GRID_NAME.fullmatch(grid):
                raise NotFoundError(f"no grid is named {grid!r}")
            with enter_work_class(self._classify_request(route, grid)):
                await self._gateway.admission.admit_request(principal.name, grid, is_read=is_read)
                response = await (self._serve_read(route, request) if is_read else self._serve_write(route, request))
        except Exception as error:
            response = _create_error_response(error, hides_cluster=bool(principal.grids))
        if response.status in (401, 403, 429):  # Sending a refusal takes time too, and its client may repeat at once.
            await self._gateway.admission.scheduler.wait_for_turn("refusals")
        duration = time.monotonic() - started_at
        self._gateway.metrics.record_request(route.handler.__name__, response.status, duration)
        if principal.name and not is_read and response.status not in (403, 429):
            fields = {"method": route.method, "path": request.path, "status": response.status, "seconds": duration}
            logger.info("request", extra=fields | {"token": principal.name, "peer": request.remote})
        return response

    def _classify_request(self, route: Route, grid: str) -> WorkClass:
        is_forecast = route.handler in (cases.submit_forecast, grids.get_grid_etag)  # A forecast waits for its tag.
        return self._gateway.priority.classify_forecast(grid) if is_forecast else WorkClass.ORDINARY

    async def _serve_read(self, route: Route, request: web.Request) -> web.StreamResponse:
        """The token may be revoked while a request waits. A response that is streamed checks it for each chunk.

        The summary of ``latest`` follows from one record. Concurrent evidence suffices if it is not older than that.
        """
        arguments, has_new_evidence = await route.parse_arguments(request), False
        try:
            if route.handler is results.get_latest and not arguments.get("wait"):
                response, evidence_revision = await asyncio.gather(
                    self._call_handler(route, request, arguments), self._gateway.access.confirm_rotations()
                )
                has_new_evidence = evidence_revision >= get_latest_revision(request)
            else:
                response = await self._call_handler(route, request, arguments)
        except CatalogError:  # Its message describes the present state too.
            await reauthorize_request(needs_new_evidence=True)
            raise
        if not response.prepared:
            await reauthorize_request(needs_new_evidence=True, has_new_evidence=has_new_evidence)
        return response

    async def _serve_write(self, route: Route, request: web.Request) -> web.StreamResponse:
        gateway, request_id = self._gateway, requests.parse_request_id(request)
        arguments, is_admin = await route.parse_arguments(request), route.access is Access.ADMIN
        conflict_keys = list_conflict_keys(request, arguments, is_admin=is_admin) if route.has_conflict_keys else None
        fence = WriteFence(
            gateway.access, request_id, conflict_keys, get_if_match(request), _describe_change(route, arguments)
        )
        if conflict_keys:
            await fence.check_request(gateway.context.etcd)
        if route.is_conditional and request.transport is None:  # A cancellation is right however late it is.
            raise HttpError(503, "the client closed its connection before this write began")

        async def record_overwrite() -> None:
            """An upload records itself before its last event. Only an administrator adds keys for an unknown name."""
            is_overwrite = (is_admin or route.method == "DELETE") and not route.request_media_types
            if conflict_keys and is_overwrite and not fence.has_written:
                fence.change = None
                grid_key = None if is_admin else conflict_keys.record
                conditions = [Compare.create_revision(grid_key, 0, "GREATER")] if grid_key else []
                await record_write(gateway.context.etcd, conditions)

        with fence_writes(fence.run_transaction):
            try:
                response = await self._call_handler(route, request, arguments)
            except NotFoundError:
                await record_overwrite()
                raise
            await record_overwrite()
            return response

    async def _call_handler(self, route: Route, request: web.Request, arguments: dict[str, Any]) -> web.StreamResponse:
        if route.names_latest(arguments):
            reply = await self._call_with_latest(route, request, arguments)
        else:
            reply = await route.handler(self._gateway, **arguments)
        if isinstance(reply, web.StreamResponse):
            return reply
        return web.Response(status=route.status) if reply is None else create_json_response(reply, route.status)

    async def _call_with_latest(self, route: Route, request: web.Request, arguments: dict[str, Any]) -> object:
        """A request that was held states the staleness at its end, and follows a newer result."""
        read_latest = partial(resolve_latest, self._gateway.catalog, request, arguments["grid"])
        end_time, latest = time.monotonic() + arguments.get("wait", 0.0), await read_latest()
        while True:
            reply, case = await route.handler(self._gateway, **arguments), latest.case
            if not arguments.get("wait") or (latest := await read_latest()).case.accepted_at == case.accepted_at:
                return add_freshness(reply, get_request_freshness(request))
            arguments["wait"] = max(end_time - time.monotonic(), 0.0)


def _describe_change(route: Route, arguments: dict[str, Any]) -> ChangeRecord | None:
    if not route.is_change:
        return None
    details = [str(arguments[each.name]) for each in route.parameters if each.is_in_path and each.name != "grid"]
    details += [route.describe_body(arguments["body"])] if route.describe_body else []
    now = CLUSTER_CLOCK.get_time()
    change_id, action = format_change_id(now, uuid.uuid4().hex[:8]), route.handler.__name__
    return ChangeRecord(change_id, now, PRINCIPAL.get().name, action, arguments.get("grid"), " ".join(details))


def _create_error_response(error: Exception, *, hides_cluster: bool = False) -> web.Response:
    reply = describe_error(error)
    if hides_cluster and reply.status_code == 503:  # The cause can name hosts, and the records of other grids.
        reply = ErrorReply(503, "this gateway cannot serve the request now; repeat it on another gateway")
    response = create_json_response(reply, reply.status_code)
    response.headers.update(_ERROR_HEADERS.get(reply.status_code, {}))
    if isinstance(error, web.HTTPMethodNotAllowed):
        response.headers["Allow"] = error.headers["Allow"]
    return response


@web.middleware
async def _convert_errors(
    request: web.Request, handler: Callable[[web.Request], Awaitable[web.StreamResponse]]
) -> web.StreamResponse:
    """Give the router's own refusals the same JSON body as the handlers' refusals."""
    try:
        return await handler(request)
    except web.HTTPError as error:
        return _create_error_response(error)


async def _add_common_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_COMMON_HEADERS)
    response.headers.setdefault("Cache-Control", "no-cache")
    if freshness := get_request_freshness(request):
        response.headers.update(freshness.format_headers() | {"Cache-Control": "no-store"})


_build_document = cache(partial(build_openapi_document, ROUTES))


async def _get_openapi_document(request: web.Request) -> web.Response:
    return create_json_response(_build_document())


async def _get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC_DIRECTORY / "index.html")
