"""Builds the aiohttp application from the route table."""

import logging
import time
from collections.abc import Awaitable, Callable
from functools import cache, partial
from pathlib import Path

from aiohttp import web

from tdopf.cluster.catalog.cancellations import enter_request
from tdopf.cluster.catalog.priority import WorkClass, enter_work_class
from tdopf.service.access import Access
from tdopf.service.admission import REQUEST_ACCESS
from tdopf.service.errors import describe_error
from tdopf.service.handlers import (
    batches,
    cases,
    contingencies,
    explanations,
    feeders,
    grids,
    monitoring,
    requests,
    results,
    tokens,
)
from tdopf.service.openapi import build_openapi_document
from tdopf.service.responses import create_json_response
from tdopf.service.routing import Route
from tdopf.service.state import Gateway

logger = logging.getLogger(__name__)

# The router tries the routes in turn, so the most frequent requests come first. But the path of a result file
# would also match those of the explanations.
ROUTES = (
    *contingencies.ROUTES,
    *explanations.ROUTES,
    *results.ROUTES,
    *feeders.ROUTES,
    *cases.ROUTES,
    *batches.ROUTES,
    *grids.ROUTES,
    *tokens.ROUTES,
    *requests.ROUTES,
    *monitoring.ROUTES,
)

_STATIC_DIRECTORY = Path(__file__).parent / "static"
_MAX_JSON_BODY_BYTES = 1 << 16
_COMMON_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "Server": "tdopf",
    "X-Content-Type-Options": "nosniff",
}
_ERROR_HEADERS = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}


def create_application(gateway: Gateway) -> web.Application:
    application = web.Application(middlewares=[_convert_errors], client_max_size=_MAX_JSON_BODY_BYTES)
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


class _Dispatcher:
    """Applies access control and admission control before a handler, and records the request after it."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway

    async def serve_request(self, route: Route, request: web.Request) -> web.StreamResponse:
        started_at = time.monotonic()
        is_read = route.method == "GET"
        level = Access.PUBLIC
        try:
            if route.access:
                authorization = request.headers.get("Authorization", "")
                level = await self._gateway.access.authorize_request(authorization, route.access)
            REQUEST_ACCESS.set(level)
            grid = request.match_info.get("grid", "")
            request_id = None if is_read else requests.parse_request_id(request)
            with enter_work_class(self._classify_request(route, grid)), enter_request(request_id):
                await self._gateway.admission.admit_request(level, grid, is_read=is_read)
                response = await self._call_handler(route, request)
        except Exception as error:
            response = _create_error_response(error)
        if response.status in (401, 403, 429):  # Sending a refusal takes time too, and its client may repeat at once.
            await self._gateway.admission.scheduler.wait_for_turn("refusals")
        duration = time.monotonic() - started_at
        self._gateway.metrics.record_request(route.handler.__name__, response.status, duration)
        if level and not is_read and response.status != 429:
            fields = {"method": route.method, "path": request.path, "status": response.status, "seconds": duration}
            logger.info("request", extra=fields | {"token": level.name.lower(), "peer": request.remote})
        return response

    def _classify_request(self, route: Route, grid: str) -> WorkClass:
        is_forecast = route.handler is cases.submit_forecast
        return self._gateway.priority.classify_forecast(grid) if is_forecast else WorkClass.ORDINARY

    async def _call_handler(self, route: Route, request: web.Request) -> web.StreamResponse:
        reply = await route.handler(self._gateway, **await route.parse_arguments(request))
        if isinstance(reply, web.StreamResponse):
            return reply
        return web.Response(status=route.status) if reply is None else create_json_response(reply, route.status)


def _create_error_response(error: Exception) -> web.Response:
    reply = describe_error(error)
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


_build_document = cache(partial(build_openapi_document, ROUTES))


async def _get_openapi_document(request: web.Request) -> web.Response:
    return create_json_response(_build_document())


async def _get_page(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_STATIC_DIRECTORY / "index.html")
