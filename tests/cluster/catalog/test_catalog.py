"""The catalog's transactions against real etcd members and storage nodes."""

import asyncio
import time
import uuid
from datetime import UTC, datetime, timedelta
from functools import partial
from unittest.mock import patch

import pytest
from msgspec import json
from msgspec.structs import asdict, replace

from tdopf.cluster.catalog import case_sweep, errors, keys, study_queue, transitions
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.grid_store import acquire_leadership
from tdopf.cluster.catalog.manifests import Extent, ModelManifest, ResultManifest, StoredFile
from tdopf.cluster.catalog.records import GridPolicy, Publication
from tdopf.cluster.catalog.replica_fallback import CaseFinder
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import Delete, EtcdUnavailableError
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.model.case_status import CaseKind, CaseStatus
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster

START_TIME = datetime(2025, 6, 21, 10, tzinfo=UTC)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("catalog"), roles=INFRASTRUCTURE_ROLES) as running:
        yield running


class GridDriver:
    """Acts as the gateway and the leader of one new grid."""

    def __init__(self, context):
        self.context, self.etcd, self.blobs = context, context.etcd, context.blobs
        self.catalog = self.create_catalog()
        self.name = uuid.uuid4().hex

    def create_catalog(self):
        return Catalog(self.etcd, self.blobs)

    async def put_text(self, text):
        return await self.blobs.put(f"{text} of {self.name}".encode())

    async def register_model(self, content="model"):
        blob = await self.put_text(content)
        record = await self.catalog.register_model(ModelManifest(self.name, content, blob, blob, 1, ()))
        self.id = record.id
        return record

    async def elect_leader(self):
        self.leadership = await acquire_leadership(self.etcd, self.name, "leader", await self.etcd.grant_lease(600))

    async def submit_case(self, minute, content="forecast", deadline=600.0, accept=None):
        return await (accept or self.catalog.accept_forecast)(
            self.id,
            START_TIME + timedelta(minutes=minute),
            await self.put_text(f"{content} {minute}"),
            model=(await self.catalog.get_grid(self.name)).model,
            received_at=time.time(),
            deadline_seconds=deadline,
        )

    async def apply_transition(self, transition, **arguments):
        await self.catalog.store.update_grid(self.id, partial(transition, **arguments), self.leadership)

    async def prepare_publication(self, case):
        """Store a result for ``case``, and return the transition that publishes it."""
        tables, nodes = [await self.put_text(f"{name} {case.case_id}") for name in ("tables", "nodes")]
        files = {
            "summary.json": StoredFile((tables,), (Extent(0, 0, 6),)),
            "nodes.parquet": StoredFile((nodes,), (Extent(0, 2, 3), Extent(0, 0, 2))),
        }
        result = await self.blobs.put(json.encode(ResultManifest({}, files, (), {}, {})))
        case = replace(case, status=CaseStatus.PUBLISHED, finished_at=time.time(), result=result, tables=tables)
        return partial(transitions.publish_case, case=case, publication=Publication(case, 1, tables))

    async def publish_case(self, case):
        transition = await self.prepare_publication(case)
        if case.kind is CaseKind.FORECAST:
            await self.apply_transition(transition)
        else:
            await self.catalog.studies.end_study(self.id, case.case_id, lambda _: transition.keywords["case"])
        return await self.reload_case(case)

    async def reload_case(self, case):
        return await self.catalog.get_case(self.name, case.case_id)

    async def get_latest(self):
        return await self.catalog.get_latest(self.name)


def run_with_grid(test):
    async def run_test(context):
        grid = GridDriver(context)
        await grid.register_model()
        await grid.elect_leader()
        await test(grid)

    return lambda cluster: cluster.run(run_test)


@run_with_grid
async def test_deleted_grid_gets_no_leader(grid):
    await grid.catalog.store.delete_grid(grid.name)
    await grid.elect_leader()
    assert grid.leadership is None


@run_with_grid
async def test_resubmission_is_idempotent_and_conflicts_are_refused(grid):
    first = await grid.publish_case(await grid.submit_case(5))
    await grid.submit_case(10)
    assert await grid.submit_case(5) == first
    with pytest.raises(errors.ConflictError, match="different forecast"):
        await grid.submit_case(5, "other")
    with pytest.raises(errors.ConflictError, match="not after the newest"):
        await grid.submit_case(7)


@run_with_grid
async def test_exactly_one_of_concurrent_submissions_is_accepted(grid):
    outcomes = await asyncio.gather(*(grid.submit_case(0, str(index)) for index in range(8)), return_exceptions=True)
    (accepted,) = [outcome for outcome in outcomes if not isinstance(outcome, errors.ConflictError)]
    assert await grid.reload_case(accepted) == accepted


@run_with_grid
async def test_newer_forecast_supersedes_a_queued_case_but_not_a_solving_one(grid):
    solving = await grid.submit_case(0)
    await grid.apply_transition(transitions.start_case, case_id=solving.case_id, initial_state=None)
    queued = await grid.submit_case(5)
    await grid.submit_case(10)
    assert [case.status for case in await grid.catalog.list_cases(grid.name)] == ["queued", "superseded", "solving"]
    with pytest.raises(errors.CaseEndedError):
        await grid.publish_case(queued)


@run_with_grid
async def test_deadline_counts_the_delay_of_the_commit(grid):
    commit_change, observer = grid.catalog.store.commit_change, grid.create_catalog()

    async def delay_commit(*arguments):
        await asyncio.sleep(1.5)
        await observer.get_grid(grid.id)
        return await commit_change(*arguments)

    with patch.object(grid.catalog.store, "commit_change", delay_commit):
        case = await grid.submit_case(0, deadline=1.0)
    assert (await observer.get_case(grid.id, case.case_id)).status == "missed_deadline"


@run_with_grid
async def test_latest_never_moves_back(grid):
    older = await grid.submit_case(0)
    await grid.apply_transition(transitions.start_case, case_id=older.case_id, initial_state=None)
    newer = await grid.publish_case(await grid.submit_case(5))
    with pytest.raises(errors.ConflictError):
        await grid.publish_case(older)
    assert (await grid.get_latest()).case == newer


@run_with_grid
async def test_delayed_commit_cannot_publish_a_case_that_was_reported_missed(grid):
    case = await grid.submit_case(0, deadline=3.0)
    before_deadline = await grid.catalog.store.read_grid(grid.name)
    delayed_change = (await grid.prepare_publication(case))(before_deadline.record)
    await asyncio.sleep(3.0)
    assert (await grid.create_catalog().get_case(grid.name, case.case_id)).status == "missed_deadline"
    assert not await grid.catalog.store.commit_change(before_deadline.revision, delayed_change, grid.leadership)
    with pytest.raises(errors.NotFoundError):
        await grid.get_latest()


@run_with_grid
async def test_replaced_leader_cannot_publish(grid):
    case, old_leadership = await grid.submit_case(0), grid.leadership
    await grid.elect_leader()
    assert grid.leadership is None
    await grid.etcd.revoke_lease(old_leadership.lease)
    await grid.elect_leader()
    assert grid.leadership.epoch > old_leadership.epoch
    with pytest.raises(errors.LeadershipLostError):
        await grid.catalog.store.update_grid(grid.id, await grid.prepare_publication(case), old_leadership)
    assert (await grid.publish_case(case)).status == "published"


@run_with_grid
async def test_stale_flag_follows_failures_deadlines_and_age(grid):
    await grid.publish_case(await grid.submit_case(0))
    failing = await grid.submit_case(5)
    assert (await grid.get_latest()).stale_reason is None
    await grid.apply_transition(
        transitions.write_cases, cases=[transitions.mark_failed(failing, "infeasible: f1", 0.0)]
    )
    assert "infeasible: f1" in (await grid.get_latest()).stale_reason
    await grid.submit_case(10, deadline=1e-9)
    assert "missed its deadline" in (await grid.get_latest()).stale_reason
    await grid.publish_case(await grid.submit_case(15))
    assert (await grid.get_latest()).stale_reason is None
    await grid.catalog.update_policy(grid.name, interval_seconds=1e-6)
    assert "two intervals" in (await grid.get_latest()).stale_reason


@run_with_grid
async def test_studies_never_affect_latest(grid):
    forecast = await grid.publish_case(await grid.submit_case(0))
    accept = partial(grid.catalog.accept_study, request_id="one")
    study = await grid.publish_case(await grid.submit_case(50, accept=accept))
    assert await grid.submit_case(50, accept=accept) == study
    missed = await grid.submit_case(60, deadline=1e-9, accept=grid.catalog.accept_study)
    latest = await grid.get_latest()
    assert (latest.case, latest.stale_reason) == (forecast, None)
    assert (await grid.submit_case(5)).status == "queued"
    assert await grid.catalog.list_cases(grid.name, studies=True) == [await grid.reload_case(missed), study]


@run_with_grid
async def test_full_study_queue_refuses_studies_but_not_forecasts(grid):
    for _ in range(study_queue.MAX_PENDING_STUDIES):
        await grid.submit_case(0, accept=grid.catalog.accept_study)
    with pytest.raises(errors.QueueFullError):
        await grid.submit_case(0, accept=grid.catalog.accept_study)
    forecast = await grid.submit_case(0)
    assert transitions.select_next_case(await grid.catalog.get_grid(grid.name)) == forecast


@run_with_grid
async def test_new_model_keeps_forecast_order_and_a_replay_keeps_its_inputs(grid):
    case, initial_state = await grid.submit_case(5), await grid.put_text("initial state")
    await grid.apply_transition(transitions.start_case, case_id=case.case_id, initial_state=initial_state)
    await grid.publish_case(await grid.reload_case(case))
    for _ in range(2):
        assert (await grid.register_model("changed")).model.number == 2
    assert [model.number for model in await grid.catalog.list_model_versions(grid.name)] == [1, 2]
    with pytest.raises(errors.ConflictError):
        await grid.submit_case(0)
    replay = await grid.catalog.accept_replay(grid.id, case.case_id, received_at=time.time(), deadline_seconds=60)
    assert (replay.model, replay.forecast, replay.initial_state) == (case.model, case.forecast, initial_state)


@run_with_grid
async def test_replay_keeps_the_table_version_of_its_case(grid):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tdopf.cluster.catalog.catalog.TABLE_VERSION", 1)
        old_case = await grid.submit_case(0)
    await grid.publish_case(old_case)
    replay = await grid.catalog.accept_replay(grid.id, old_case.case_id, received_at=time.time(), deadline_seconds=60)
    assert (replay.table_version, (await grid.submit_case(5)).table_version) == (1, 5)


@run_with_grid
async def test_tables_get_a_version_that_the_previous_release_reads_until_every_host_is_upgraded(grid):
    for minute, (have_hosts_reached, expected) in enumerate([(lambda _: False, 2), (lambda version: version <= 5, 4)]):
        catalog = Catalog(grid.etcd, grid.blobs, have_hosts_reached=have_hosts_reached)
        for accept in (catalog.accept_forecast, catalog.accept_study):
            assert (await grid.submit_case(5 * minute, accept=accept)).table_version == expected


@run_with_grid
async def test_case_that_never_started_is_not_replayed_until_every_host_is_upgraded(grid):
    case = await grid.catalog.withdraw_case(grid.id, (await grid.submit_case(0)).case_id)
    catalog = Catalog(grid.etcd, grid.blobs, have_hosts_reached=lambda _: False)
    with pytest.raises(errors.ConflictError, match="once every host is upgraded"):
        await catalog.accept_replay(grid.id, case.case_id, received_at=time.time(), deadline_seconds=60)


@run_with_grid
async def test_pages_list_every_case_once_newest_first(grid):
    expected = [(await grid.submit_case(minute)).case_id for minute in (0, 0.001, 1, 5, 600, 1e6)][::-1]
    first_page = await grid.catalog.list_cases(grid.name, limit=4)
    second_page = await grid.catalog.list_cases(grid.name, before=first_page[-1].case_id, limit=4)
    assert [case.case_id for case in first_page + second_page] == expected


@run_with_grid
async def test_rolled_back_etcd_is_refused_until_the_loss_is_acknowledged(grid):
    await grid.publish_case(await grid.submit_case(0))
    old_record = await grid.etcd.get(keys.GRIDS + grid.name)
    await grid.publish_case(await grid.submit_case(10))
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])
    await grid.etcd.put(old_record.key, old_record.value)
    grid.catalog = grid.create_catalog()
    for operation in (grid.get_latest(), grid.submit_case(15), collect_garbage(grid.context, 0.0)):
        with pytest.raises(errors.MetadataBehindError):
            await operation
    await grid.catalog.acknowledge_metadata_loss(grid.name)
    with pytest.raises(errors.NotFoundError):
        await grid.get_latest()
    with pytest.raises(errors.ConflictError):
        await grid.submit_case(5)
    assert await grid.publish_case(await grid.submit_case(15)) == (await grid.get_latest()).case


@run_with_grid
async def test_forecast_time_does_not_name_the_revision_that_a_lost_correction_replaced(grid):
    earlier = await grid.publish_case(await grid.submit_case(0))
    replaced = await grid.publish_case(await grid.submit_case(5))
    old_record = await grid.etcd.get(keys.GRIDS + grid.name)
    correction = await grid.submit_case(5, "correction", accept=partial(grid.catalog.accept_forecast, revision=1))
    await grid.publish_case(correction)
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])
    await grid.etcd.put(old_record.key, old_record.value)
    await grid.etcd.transact([], [Delete(keys.format_case_key(grid.name, correction.case_id))])
    grid.catalog = grid.create_catalog()
    await grid.catalog.acknowledge_metadata_loss(grid.name)
    for member in grid.etcd.endpoints.get_addresses():
        assert await grid.etcd.is_member_serving(member, timeout=30)

    assert await grid.reload_case(replaced) == replaced
    assert await grid.catalog.get_current_revision(grid.name, earlier.forecast_time) == earlier
    with pytest.raises(errors.NoResultError, match="correction"):
        await grid.catalog.get_current_revision(grid.name, replaced.forecast_time)
    outage = patch.object(grid.catalog, "get_current_revision", side_effect=EtcdUnavailableError)
    with outage, pytest.raises(errors.NoResultError, match="correction"):
        await CaseFinder(grid.context, grid.catalog).find_current_revision(grid.name, replaced.forecast_time)


@run_with_grid
async def test_marks_that_were_cached_before_an_etcd_outage_are_read_again(grid):
    await grid.publish_case(await grid.submit_case(0))
    old_record, isolated = await grid.etcd.get(keys.GRIDS + grid.name), grid.create_catalog()
    await isolated.get_latest(grid.name)
    with patch.object(grid.etcd, "get_range", side_effect=EtcdUnavailableError), pytest.raises(EtcdUnavailableError):
        await isolated.store.read_all_grids()
    await grid.publish_case(await grid.submit_case(10))
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])
    await grid.etcd.put(old_record.key, old_record.value)
    with pytest.raises(errors.MetadataBehindError):
        await isolated.get_latest(grid.name)
    await grid.catalog.store.delete_grid(grid.name)


@run_with_grid
async def test_marks_that_were_cached_before_a_suspension_of_the_host_are_read_again(grid):
    await grid.publish_case(await grid.submit_case(0))
    old_record, suspended = await grid.etcd.get(keys.GRIDS + grid.name), grid.create_catalog()
    await suspended.get_latest(grid.name)
    await grid.publish_case(await grid.submit_case(10))
    await grid.catalog.store.advance_marks([await grid.catalog.get_grid(grid.name)])
    await grid.etcd.put(old_record.key, old_record.value)
    await suspended.store.read_all_grids()
    corrected_time = CLUSTER_CLOCK.get_time() + 3600  # The monotonic clock omits the suspension.
    with patch.object(CLUSTER_CLOCK, "get_time", return_value=corrected_time):
        await suspended.store.read_all_grids()
        with pytest.raises(errors.MetadataBehindError):
            await suspended.get_latest(grid.name)
    await grid.catalog.store.delete_grid(grid.name)


@run_with_grid
async def test_retention_expires_nodes_then_results_but_never_the_latest(grid):
    old, latest = [await grid.publish_case(await grid.submit_case(minute)) for minute in (0, 5)]
    (old_nodes,) = (await grid.catalog.read_result_manifest(old)).files["nodes.parquet"].blobs
    unreferenced = await grid.put_text("refused forecast")

    async def read_file(case, name):
        return await grid.create_catalog().read_result_file(await grid.reload_case(case), name)

    async def collect_under_policy(policy, expected_deleted):
        await grid.catalog.update_policy(grid.name, **asdict(policy))
        await asyncio.sleep(0.5)  # A put returns before its last replica has the blob.
        await collect_garbage(grid.context, 0.0)
        await grid.catalog.update_policy(grid.name, **asdict(GridPolicy()))
        assert await grid.blobs.retain(expected_deleted) == expected_deleted
        assert await read_file(latest, "nodes.parquet") == b"desno"

    await collect_under_policy(GridPolicy(), [unreferenced])
    assert await read_file(old, "nodes.parquet") == b"desno"
    await collect_under_policy(GridPolicy(nodes_retention_seconds=1e-6), [old_nodes])
    with pytest.raises(errors.ExpiredError):
        await read_file(old, "nodes.parquet")
    assert await read_file(old, "summary.json") == b"tables"
    await collect_under_policy(GridPolicy(result_retention_seconds=1e-6), [old.tables, old.result, old.forecast])
    with pytest.raises(errors.ExpiredError):
        await read_file(old, "summary.json")
    assert await grid.blobs.get((await grid.create_catalog().read_model_manifest(latest.model)).header)


def use_small_archive_pages():
    return patch.multiple(case_sweep, RECENT_CASE_COUNT=2, _BATCH_SIZE=3, _MAX_PAGE_RECORDS=4)


async def publish_history(grid, minutes):
    """Publish a forecast and a study for each minute, and return the cases."""
    accepts = (grid.catalog.accept_forecast, grid.catalog.accept_study)
    return [await grid.publish_case(await grid.submit_case(m, accept=accept)) for m in minutes for accept in accepts]


async def list_all_cases(grid, studies):
    cases = []
    while page := await grid.catalog.list_cases(
        grid.name, studies=studies, before=cases[-1].case_id if cases else None, limit=3
    ):
        cases += page
    return cases


async def collect_settled_garbage(grid):
    await asyncio.sleep(0.3)  # A put returns before its last replica has the blob.
    with use_small_archive_pages():
        await collect_garbage(grid.context, 0.0)


@run_with_grid
async def test_old_records_leave_etcd_and_read_as_before(grid):
    cases = [await grid.submit_case(0, accept=grid.catalog.accept_study)]  # It stays pending.
    for minutes in (range(9), range(9, 10), range(10, 16)):
        cases += await publish_history(grid, minutes)
        await collect_settled_garbage(grid)
        assert [await grid.reload_case(case) for case in cases] == cases
        for studies in (False, True):
            expected = [case for case in reversed(cases) if (case.kind is CaseKind.STUDY) == studies]
            assert await list_all_cases(grid, studies) == expected
    stored = [item for item in (await grid.etcd.get_prefix(keys.ROOT)).items if f"/{grid.name}/" in item.key]
    # The model, two forecasts, two keys for each of three studies, the pending one's entry, and the admission key.
    assert len(stored) == 1 + 2 + 2 * 3 + 2
    for case in cases[1:]:
        assert await grid.create_catalog().read_result_file(case, "nodes.parquet") == b"desno"
    assert await grid.submit_case(0) == cases[1]
    with pytest.raises(errors.ConflictError, match="different forecast"):
        await grid.submit_case(0, "other")
    with pytest.raises(errors.NotFoundError):
        await grid.catalog.get_case(grid.name, "2025-06-21T10:00:30Z")

    with patch.object(grid.catalog, "get_case", side_effect=EtcdUnavailableError):
        finder = CaseFinder(grid.context, grid.catalog)
        assert [await finder.find_case(grid.name, case.case_id) for case in cases[1:]] == cases[1:]
        with pytest.raises(EtcdUnavailableError):
            await finder.find_case(grid.name, cases[0].case_id)


@run_with_grid
async def test_archived_results_expire_for_good_and_keep_their_status(grid):
    cases = await publish_history(grid, range(6))
    await collect_settled_garbage(grid)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
    await collect_settled_garbage(grid)
    await grid.catalog.update_policy(grid.name, result_retention_seconds=None)
    await collect_settled_garbage(grid)
    for case in cases[:-2]:
        assert await grid.reload_case(case) == replace(case, result_expired=True, nodes_expired=True)
        assert await grid.blobs.retain([case.tables]) == [case.tables]


@run_with_grid
async def test_sweep_that_another_has_overtaken_fails_instead_of_listing_too_few_cases(grid):
    await publish_history(grid, range(6))
    store = grid.catalog.store
    sweep = case_sweep.CaseSweep(grid.context, store, await store.read_grid(grid.name), CLUSTER_CLOCK.get_bounds)
    with use_small_archive_pages():
        cases = sweep.iterate_cases()
        await anext(cases)
        await collect_settled_garbage(grid)
        with pytest.raises(errors.ConflictError):
            _ = [case async for case in cases]
