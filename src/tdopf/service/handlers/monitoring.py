"""Health endpoints, live convergence and metrics."""

import asyncio

from aiohttp import web

from tdopf.api.types import ClusterHealth, ProbeReply, Progress
from tdopf.cluster.catalog import monitoring
from tdopf.cluster.catalog.catalog import GridList
from tdopf.cluster.catalog.errors import NoResultError
from tdopf.cluster.collection.report import read_collection_status
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.service.errors import UNAVAILABLE_ERRORS, HttpError
from tdopf.service.handlers.parameters import CaseName, GridName, Wait
from tdopf.service.metrics import encode_cluster_metrics, encode_collection_metrics
from tdopf.service.permissions import Access
from tdopf.service.routing import RouteTable
from tdopf.service.state import Gateway
from tdopf.service.views import convert_record

ROUTES = RouteTable("Monitoring")


@ROUTES.add("GET", "/v1/grids/{grid}/progress", Access.READ)
async def get_progress(gateway: Gateway, grid: GridName, case: CaseName | None = None) -> Progress:
    """Get the iterations so far of a running case, or those of the last one.

    Without `case`, a running forecast precedes the studies.
    """
    pending_ids = {pending.case_id for pending in (await gateway.catalog.get_grid(grid)).pending}
    case_id = case and await gateway.resolve_case_id(grid, case)
    reports = await monitoring.list_progress(gateway.context.etcd, grid)
    for report in sorted(reports, key=lambda report: report.case_id not in pending_ids):
        if case is None or report.case_id == case_id:
            return convert_record(report, Progress)
    raise NoResultError(f"grid {grid!r} is not solving {case}" if case else f"grid {grid!r} has not started any case")


@ROUTES.add("GET", "/v1/health", Access.READ)
async def get_health(gateway: Gateway) -> ClusterHealth:
    """Get the state of every node, and each grid's leader and replication."""
    return await gateway.health.read_health()


@ROUTES.add("GET", "/metrics", Access.READ, response_media_types=("text/plain",))
async def get_metrics(gateway: Gateway) -> web.Response:
    """Get metrics in the Prometheus text format."""
    health, grids, collection = await asyncio.gather(
        gateway.health.read_health(), _list_grids_if_available(gateway), _read_collection_metrics(gateway)
    )
    body = (
        encode_cluster_metrics(health, grids, CLUSTER_CLOCK.get_time()) + collection + gateway.metrics.encode_metrics()
    )
    return web.Response(body=body, headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"})


@ROUTES.add("GET", "/healthz", Access.PUBLIC)
async def check_liveness(gateway: Gateway) -> ProbeReply:
    """Check that this gateway's process is serving."""
    return ProbeReply("ok")


@ROUTES.add("GET", "/readyz", Access.PUBLIC, other_statuses=(503,))
async def check_readiness(gateway: Gateway, wait: Wait | None = None) -> ProbeReply:
    """Check that this gateway reaches a majority of the etcd members, and of a storage group with free space."""
    check = asyncio.ensure_future(gateway.health.find_readiness_problem())
    await asyncio.wait([check], timeout=wait)
    if problem := check.result() if check.done() else f"etcd or the storage nodes have not answered within {wait} s":
        raise HttpError(503, problem)
    return ProbeReply("ok")


async def _read_collection_metrics(gateway: Gateway) -> bytes:
    try:
        return encode_collection_metrics(await read_collection_status(gateway.context.etcd))
    except UNAVAILABLE_ERRORS:
        return b""


async def _list_grids_if_available(gateway: Gateway) -> GridList | None:
    try:
        return await gateway.catalog.list_grids()
    except UNAVAILABLE_ERRORS:
        return None
