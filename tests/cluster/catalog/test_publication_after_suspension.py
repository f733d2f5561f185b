"""The end of a case on a host whose clocks have both stopped during its solve."""

import asyncio
import time
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.errors import CaseEndedError
from tdopf.cluster.catalog.records import Publication
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, ClockState, TimeRange
from tests.cluster.catalog.test_catalog import GridDriver

pytestmark = [pytest.mark.anyio, pytest.mark.parametrize("kind", ["forecast", "study"])]

DAY = 86400.0


def set_clock_state(correction_seconds=0.0, peer_lead_seconds=0.0):
    offset = time.time() - time.monotonic() + correction_seconds
    bounds = TimeRange(offset, offset + peer_lead_seconds)
    CLUSTER_CLOCK.state = ClockState(offset, bounds, True, known_bounds=bounds, peer_lead_seconds=peer_lead_seconds)


@pytest.fixture
async def publish_case(context, monkeypatch, kind):
    """Return a function that ends a pending case as a coordinator does, and calls ``on_attempt`` before each commit."""
    monkeypatch.setattr(CLUSTER_CLOCK, "state", None)
    grid = GridDriver(context)
    await grid.register_model()
    await grid.elect_leader()
    case = await grid.submit_case(0, accept=getattr(grid.catalog, f"accept_{kind}"))
    published = (await grid.prepare_publication(case)).keywords["case"]

    async def commit_result(on_attempt=lambda: None):
        def mark_published(_):
            on_attempt()
            return replace(published, finished_at=CLUSTER_CLOCK.get_time())

        def apply_publication(record):
            ended = mark_published(case)
            return transitions.publish_case(record, ended, Publication(ended, 1, ended.tables))

        with suppress(CaseEndedError):
            async with asyncio.timeout(60):
                if kind == "forecast":
                    await grid.apply_transition(apply_publication)
                else:
                    await grid.catalog.studies.end_study(grid.id, case.case_id, mark_published)
        return await grid.reload_case(case)

    return commit_result


@pytest.mark.parametrize(("correction_seconds", "expected"), [(DAY, "missed_deadline"), (0.0, "published")])
async def test_publication_that_is_late_in_peer_time_waits_for_agreement(publish_case, correction_seconds, expected):
    attempt_count = 0

    def agree_at_second_attempt():
        nonlocal attempt_count
        attempt_count += 1
        if attempt_count == 2:
            asyncio.get_running_loop().call_soon(set_clock_state, correction_seconds)

    set_clock_state(peer_lead_seconds=DAY)
    assert (await publish_case(agree_at_second_attempt)).status == expected
    assert attempt_count >= 2


async def test_peer_lead_within_the_deadline_does_not_prevent_a_publication(publish_case):
    set_clock_state(peer_lead_seconds=60.0)
    assert (await publish_case()).status == "published"


async def test_publication_reads_the_clocks_before_the_supervisor_has_compared_them(publish_case, monkeypatch):
    async def refresh_state():
        set_clock_state(correction_seconds=DAY)

    monkeypatch.setattr(CLUSTER_CLOCK, "refresh_state", refresh_state)
    case = await publish_case()
    assert case.status == "missed_deadline" and case.finished_before > case.received_at + DAY - 1
