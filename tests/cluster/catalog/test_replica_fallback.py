"""Without an etcd quorum, an outdated replica yields no deleted, replaced or expired result."""

import asyncio
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from datetime import timedelta
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from aiohttp.test_utils import make_mocked_request

from tdopf.api.types import PolicyUpdate
from tdopf.cluster.catalog.replica_fallback import CaseFinder
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.etcd.recovery import READ_REPLICA, ReplicaRequest
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_SECONDS, ClockSample, TimeRange, update_clock_state
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.method import RpcError
from tdopf.service.handlers.grids import update_policy
from tests.cluster.catalog.test_catalog import START_TIME, run_with_grid


async def read_applied_revision(grid):
    revision = (await grid.etcd.get_prefix("absent")).revision
    for member in grid.etcd.endpoints.get_addresses():
        assert await grid.etcd.is_member_serving(member, timeout=30)
    return revision


@contextmanager
def isolate_finder(grid, revision, *, reaches_storage=True):
    """Yield a finder without an etcd quorum, whose replicas have applied nothing after ``revision``."""
    call = grid.context.rpc.call

    async def raise_error():
        raise RpcError("no node answered")

    def call_outdated_node(address, method, request, **options):
        if method is READ_REPLICA:
            request = ReplicaRequest(request.member_name, [replace(get, revision=revision) for get in request.ranges])
        elif not reaches_storage:
            return asyncio.ensure_future(raise_error())
        return call(address, method, request, **options)

    with ExitStack() as patches:
        patches.enter_context(patch.object(grid.context.rpc, "call", call_outdated_node))
        patches.enter_context(patch.object(grid.etcd, "transact", side_effect=EtcdUnavailableError))
        yield CaseFinder(grid.context, grid.create_catalog())


async def publish_forecast(grid, minute):
    case = await grid.publish_case(await grid.submit_case(minute))
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])
    return case


@run_with_grid
async def test_host_that_is_cut_off_from_a_deletion_serves_no_case_of_that_grid(grid):
    case, revision = await publish_forecast(grid, 0), await read_applied_revision(grid)
    with isolate_finder(grid, revision) as finder:
        assert await finder.find_case(grid.name, case.case_id) == case
    await grid.catalog.store.delete_grid(grid.name)
    with isolate_finder(grid, revision, reaches_storage=False) as finder, pytest.raises(StorageUnavailableError):
        await finder.find_case(grid.name, case.case_id)


@run_with_grid
async def test_bare_time_never_gives_a_replaced_revision(grid):
    earlier, replaced = await publish_forecast(grid, 0), await publish_forecast(grid, 5)
    outdated_revision, corrected_time = await read_applied_revision(grid), START_TIME + timedelta(minutes=5)
    accept_correction = partial(grid.catalog.accept_forecast, revision=1)
    correction = await grid.publish_case(await grid.submit_case(5, accept=accept_correction))  # No leader marks it.
    with isolate_finder(grid, await read_applied_revision(grid)) as finder:
        assert await finder.find_current_revision(grid.name, corrected_time) == correction
    with isolate_finder(grid, outdated_revision) as finder:
        assert await finder.find_current_revision(grid.name, START_TIME) == earlier
        assert await finder.find_case(grid.name, replaced.case_id) == replaced
        with pytest.raises(EtcdUnavailableError):
            await finder.find_current_revision(grid.name, corrected_time)


@run_with_grid
async def test_replica_that_missed_a_retention_period_is_not_used(grid):
    case, _, revision = (
        await publish_forecast(grid, 0),
        await publish_forecast(grid, 5),
        await read_applied_revision(grid),
    )
    gateway = SimpleNamespace(catalog=grid.catalog, context=grid.context)
    request = make_mocked_request("PATCH", "/", {"If-Match": "tag"})  # The dispatcher checks its value.
    await update_policy(gateway, request, grid.name, PolicyUpdate(result_retention_seconds=1e-6))
    with isolate_finder(grid, revision) as finder, pytest.raises(EtcdUnavailableError):
        await finder.find_case(grid.name, case.case_id)
    with isolate_finder(grid, await read_applied_revision(grid)) as finder:
        assert (await finder.find_case(grid.name, case.case_id)).result_expired


@run_with_grid
async def test_result_expires_once_it_is_no_longer_the_latest_and_is_refused_without_a_majority_of_clocks(grid):
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    case, revision = await publish_forecast(grid, 0), await read_applied_revision(grid)
    await publish_forecast(grid, 5)
    with isolate_finder(grid, revision) as finder:
        assert (await finder.find_case(grid.name, case.case_id)).result_expired
        with (
            patch.object(CLUSTER_CLOCK, "get_bounds", return_value=TimeRange(-UNBOUNDED_SECONDS, UNBOUNDED_SECONDS)),
            pytest.raises(EtcdUnavailableError),
        ):
            await finder.find_case(grid.name, case.case_id)


@run_with_grid
async def test_replica_is_not_used_while_a_gateway_may_change_a_retention_period_without_its_counter(grid):
    case, _ = await publish_forecast(grid, 0), await publish_forecast(grid, 5)
    revision = await read_applied_revision(grid)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    with (
        patch.object(grid.context.directory, "have_hosts_reached", return_value=False),
        isolate_finder(grid, revision) as finder,
        pytest.raises(EtcdUnavailableError),
    ):
        await finder.find_case(grid.name, case.case_id)


@run_with_grid
async def test_fast_minority_that_boots_first_expires_no_result(grid):
    await grid.catalog.update_policy(grid.name, result_retention_seconds=3600.0)
    case, _ = await publish_forecast(grid, 0), await publish_forecast(grid, 5)
    offset = time.time() - time.monotonic() + 86400
    samples = dict.fromkeys("ab", ClockSample(TimeRange(offset, offset), None))
    with (
        isolate_finder(grid, await read_applied_revision(grid)) as finder,
        patch.object(CLUSTER_CLOCK, "state", update_clock_state(None, samples, 5, has_etcd_majority=True)),
        pytest.raises(EtcdUnavailableError),
    ):
        await finder.find_case(grid.name, case.case_id)
