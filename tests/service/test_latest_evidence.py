"""A read of ``latest`` checks its token concurrently, and must still show nothing that followed its revocation."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from tdopf.cluster.catalog.catalog import Latest
from tdopf.service import application
from tdopf.service.access import REAUTHORIZE
from tdopf.service.handlers.results import get_latest
from tdopf.service.latest import record_freshness
from tdopf.service.permissions import PRINCIPAL, SCOPE_PRINCIPALS

RECORD_REVISION = 10


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("query", "evidence_revision", "is_sufficient"),
    [("", RECORD_REVISION, True), ("", RECORD_REVISION - 1, False), ("?wait=5", RECORD_REVISION, False)],
)
async def test_tokens_are_read_again_unless_the_evidence_covers_the_record(query, evidence_revision, is_sufficient):
    async def confirm_rotations():
        return evidence_revision

    async def call_handler(_route, request, _arguments):
        case = SimpleNamespace(forecast_time=datetime.now(UTC), revision=0)
        record_freshness(request, Latest(case, None, None, RECORD_REVISION))
        return web.Response()

    async def reauthorize(**options):
        checks.append(options)

    checks, route = [], next(route for route in application.ROUTES if route.handler is get_latest)
    dispatcher = application._Dispatcher(SimpleNamespace(access=SimpleNamespace(confirm_rotations=confirm_rotations)))
    dispatcher._call_handler = call_handler
    token = REAUTHORIZE.set(reauthorize)
    try:
        PRINCIPAL.set(SCOPE_PRINCIPALS["read"])
        await dispatcher._serve_read(route, make_mocked_request("GET", f"/{query}", match_info={"grid": "main"}))
    finally:
        REAUTHORIZE.reset(token)
    assert checks == [{"needs_new_evidence": True, "has_new_evidence": is_sufficient}]
