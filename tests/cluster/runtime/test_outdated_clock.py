"""A gateway whose cluster time is wrong, as just after a suspension or a start without its peers, does not use it."""

import asyncio
import time

import pytest

from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime import clock_exchange
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_RANGE, ClockState
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.cluster import INFRASTRUCTURE_ROLES
from testbed.deployment import start_deployment
from tests.cluster.catalog.test_catalog import GridDriver


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with start_deployment(tmp_path_factory.mktemp("clocks"), roles=INFRASTRUCTURE_ROLES) as running:
        yield running


@pytest.fixture
def run_with_clock_error(deployment, monkeypatch):
    """Return a function that runs an operation as a node of host a whose periodic update of its time is overdue."""
    monkeypatch.setattr(clock_exchange, "_get_interval", lambda _: 600.0)
    for name in ("state", "confirm_state"):
        monkeypatch.setattr(CLUSTER_CLOCK, name, None, raising=False)

    def run_operation(operation, error_seconds, is_confirmed):
        async def follow_clock(context):
            offset = time.time() - time.monotonic() + error_seconds
            CLUSTER_CLOCK.state = ClockState(offset, UNBOUNDED_RANGE, is_confirmed)
            task = asyncio.create_task(clock_exchange.follow_clock_state(context))
            await asyncio.sleep(0)
            try:
                return await operation(context)
            finally:
                await cancel_tasks([task])

        return deployment.get_host("a").run(follow_clock)

    return run_operation


@pytest.mark.parametrize(("error_seconds", "is_confirmed"), [(-3600, False), (3600, False), (-3600, True)])
def test_wrong_time_is_corrected_before_it_is_used(deployment, run_with_clock_error, error_seconds, is_confirmed):
    async def publish_result(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        await grid.publish_case(await grid.submit_case(0))
        return grid.name

    async def read_stale_reason(context):
        return (await GridDriver(context).catalog.get_latest(name)).stale_reason

    name = deployment.run(publish_result)
    assert run_with_clock_error(read_stale_reason, error_seconds, is_confirmed) is None
    start_time = time.time()
    confirmed_time = run_with_clock_error(lambda _: CLUSTER_CLOCK.confirm_time(), error_seconds, is_confirmed)
    assert start_time - 2 <= confirmed_time <= time.time() + 2


def test_time_is_confirmed_without_one_host_but_not_without_two(deployment, run_with_clock_error):
    deployment.get_host("c").stop()
    assert run_with_clock_error(lambda _: CLUSTER_CLOCK.confirm_time(), 0, True)
    deployment.get_host("b").stop()
    with pytest.raises(EtcdUnavailableError, match="confirms this host's time"):
        run_with_clock_error(lambda _: CLUSTER_CLOCK.confirm_time(), 0, True)
