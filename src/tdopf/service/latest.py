"""Resolves the case name ``latest``, once for each request and before its handler, so that every reply can flag it."""

from contextvars import ContextVar

from aiohttp import web

from tdopf.api.freshness import Freshness
from tdopf.cluster.catalog.catalog import Catalog, Latest
from tdopf.service.permissions import PRINCIPAL

# None unless one of the current request's ``Route.case_parameter_names`` is ``latest``.
RESOLVED_LATEST: ContextVar[Latest | None] = ContextVar("resolved_latest", default=None)

_FRESHNESS_KEY = "tdopf.freshness"
_REVISION_KEY = "tdopf.latest_revision"


async def resolve_latest(catalog: Catalog, request: web.Request, grid: str) -> Latest:
    RESOLVED_LATEST.set(latest := await catalog.get_latest(grid))
    record_freshness(request, latest)
    return latest


def record_freshness(request: web.Request, latest: Latest) -> Freshness:
    """Make every response to ``request`` state the time and staleness of ``latest``."""
    case, reason = latest.case, get_stale_reason(latest, hides_failure=not PRINCIPAL.get().reads_whole_grids)
    request[_FRESHNESS_KEY] = freshness = Freshness(case.forecast_time, case.revision, reason is not None, reason)
    request[_REVISION_KEY] = latest.revision
    return freshness


def get_stale_reason(latest: Latest, *, hides_failure: bool) -> str | None:
    """The reason for a failure, which follows the colon, can name any element of the grid."""
    reason = latest.stale_reason
    return reason.partition(": ")[0] if reason and hides_failure else reason


def get_request_freshness(request: web.Request) -> Freshness | None:
    return request.get(_FRESHNESS_KEY)


def get_latest_revision(request: web.Request) -> int:
    """Return ``Latest.revision`` of the last ``record_freshness``."""
    return request[_REVISION_KEY]
