"""Upload, listing and settings of grids."""

from collections.abc import AsyncIterator
from contextlib import aclosing, suppress
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from tdopf.api.preconditions import has_retention_period
from tdopf.api.types import (
    BUNDLE_MEDIA_TYPE,
    JSON_LINES_MEDIA_TYPE,
    FeederInfo,
    GridImport,
    GridInfo,
    ImportEvent,
    ModelInfo,
    PolicyUpdate,
)
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.service.errors import describe_error
from tdopf.service.grid_upload import import_grid, receive_bundle
from tdopf.service.handlers.parameters import GridName
from tdopf.service.permissions import PRINCIPAL, Access, Reach
from tdopf.service.preconditions import create_grid_keys, read_etag_headers, require_if_match, require_upgraded_hosts
from tdopf.service.responses import create_json_response, write_body
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.views import describe_grid, describe_lost_grid, describe_model

ROUTES = RouteTable("Grids")

_ModelNumber = Annotated[int, msgspec.Meta(description="A model version; by default, the current one.")]


@ROUTES.add("GET", "/v1/grids", Access.READ, reach=Reach.GRID)
async def list_grids(gateway: Gateway) -> list[GridInfo]:
    """List the grids that the token permits.

    A grid whose requests are refused because etcd has lost data has an `error`, and no `latest_forecast_time`.
    If its whole record is lost, its model has the number 0.
    """
    grids = await gateway.catalog.list_grids()
    infos = {name: describe_lost_grid(name) for name in grids.errors}
    infos |= {record.name: describe_grid(record, grids.study_counts) for record in grids.records}
    return [
        replace(infos[name], error=grids.errors.get(name)) for name in sorted(infos) if PRINCIPAL.get().has_grid(name)
    ]


@ROUTES.add(
    "PUT",
    "/v1/grids/{grid}",
    Access.ADMIN,
    other_statuses=(413,),
    request_media_types=(BUNDLE_MEDIA_TYPE,),
    response_media_types=(JSON_LINES_MEDIA_TYPE,),
    response_type=GridImport,
)
async def add_grid(gateway: Gateway, request: web.Request, grid: GridName) -> web.StreamResponse:
    """Add a grid, or a new model version of one, from a Zstandard-compressed tar of its directory.

    Only feeders whose files changed are imported again, and the new version takes effect atomically. With
    `Accept: application/x-ndjson`, the status is 200 at once and the body is one JSON value per line: those of type
    `progress`, then one of type `grid` or `error`.
    """
    gateway.imports.check_available()
    async with receive_bundle(gateway, request) as bundle_path:
        with gateway.imports.reserve():  # Not before the body has arrived, so that a slow upload holds no slot.
            async with aclosing(import_grid(gateway, grid, bundle_path)) as events:
                if JSON_LINES_MEDIA_TYPE in request.headers.get("Accept", ""):
                    return await _stream_events(request, events)
                return create_json_response([event async for event in events][-1])


@ROUTES.add("GET", "/v1/grids/{grid}", Access.READ, response_type=GridInfo)
async def get_grid(gateway: Gateway, grid: GridName) -> web.Response:
    """Get a grid's current model version and its settings, with the `ETag` for a write's `If-Match`."""
    headers = await read_etag_headers(gateway.context.etcd, create_grid_keys(grid))  # It is no newer than the body.
    record, study_counts = await gateway.catalog.get_grid(grid), await gateway.catalog.studies.count_studies([grid])
    response = create_json_response(describe_grid(record, study_counts))
    response.headers.update(headers)
    return response


@ROUTES.add("GET", "/v1/grids/{grid}/etag", Access.SUBMIT, actions=("study",), status=204)
async def get_grid_etag(gateway: Gateway, grid: GridName) -> web.Response:
    """Get the `ETag` for a write's `If-Match`, also of a grid that does not exist or whose record is damaged."""
    return web.Response(status=204, headers=await read_etag_headers(gateway.context.etcd, create_grid_keys(grid)))


@ROUTES.add("DELETE", "/v1/grids/{grid}", Access.ADMIN, status=204, other_statuses=(409, 428))
async def delete_grid(gateway: Gateway, request: web.Request, grid: GridName) -> None:
    """Delete a grid with all of its model versions, cases and results.

    `If-Match` is required. The next garbage collection frees their disk space. A grid that is added under the same name
    starts empty.
    """
    action = f"the deletion of grid {grid!r}"
    await require_upgraded_hosts(gateway.context, action)
    require_if_match(request, action, f"grids/{grid}")
    await gateway.catalog.store.delete_grid(grid)


@ROUTES.add("GET", "/v1/grids/{grid}/models", Access.READ)
async def list_model_versions(gateway: Gateway, grid: GridName) -> list[ModelInfo]:
    """List a grid's model versions, oldest first."""
    return list(map(describe_model, await gateway.catalog.list_model_versions(grid)))


@ROUTES.add("GET", "/v1/grids/{grid}/feeders", Access.READ)
async def list_feeders(gateway: Gateway, grid: GridName, model: _ModelNumber | None = None) -> list[FeederInfo]:
    """List a grid's feeders."""
    return [FeederInfo(entry.name, entry.node_count) for entry in (await _read_manifest(gateway, grid, model)).feeders]


@ROUTES.add("GET", "/v1/grids/{grid}/bundle", Access.ADMIN, response_media_types=(BUNDLE_MEDIA_TYPE,))
async def get_bundle(
    gateway: Gateway, request: web.Request, grid: GridName, model: _ModelNumber | None = None
) -> web.StreamResponse:
    """Download the bundle from which a model version was imported."""
    if not (refs := (await _read_manifest(gateway, grid, model)).bundle):
        raise NotFoundError(f"that model version of grid {grid!r} was added by a tdopf version that kept no bundles")
    response = web.StreamResponse(headers={"Content-Type": BUNDLE_MEDIA_TYPE})
    response.content_length = sum(ref.size for ref in refs)
    try:
        for ref in refs:
            async with gateway.open_blob(ref) as data:
                await write_body(request, response, data)
    except Exception:
        if response.prepared and request.transport:  # It is too late for an error response.
            request.transport.abort()
        raise
    return response


async def _read_manifest(gateway: Gateway, grid: str, number: int | None) -> ModelManifest:
    versions = [model for model in await gateway.catalog.list_model_versions(grid) if number in (None, model.number)]
    if not versions:
        raise NotFoundError(f"grid {grid!r} has no model version {number}")
    return await gateway.catalog.read_model_manifest(versions[-1])


@ROUTES.add(
    "PATCH",
    "/v1/grids/{grid}/policy",
    Access.ADMIN,
    other_statuses=(409, 428),
    describe_body=lambda body: msgspec.json.encode(body).decode(),
)
async def update_policy(gateway: Gateway, request: web.Request, grid: GridName, body: PolicyUpdate) -> GridInfo:
    """Change a grid's priority, interval, retention periods or N-1 screening.

    A body with a retention period requires `If-Match`.
    """
    if has_retention_period(body):
        action = f"a change of the retention periods of grid {grid!r}"
        await require_upgraded_hosts(gateway.context, action)
        require_if_match(request, action, f"grids/{grid}")
    record = await gateway.catalog.update_policy(grid, **msgspec.to_builtins(body))
    return describe_grid(record, await gateway.catalog.studies.count_studies([grid]))


@ROUTES.add("POST", "/v1/grids/{grid}/acknowledge-loss", Access.ADMIN, status=204)
async def acknowledge_metadata_loss(gateway: Gateway, grid: GridName) -> None:
    """Resume serving a grid after etcd has lost some of its publications.

    The grid has no `latest` until its next forecast is published. This does nothing if no publication was lost.
    """
    await gateway.catalog.acknowledge_metadata_loss(grid)


async def _stream_events(request: web.Request, events: AsyncIterator[ImportEvent]) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": JSON_LINES_MEDIA_TYPE})
    with suppress(ConnectionError):
        await response.prepare(request)
        try:
            async for event in events:
                await response.write(msgspec.json.encode(event) + b"\n")
        except Exception as error:
            await response.write(msgspec.json.encode(describe_error(error)) + b"\n")
    return response
