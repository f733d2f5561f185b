"""Wrong wall clocks on real supervisors that no majority of clocks can correct."""

import asyncio
import time
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest

from tdopf.cluster.backup.create import create_backup
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, ClusterClock
from tdopf.cluster.runtime.clock_exchange import (
    GET_CLOCK_STATE,
    READ_CLOCKS,
    fetch_clock_state,
    follow_clock_state,
    measure_time_bounds,
)
from tdopf.cluster.runtime.clock_history import read_clock_history
from tdopf.cluster.supervisor.operations import add_host
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import cancel_tasks
from testbed.clocks import advance_clocks, enable_clock_faults, set_clock_error, suspend_host
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until, wait_until_async
from testbed.deployment import create_loopback_host, start_deployment
from tests.cluster.catalog.test_catalog import GridDriver, publish_history

DAY = 86400.0


@pytest.mark.parametrize("is_stopped", [False, True])
def test_jump_of_a_single_machines_clock_deletes_no_result(tmp_path, monkeypatch, is_stopped):
    async def publish_results(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        old, *_ = await publish_history(grid, range(2))
        await grid.catalog.update_policy(grid.name, result_retention_seconds=30 * DAY)
        return old, grid.name

    async def is_kept(context, retention_seconds):
        await GridDriver(context).catalog.update_policy(name, result_retention_seconds=retention_seconds)
        await collect_garbage(context, 0.0)
        return not await context.blobs.retain([case.tables])

    enable_clock_faults(monkeypatch)
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        case, name = cluster.run(publish_results)
        if is_stopped:
            cluster.stop()
        set_clock_error(cluster, 365 * DAY)
        if is_stopped:
            cluster.start()
        assert cluster.run(lambda context: is_kept(context, 30 * DAY))
        wait_until(lambda: not cluster.run(lambda context: is_kept(context, 1e-6)))


@pytest.mark.parametrize("was_right", [True, False])
def test_result_that_a_single_machine_publishes_with_a_slow_clock_stays_readable(tmp_path, monkeypatch, was_right):
    async def publish_and_correct_clock(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        await grid.catalog.update_policy(grid.name, result_retention_seconds=30 * DAY)
        set_clock_error(cluster, -60 * DAY)
        with patch.object(time, "time", lambda: time.time_ns() / 1e9 - 60 * DAY):
            case, *_ = await publish_history(grid, range(2))
            await collect_garbage(context, 0.0)
        set_clock_error(cluster, 0.0)
        await collect_garbage(context, 0.0)
        await wait_until_async(partial(has_true_time, context))
        return await grid.reload_case(case)

    async def has_true_time(context):
        await fetch_clock_state(context)
        return abs(CLUSTER_CLOCK.get_time() - time.time()) < 60

    enable_clock_faults(monkeypatch)
    monkeypatch.setattr(CLUSTER_CLOCK, "state", None)
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        if not was_right:
            cluster.stop()
            (cluster.path / "clock-state").unlink(missing_ok=True)
            set_clock_error(cluster, -60 * DAY)
            cluster.start()
        assert not cluster.run(publish_and_correct_clock).result_expired


async def publish_with_slow_clock(cluster, context):
    grid = GridDriver(context)
    await grid.register_model()
    await grid.elect_leader()
    await grid.catalog.update_policy(grid.name, result_retention_seconds=30 * DAY)
    set_clock_error(cluster, -60 * DAY)
    with patch.object(time, "time", lambda: time.time_ns() / 1e9 - 60 * DAY):
        case, *_ = await publish_history(grid, range(2))
    await measure_time_bounds(context)  # The supervisor otherwise reads its clock only every 2 s.
    return grid.name, case.case_id


def test_result_from_before_a_clock_correction_stays_readable_with_a_second_host(tmp_path, monkeypatch):
    async def publish_and_add_host(context):
        name, case_id = await publish_with_slow_clock(cluster, context)
        set_clock_error(cluster, 0.0)
        await add_host(context, create_loopback_host("b"), 0)
        return await GridDriver(context).catalog.get_case(name, case_id)

    enable_clock_faults(monkeypatch)
    monkeypatch.setattr(CLUSTER_CLOCK, "state", None)
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        assert not cluster.run(publish_and_add_host).result_expired


@pytest.mark.parametrize("is_corrected", [True, False])
def test_result_of_a_slow_single_clock_stays_readable_in_another_cluster(tmp_path, monkeypatch, is_corrected):
    async def publish_and_back_up(context):
        name, case_id = await publish_with_slow_clock(cluster, context)
        if is_corrected:
            set_clock_error(cluster, 0.0)
        await create_backup(context, backup_directory, lambda *_: None)
        return name, case_id

    async def restore_case(context):
        await restore_backup(context, backup_directory, None, lambda *_: None)
        await fetch_clock_state(context)
        return await GridDriver(context).catalog.get_case(name, case_id)

    enable_clock_faults(monkeypatch)
    monkeypatch.setattr(CLUSTER_CLOCK, "state", None)
    backup_directory = BackupDirectory(tmp_path / "backup")
    with start_cluster(tmp_path / "source", roles=INFRASTRUCTURE_ROLES) as cluster:
        name, case_id = cluster.run(publish_and_back_up)
    with start_cluster(tmp_path / "target", roles=INFRASTRUCTURE_ROLES) as cluster:
        assert not cluster.run(restore_case).result_expired


def test_forecast_that_was_pending_during_a_suspension_is_overdue_at_the_first_read(tmp_path, monkeypatch):
    async def read_after_suspension(context):
        await fetch_clock_state(context)
        task = asyncio.create_task(follow_clock_state(context))
        grid = GridDriver(context)
        await grid.register_model()
        case = await grid.submit_case(0)
        set_clock_error(cluster, DAY)
        try:
            with patch.object(time, "time", lambda: time.time_ns() / 1e9 + DAY):
                return await grid.reload_case(case)
        finally:
            await cancel_tasks([task])

    enable_clock_faults(monkeypatch)
    for name, value in vars(ClusterClock()).items():
        monkeypatch.setattr(CLUSTER_CLOCK, name, value)
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        assert cluster.run(read_after_suspension).status == "missed_deadline"


def read_states(deployment):
    async def read_state(context, name):
        with suppress(RpcError):
            return await context.rpc.call(context.config.get_host(name).address, GET_CLOCK_STATE, None, timeout=60)

    return [deployment.get_host(name).run(partial(read_state, name=name)) for name in "ab"]


@pytest.mark.parametrize("is_suspended", [False, True])
def test_two_of_three_hosts_regain_the_true_time_after_both_clocks_of_one_fail(tmp_path, monkeypatch, is_suspended):
    async def read_confirmed_time(context):
        address = context.config.get_host("b").address
        return (await context.rpc.call(address, READ_CLOCKS, None, timeout=60)).confirmed_time

    def has_true_time(state):
        return not state.has_agreement and abs(state.sent_at + state.offset + state.peer_lead_seconds - time.time()) < 2

    enable_clock_faults(monkeypatch)
    with start_deployment(tmp_path, roles=INFRASTRUCTURE_ROLES) as deployment:
        wait_until(lambda: all(state and len(state.host_errors) == 3 for state in read_states(deployment)))
        deployment.get_host("c").stop()
        host = deployment.get_host("b")
        if is_suspended:
            with suspend_host(host):
                start_time = time.monotonic()
                time.sleep(8)
                set_clock_error(host, start_time - time.monotonic())
        else:
            advance_clocks(host, DAY)
            assert abs(host.run(read_confirmed_time) - time.time()) < 60  # No peer ever sees the time of the jump.
        wait_until(lambda: all(state and has_true_time(state) for state in read_states(deployment)), timeout=30)


def test_time_stays_right_after_both_supervisors_restart_without_agreement(tmp_path, monkeypatch):
    enable_clock_faults(monkeypatch)
    with start_deployment(tmp_path, roles=INFRASTRUCTURE_ROLES) as deployment:
        hosts = [deployment.get_host(name) for name in "abc"]
        wait_until(lambda: all(state and state.has_agreement for state in read_states(deployment)))
        wait_until(lambda: all(read_clock_history(host.path / "clock-state", 0.0).confirmed_offset for host in hosts))
        for host in hosts:
            host.stop()
        set_clock_error(hosts[0], 365 * DAY)
        for name in "ab":
            deployment.start_host(name)
        wait_until(lambda: all(state and len(state.host_errors) == 2 for state in read_states(deployment)))
        assert all(abs(time.monotonic() + state.offset - time.time()) < 60 for state in read_states(deployment))


def test_node_on_a_former_machine_adopts_no_offset_of_its_successor(tmp_path, monkeypatch):
    async def measure_clock_error(context):
        with suppress(TimeoutError):
            await asyncio.wait_for(fetch_clock_state(context), 5.0)
        return CLUSTER_CLOCK.get_time() - time.time()

    monkeypatch.setattr(CLUSTER_CLOCK, "state", None)
    with (
        start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster,
        patch.object(time, "monotonic", lambda: time.monotonic_ns() / 1e9 + 10 * DAY),
    ):
        assert abs(cluster.run(measure_clock_error)) < 60
