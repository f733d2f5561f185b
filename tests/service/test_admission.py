"""Admission control and scheduling, without a cluster."""

import asyncio
from types import SimpleNamespace

import pytest

from tdopf.cluster.catalog.priority import WorkClass, enter_work_class
from tdopf.service import limits
from tdopf.service.admission import MAX_QUEUED_REQUESTS, AdmissionControl
from tdopf.service.errors import HttpError
from tdopf.service.limits import GatewaySettings, iterate_body
from tdopf.service.scheduler import RequestScheduler
from tests.support.simulated_cluster import run_in_virtual_time


async def count_admitted(admission, request_count, token_name, **options):
    requests = [admission.admit_request(token_name, **options) for _ in range(request_count)]
    outcomes = await asyncio.gather(*requests, return_exceptions=True)
    assert all(outcome is None or outcome.reply.status_code == 429 for outcome in outcomes)
    return outcomes.count(None)


def test_priority_forecast_is_admitted_when_its_token_is_exhausted():
    async def run_scenario():
        admission = AdmissionControl(GatewaySettings(writes_per_second=0.01))
        assert await count_admitted(admission, 100, "submit", is_read=False) == 1
        with enter_work_class(WorkClass.PRIORITY):
            assert 10 <= await count_admitted(admission, 100, "submit", is_read=False, grid="main") <= 12
            assert await count_admitted(admission, 1, "submit", is_read=False, grid="other") == 1
        assert await count_admitted(admission, 1, "submit", is_read=True) == 1

    asyncio.run(run_scenario())


def test_backlog_is_bounded_even_within_the_rate_limit():
    admission = AdmissionControl(GatewaySettings())
    admitted_count = asyncio.run(count_admitted(admission, 2 * MAX_QUEUED_REQUESTS, "read", is_read=True))
    assert MAX_QUEUED_REQUESTS <= admitted_count <= MAX_QUEUED_REQUESTS + 4


def test_backlog_of_one_queue_delays_neither_another_queue_nor_the_event_loop():
    order = []

    async def run_request(scheduler, queue_name):
        await scheduler.wait_for_turn(queue_name)
        order.append(queue_name)

    async def run_scenario():
        scheduler = RequestScheduler()
        requests = [asyncio.create_task(run_request(scheduler, name)) for name in ["flood"] * 1000 + ["other"]]
        for _ in range(10):
            await asyncio.sleep(0)
        assert "other" in order and len(order) <= 40
        requests[500].cancel()
        await asyncio.gather(*requests, return_exceptions=True)

    asyncio.run(run_scenario())
    assert len(order) == 1000


@pytest.mark.parametrize(("chunk_bytes", "is_refused"), [(1, True), (1 << 20, False)])
def test_upload_that_never_pauses_for_long_still_needs_a_minimum_rate(monkeypatch, chunk_bytes, is_refused):
    async def read_chunk():
        await asyncio.sleep(15)
        return bytes(chunk_bytes) if asyncio.get_running_loop().time() < 600 else b""

    async def run_scenario():
        monkeypatch.setattr(limits, "time", SimpleNamespace(monotonic=asyncio.get_running_loop().time))
        request = SimpleNamespace(headers={}, content_length=None, content=SimpleNamespace(readany=read_chunk))
        try:
            async for _ in iterate_body(request, "max_bundle_bytes", 1 << 30):
                pass
        except HttpError as error:
            assert error.reply.status_code == 408
        return asyncio.get_running_loop().time()

    assert run_in_virtual_time(run_scenario()) == pytest.approx(30 if is_refused else 600, abs=1)
