"""A gateway whose cluster time is wrong, as just after a suspension or a start without its peers, does not use it."""

import asyncio
import time
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.runtime import clock_exchange
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_RANGE, ClockState
from tdopf.cluster.transport.method import UnavailableError
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.cluster import INFRASTRUCTURE_ROLES, wait_until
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


def test_host_with_a_wrong_clock_that_reaches_no_other_supervisor_learns_the_time(deployment, monkeypatch):
    async def compare_clocks(context):
        def call_unless_supervisor(address, *arguments, **options):
            is_supervisor = address in [host.address for host in context.config.hosts]
            return (AsyncMock(side_effect=UnavailableError) if is_supervisor else call)(address, *arguments, **options)

        call, keeper = context.rpc.call, clock_exchange.ClockKeeper(context, "c")
        monkeypatch.setattr(context.rpc, "call", call_unless_supervisor)
        task = asyncio.create_task(keeper.compare_clocks_periodically())
        async with asyncio.timeout(30):
            while not (state := await keeper.get_state()).has_agreement:
                await asyncio.sleep(0.1)
        await cancel_tasks([task])
        return state

    with patch.object(time, "time", lambda: time.time_ns() / 1e9 - 7200):
        state = deployment.run(compare_clocks)
    assert abs(time.monotonic() + state.offset - time.time()) < 2


def test_latest_that_became_stale_during_a_suspension_is_stale(deployment, run_with_clock_error):
    async def publish_result(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.catalog.update_policy(grid.name, interval_seconds=2.0)
        await grid.elect_leader()
        return await grid.publish_case(await grid.submit_case(0))

    async def read_stale_reason(context):
        return (await GridDriver(context).catalog.get_latest(case.grid)).stale_reason

    case = deployment.run(publish_result)
    time.sleep(5)
    assert deployment.run(read_stale_reason)
    assert run_with_clock_error(read_stale_reason, case.finished_at - time.time(), True)


def test_latest_is_stale_if_the_peers_answer_one_second_after_a_suspension(deployment, run_with_clock_error):
    async def publish_result(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.catalog.update_policy(grid.name, interval_seconds=2.0)
        await grid.elect_leader()
        return await grid.publish_case(await grid.submit_case(0))

    async def read_stale_reason(context):
        def delay_until_connected(function):
            async def call_function(*arguments):
                await asyncio.sleep(connection_time - time.monotonic())
                return await function(*arguments)

            return call_function

        catalog, connection_time = GridDriver(context).catalog, time.monotonic() + 1
        catalog.store._read_name = delay_until_connected(catalog.store._read_name)
        measure_time = delay_until_connected(clock_exchange.measure_current_time)
        with patch.object(clock_exchange, "measure_current_time", measure_time):
            return (await catalog.get_latest(case.grid)).stale_reason

    case = deployment.run(publish_result)
    time.sleep(5)
    assert run_with_clock_error(read_stale_reason, case.finished_at - time.time(), True)


@pytest.mark.parametrize("has_compared_clocks", [False, True])
def test_stale_result_is_not_fresh_on_a_resumed_host_that_reaches_no_other_supervisor(
    deployment, run_with_clock_error, has_compared_clocks
):
    async def publish_result(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.catalog.update_policy(grid.name, interval_seconds=1.0)
        await grid.elect_leader()
        return await grid.publish_case(await grid.submit_case(0))

    async def read_stale_reason(context):
        return (await GridDriver(context).catalog.get_latest(case.grid)).stale_reason

    async def read_after_suspension(context):
        def call_unless_peer_supervisor(address, *arguments, **options):
            if address in [context.config.get_host(name).address for name in "bc"]:
                return asyncio.ensure_future(AsyncMock(side_effect=UnavailableError)())
            if arguments[0] is clock_exchange.GET_CLOCK_STATE and not has_compared_clocks:
                return AsyncMock(return_value=CLUSTER_CLOCK.state)()
            return call(address, *arguments, **options)

        call = context.rpc.call
        with patch.object(context.rpc, "call", call_unless_peer_supervisor):
            return await read_stale_reason(context)

    case = deployment.run(publish_result)
    wait_until(lambda: deployment.run(read_stale_reason))
    if has_compared_clocks:
        assert run_with_clock_error(read_after_suspension, -3600, True)
    else:
        with pytest.raises(EtcdUnavailableError, match="behind that of a majority"):
            run_with_clock_error(read_after_suspension, -3600, True)


def test_supervisor_states_its_time_after_a_jump_only_once_it_has_compared_the_clocks(deployment):
    async def read_after_jump(context):
        keeper, offset = clock_exchange.ClockKeeper(context, "c"), time.time() - time.monotonic() + 3600
        keeper._state = ClockState(offset, UNBOUNDED_RANGE, True, compared_at=time.monotonic() - 3600)
        reading = asyncio.create_task(keeper.read_clocks())
        comparisons = asyncio.create_task(keeper.compare_clocks_periodically())
        try:
            return await asyncio.wait_for(reading, 60)
        finally:
            await cancel_tasks([comparisons])

    assert abs(deployment.run(read_after_jump).confirmed_time - time.time()) < 60


def test_new_result_is_not_stale_on_a_host_whose_monotonic_clock_has_jumped(deployment, run_with_clock_error):
    async def publish_result(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        return await grid.publish_case(await grid.submit_case(0))

    async def read_after_jump(context):
        CLUSTER_CLOCK.state = replace(CLUSTER_CLOCK.state, compared_at=time.monotonic() - 3600)
        return (await GridDriver(context).catalog.get_latest(case.grid)).stale_reason

    case = deployment.run(publish_result)
    assert run_with_clock_error(read_after_jump, 3600, True) is None


def test_time_is_confirmed_without_one_host_but_not_without_two(deployment, run_with_clock_error):
    deployment.get_host("c").stop()
    assert run_with_clock_error(lambda _: CLUSTER_CLOCK.confirm_time(), 0, True)
    deployment.get_host("b").stop()
    with pytest.raises(EtcdUnavailableError, match="confirms this host's time"):
        run_with_clock_error(lambda _: CLUSTER_CLOCK.confirm_time(), 0, True)
