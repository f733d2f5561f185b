"""A worker answers heartbeats while it computes, and refuses them while it hangs."""

import threading

import numpy as np
import pytest

from tdopf.cluster.protocol.tags import CaseTag, RoundTag
from tdopf.cluster.protocol.work import EXECUTE_WORK, GET_ROUND_CPU_SECONDS, Prepare, WorkRequest
from tdopf.cluster.transport.method import RefusedError
from tdopf.cluster.worker import liveness
from tdopf.cluster.worker.liveness import HangDetector, RunningItem
from tdopf.cluster.worker.node import Worker
from tdopf.cluster.worker.scheduler import Priority, Scheduler
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio


@pytest.mark.parametrize(
    ("earlier", "later", "is_hung"),
    [
        pytest.param(None, None, False, id="idle"),
        pytest.param(RunningItem(1, 0.0), RunningItem(1, 60.0), False, id="long step"),
        pytest.param(RunningItem(1, 2.0), RunningItem(1, 2.001), False, id="starved of CPU"),
        pytest.param(RunningItem(1, 0.0), RunningItem(2, 0.0), False, id="short steps"),
        pytest.param(RunningItem(1, 2.0), RunningItem(1, 2.0), True, id="blocked"),
        pytest.param(RunningItem(1, 70.0), RunningItem(1, 130.0), True, id="endless loop"),
    ],
)
def test_hang_detection(earlier, later, is_hung):
    detector = HangDetector()
    assert detector.find_hang(earlier, 1000.0) is None
    assert bool(detector.find_hang(later, 1060.0)) == is_hung
    assert detector.find_hang(None, 1061.0) is None


def answers_heartbeat(worker):
    try:
        return "incarnation" in worker.get_details()
    except RefusedError:
        return False


@pytest.fixture
def is_released():
    event = threading.Event()
    yield event
    event.set()


async def test_computing_worker_answers(is_released):
    def compute_until_released(_):
        while not is_released.is_set():
            pass

    worker = Worker(None, None)
    job = worker._scheduler.map_items(Priority.FORECAST, compute_until_released, [0])
    await wait_until_async(lambda: (item := worker._scheduler.get_running_item()) and item.cpu_seconds > 0.1)
    assert answers_heartbeat(worker) and not job.done()
    is_released.set()
    await job


async def test_blocked_worker_refuses_until_it_continues(is_released, monkeypatch):
    monkeypatch.setattr(liveness, "MAX_BLOCKED_SECONDS", 0.1)
    worker = Worker(None, None)
    job = worker._scheduler.map_items(Priority.FORECAST, is_released.wait, [None])
    await wait_until_async(lambda: not answers_heartbeat(worker))
    is_released.set()
    await job
    assert answers_heartbeat(worker)


async def test_urgent_job_waits_for_one_item_and_a_cancelled_job_does_not_run(is_released):
    scheduler, order = Scheduler(), []

    def record_item(name):
        order.append(name)
        is_released.wait()
        return name

    study = scheduler.map_items(Priority.STUDY, record_item, ["study 1", "study 2"])
    await wait_until_async(lambda: order)
    scheduler.map_items(Priority.FORECAST, record_item, ["cancelled"]).cancel()
    scheduler.map_items(Priority.FORECAST, record_item, ["forecast"])
    scheduler.map_items(Priority.HANDOVER, record_item, ["handover"])
    is_released.set()
    assert await study == ["study 1", "study 2"]
    assert order == ["study 1", "handover", "forecast", "study 2"]


@pytest.mark.parametrize(("priority", "is_reported"), [(Priority.FORECAST, True), (Priority.STUDY, False)])
async def test_forecast_reports_no_cpu_time_of_a_study(is_released, priority, is_reported):
    def compute_until_released(_):
        while not is_released.is_set():
            pass

    worker, tag = Worker(None, None), RoundTag(CaseTag("grid", 1, "case", 1, 1), 1, 0.0, 0.0, "")
    handlers, no_feeders = worker.get_handlers(), np.empty(0, np.int32)
    await handlers[EXECUTE_WORK](WorkRequest(tag, Prepare(), no_feeders, np.empty((0, 0)), None, False))
    job = worker._scheduler.map_items(priority, compute_until_released, [0])
    await wait_until_async(lambda: (item := worker._scheduler.get_running_item()) and item.cpu_seconds > 0.5)
    assert (handlers[GET_ROUND_CPU_SECONDS](tag) > 0.4) == is_reported
    is_released.set()
    await job
