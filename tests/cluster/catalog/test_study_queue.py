"""Claims, batches and the study queue against real etcd members. No study coordinator runs."""

import asyncio
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.backup.create import create_backup
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog import batches, case_sweep, errors, keys, study_queue, transitions
from tdopf.cluster.catalog.records import BatchRecord
from tdopf.cluster.catalog.study_claims import claim_study, is_claim_current, release_claim, select_candidates
from tdopf.cluster.catalog.study_keys import StudyName
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.coordinator.cases.inputs import must_start_cold
from tdopf.cluster.etcd.messages import Delete, KeyValue
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK, UNBOUNDED_SECONDS, TimeRange
from tests.cluster.catalog.test_catalog import run_with_grid

fail_case = partial(transitions.mark_failed, reason="infeasible", now=0.0)


async def submit_study(grid, catalog=None):
    return await grid.submit_case(0, accept=(catalog or grid.catalog).accept_study)


async def claim_case(grid, case):
    return await claim_study(grid.etcd, StudyName(grid.name, case.case_id), "owner", await grid.etcd.grant_lease(600))


async def submit_batch(grid, batch_id="b", study_count=3, deadline_seconds=600.0):
    model = (await grid.catalog.get_grid(grid.id)).model
    batch = BatchRecord(batch_id, study_count + 1, model, time.time(), deadline_seconds, stores_nodes=False)
    await grid.catalog.batches.create_batch(grid.id, batch)
    accept = partial(grid.catalog.batches.accept_study, grid.id, batch)
    return batch, [await accept(index, f"table {index}", await grid.put_text(index)) for index in range(study_count)]


async def list_study_keys(grid):
    items = (await grid.etcd.get_prefix(keys.ROOT)).items
    return [item.key for item in items if f"/{grid.name}/" in item.key]


@run_with_grid
async def test_lost_claim_cannot_write_and_its_successor_ends_the_study_once(grid):
    case, queue = await submit_study(grid), grid.catalog.studies
    (first,) = filter(None, await asyncio.gather(*(claim_case(grid, case) for _ in range(6))))
    await queue.start_study(grid.id, first, None)
    await grid.etcd.revoke_lease(first.lease)
    second = await claim_case(grid, case)
    assert second.epoch > first.epoch
    assert await is_claim_current(grid.etcd, second) and not await is_claim_current(grid.etcd, first)
    with pytest.raises(errors.ClaimLostError):
        await queue.start_study(grid.id, first, None)
    with pytest.raises(errors.ClaimLostError):
        await queue.end_study(grid.id, case.case_id, fail_case, first)
    await release_claim(grid.etcd, first)
    assert (await queue.start_study(grid.id, second, None)).start_count == 2
    ended = await queue.end_study(grid.id, case.case_id, fail_case, second)
    with pytest.raises(errors.CaseEndedError):
        await queue.end_study(grid.id, case.case_id, fail_case, second)
    await release_claim(grid.etcd, second)
    assert await claim_case(grid, case) is None
    assert await grid.catalog.withdraw_case(grid.id, case.case_id) == ended


@run_with_grid
async def test_studies_do_not_write_the_grid_record_and_a_withdrawal_precedes_the_result(grid):
    revision = (await grid.catalog.store.read_grid(grid.id)).revision
    case = await submit_study(grid)
    claim = await claim_case(grid, case)
    await grid.catalog.studies.start_study(grid.id, claim, None)
    assert (await grid.catalog.withdraw_case(grid.id, case.case_id)).status == "withdrawn"
    assert not await is_claim_current(grid.etcd, claim)
    with pytest.raises(errors.CaseEndedError):
        await grid.catalog.studies.end_study(grid.id, case.case_id, fail_case, claim)
    assert (await grid.catalog.store.read_grid(grid.id)).revision == revision


@run_with_grid
async def test_concurrent_gateways_respect_the_bound_which_a_batch_does_not_use_up(grid):
    with patch.multiple(study_queue, MAX_PENDING_STUDIES=3, MAX_PENDING_BATCH_STUDIES=4):
        with pytest.raises(errors.QueueFullError, match="4 pending batch studies"):
            await submit_batch(grid, study_count=5)
        submissions = [submit_study(grid, grid.create_catalog()) for _ in range(8)]
        outcomes = await asyncio.gather(*submissions, return_exceptions=True)
    assert sum(isinstance(outcome, errors.QueueFullError) for outcome in outcomes) == 5
    assert await grid.catalog.studies.count_studies([grid.name]) == {grid.name: 7}


@run_with_grid
async def test_study_in_a_grid_record_of_the_previous_release_moves_to_the_queue(grid):
    case = replace(await submit_study(grid), case_id="study-old")
    await grid.apply_transition(transitions.write_cases, cases=[case])
    forecast = await grid.submit_case(0)
    assert await claim_case(grid, case) is None
    await grid.catalog.studies.adopt_pending_studies(grid.id)
    assert (await grid.catalog.get_grid(grid.id)).pending == (forecast,)
    assert (await grid.catalog.studies.start_study(grid.id, await claim_case(grid, case), None)).status == "solving"


@run_with_grid
async def test_first_start_fixes_a_batchs_initial_state_and_cancellation_withdraws_the_rest(grid):
    batch, cases = await submit_batch(grid)
    starts = [(await claim_case(grid, case), await grid.put_text(case.case_id)) for case in cases[:2]]
    first, second = await asyncio.gather(*(grid.catalog.studies.start_study(grid.id, *start) for start in starts))
    assert first.initial_state == second.initial_state is not None
    await grid.publish_case(first)
    count_statuses = partial(grid.catalog.batches.count_statuses, grid.id)
    assert +await count_statuses(batch) == {"published": 1, "solving": 1, "queued": 1}
    cancelled = await grid.catalog.batches.cancel_batch(grid.id, "b")
    assert +await count_statuses(cancelled) == {"published": 1, "withdrawn": 2}
    with pytest.raises(errors.ConflictError, match="cancelled"):
        await grid.catalog.batches.accept_study(grid.id, batch, 3, "late", first.forecast)


@run_with_grid
async def test_cancellation_yields_to_the_end_of_the_last_study(grid):
    batch, _ = await submit_batch(grid, study_count=0)
    pending = [await grid.catalog.batches.accept_study(grid.id, batch, 0, "last", await grid.put_text(0))]
    transact = grid.etcd.transact

    async def publish_before_write(comparisons, *arguments, **options):
        if pending and any(each.key.startswith(keys.BATCHES) for each in comparisons):
            await grid.publish_case(pending.pop())
        return await transact(comparisons, *arguments, **options)

    with patch.object(grid.etcd, "transact", publish_before_write):
        assert not (await grid.catalog.batches.cancel_batch(grid.id, batch.batch_id)).is_cancelled
    assert +await grid.catalog.batches.count_statuses(grid.id, batch) == {"published": 1}


@run_with_grid
async def test_study_is_not_published_after_its_batchs_deadline(grid):
    batch, cases = await submit_batch(grid, deadline_seconds=1e-9)
    assert (await grid.publish_case(cases[0])).status == "missed_deadline"
    assert +await grid.catalog.batches.count_statuses(grid.id, batch) == {"missed_deadline": 3}


@run_with_grid
async def test_summary_includes_archived_studies(grid):
    batch, cases = await submit_batch(grid)
    published = [await grid.publish_case(case) for case in cases]
    with patch.object(case_sweep, "RECENT_CASE_COUNT", 1):
        await collect_garbage(grid.context, 3600)
    assert len((await grid.etcd.get_prefix(keys.format_case_key(grid.name, "study-"))).items) == 1
    assert await grid.catalog.batches.list_studies(grid.id, batch) == published


@run_with_grid
async def test_summary_of_archived_studies_does_not_read_etcd_for_each(grid):
    batch, _ = await submit_batch(grid, study_count=30)
    await submit_batch(grid, "b2")
    await grid.catalog.batches.cancel_batch(grid.id, "b")
    expected = await grid.catalog.batches.list_studies(grid.id, await grid.catalog.batches.get_batch(grid.id, "b"))
    await archive_studies(grid)
    with patch.object(grid.etcd, "get", wraps=grid.etcd.get) as get:
        assert await grid.catalog.batches.list_studies(grid.id, batch) == expected
    assert len(expected) == 30 and get.call_count < 10


@run_with_grid
async def test_summary_keeps_the_label_that_an_earlier_release_drops_from_a_record(grid):
    batch, (case,) = await submit_batch(grid, study_count=1)
    ended = await grid.catalog.studies.end_study(grid.id, case.case_id, fail_case)
    await grid.etcd.put(keys.format_case_key(grid.name, case.case_id), json.encode(replace(ended, label=None)))
    assert await grid.catalog.batches.list_studies(grid.id, batch) == [ended]


async def archive_studies(grid):
    await grid.publish_case(await submit_study(grid))
    with patch.object(case_sweep, "RECENT_CASE_COUNT", 1):
        await collect_garbage(grid.context, 3600)


async def repeat_transactions(grid, recorded_calls):
    for call in recorded_calls:
        await grid.etcd.transact(*call.args, **call.kwargs)


@run_with_grid
async def test_delayed_admission_does_not_queue_an_archived_study_again(grid):
    with patch.object(grid.etcd, "transact", wraps=grid.etcd.transact) as transact:
        batch, cases = await submit_batch(grid, study_count=2)
    ended = [await grid.publish_case(cases[0]), await grid.catalog.withdraw_case(grid.id, cases[1].case_id)]
    await archive_studies(grid)
    await repeat_transactions(grid, transact.call_args_list)
    assert await grid.catalog.batches.list_studies(grid.id, batch) == ended
    assert await grid.catalog.studies.count_studies([grid.name]) == {grid.name: 0}


async def evict_batch(grid, batch):
    await grid.catalog.batches.cancel_batch(grid.id, batch.batch_id)
    with patch.object(batches, "MAX_BATCHES", 1):
        await submit_batch(grid, "successor", 0)


@run_with_grid
async def test_id_of_an_evicted_batch_is_refused_while_its_studies_remain(grid):
    await evict_batch(grid, (await submit_batch(grid, "loads"))[0])
    with pytest.raises(errors.ConflictError, match="studies of an earlier batch loads"):
        await submit_batch(grid, "loads")
    await archive_studies(grid)
    assert not (await grid.etcd.get_prefix(keys.format_case_key(grid.name, "study-loads."))).items
    with pytest.raises(errors.ConflictError, match="studies of an earlier batch loads"):
        await submit_batch(grid, "loads")
    await submit_batch(grid, "load")
    await submit_batch(grid, "loads2")


@run_with_grid
async def test_delayed_requests_for_an_evicted_batch_change_nothing(grid):
    with patch.object(grid.etcd, "transact", wraps=grid.etcd.transact) as transact:
        evicted, _ = await submit_batch(grid, study_count=0)
    await evict_batch(grid, evicted)
    await repeat_transactions(grid, transact.call_args_list)
    assert [batch.batch_id for batch in await grid.catalog.batches.list_batches(grid.id)] == ["successor"]
    await submit_batch(grid, study_count=0)
    with pytest.raises(errors.ConflictError, match="cancelled"):
        await grid.catalog.batches.accept_study(grid.id, evicted, 0, "late", await grid.put_text("late"))


@run_with_grid
async def test_batch_with_another_deadline_is_no_repetition(grid):
    await submit_batch(grid)
    with pytest.raises(errors.ConflictError, match="deadline_seconds = 600"):
        await submit_batch(grid, deadline_seconds=1200.0)


@run_with_grid
async def test_missed_deadline_of_a_batch_holds_for_a_host_without_clock_bounds(grid):
    batch, _ = await submit_batch(grid, study_count=0, deadline_seconds=1e-9)
    assert (await grid.catalog.batches.read_progress(grid.id, batch))[0].is_expired
    with patch.object(CLUSTER_CLOCK, "get_bounds", lambda: TimeRange(-UNBOUNDED_SECONDS, UNBOUNDED_SECONDS)):
        with pytest.raises(errors.ConflictError, match="past its deadline"):
            await grid.catalog.batches.accept_study(grid.id, batch, 0, "late", await grid.put_text("late"))
        assert not (await grid.catalog.batches.cancel_batch(grid.id, batch.batch_id)).is_cancelled


@run_with_grid
async def test_replay_of_a_study_that_never_started_takes_its_batchs_initial_state(grid):
    _, cases = await submit_batch(grid)
    replay = partial(grid.catalog.accept_replay, grid.id, received_at=time.time(), deadline_seconds=600.0)
    await grid.catalog.withdraw_case(grid.id, cases[1].case_id)
    early = await replay(cases[1].case_id)
    await grid.catalog.withdraw_case(grid.id, early.case_id)
    assert early.derives_initial_state and (await replay(early.case_id)).derives_initial_state
    initial_state = await grid.put_text("initial state")
    await grid.catalog.studies.start_study(grid.id, await claim_case(grid, cases[0]), initial_state)
    late = await replay(cases[1].case_id)
    await grid.catalog.withdraw_case(grid.id, late.case_id)
    for case in (late, await replay(late.case_id)):
        assert (case.initial_state, case.derives_initial_state) == (initial_state, False)


@run_with_grid
async def test_restored_batch_continues_from_its_initial_state(grid):
    batch, cases = await submit_batch(grid)
    initial_state = await grid.put_text("initial state")
    await grid.catalog.studies.start_study(grid.id, await claim_case(grid, cases[0]), initial_state)
    with tempfile.TemporaryDirectory() as path:
        await create_backup(grid.context, BackupDirectory(Path(path)), lambda *_: None)
        await grid.catalog.store.delete_grid(grid.name)
        await restore_backup(grid.context, BackupDirectory(Path(path)), None, lambda *_: None, [grid.name])
    restored = (await grid.catalog.get_grid(grid.name)).id
    for case in cases:
        started = await grid.catalog.studies.start_study(restored, await claim_case(grid, case), None)
        assert started.initial_state == initial_state
    assert +await grid.catalog.batches.count_statuses(restored, batch) == {"solving": 3}


@run_with_grid
async def test_new_batch_replaces_the_oldest_idle_one_and_deletion_of_the_grid_leaves_no_key(grid):
    with patch.object(batches, "MAX_BATCHES", 2):
        _, cases = await submit_batch(grid, "running")
        finished = await grid.publish_case((await submit_batch(grid, "idle", 1))[1][0])
        with pytest.raises(errors.QueueFullError, match="2 running batches"):  # Its second table is still to come.
            await submit_batch(grid, "early")
        await grid.catalog.batches.cancel_batch(grid.id, "idle")
        await submit_batch(grid, "new")
        with pytest.raises(errors.QueueFullError, match="2 running batches"):
            await submit_batch(grid, "refused")
    assert [batch.batch_id for batch in await grid.catalog.batches.list_batches(grid.id)] == ["new", "running"]
    assert await grid.reload_case(finished) == finished
    await submit_study(grid)
    claim = await claim_case(grid, cases[0])
    await grid.catalog.store.delete_grid(grid.name)
    with pytest.raises(errors.GridDeletedError):
        await grid.catalog.studies.start_study(grid.id, claim, None)
    assert await list_study_keys(grid) == []


@pytest.mark.parametrize(
    ("entries", "claims", "expected"),
    [
        (["a/study-x.0", "a/study-x.1", "a/study-1"], {}, ["a/study-1"]),
        (["a/study-x.1", "a/study-x.0", "a/study-y.0"], {}, ["a/study-x.1", "a/study-x.0"]),
        (["a/study-x.0", "a/study-x.1", "a/study-y.0"], {"a/study-x.0": 2}, ["a/study-y.0"]),
        (["a/study-1", "a/study-2", "b/study-3"], {"a/study-1": 2}, ["b/study-3"]),
        (["a/study-1", "a/study-2"], {"a/study-1": 1, "a/study-2": 2}, ["a/study-1"]),
        (["deleted/study-1", "a/study-x.0"], {}, ["a/study-x.0"]),
        (["a/study-1"], {"a/study-1": 2}, []),
    ],
    ids=["single first", "oldest first", "batches share", "grids share", "own claim", "unknown grid", "all claimed"],
)
def test_order_of_claims(entries, claims, expected):
    items = [KeyValue(StudyName(*name.split("/")).entry_key, b"", index, 0, 1, 0) for index, name in enumerate(entries)]
    items += [KeyValue(StudyName(*name.split("/")).claim_key, b"", 9, 9, 1, lease) for name, lease in claims.items()]
    assert ["/".join(study) for study in select_candidates(items, 1, {"a", "b"})] == expected


@run_with_grid
async def test_summary_lists_the_archived_studies_that_follow_a_dropped_one(grid):
    batch, cases = await submit_batch(grid)
    _, *expected = [await grid.publish_case(case) for case in cases]
    await archive_studies(grid)
    # As after a restoration without that page: the status key remains, and the archive has no record.
    archive, dropped_key = grid.catalog.store.archive, keys.format_case_key(grid.name, cases[0].case_id)
    read_page = archive._read_page

    async def read_remaining_records(ref):
        dropped_keys = (dropped_key, keys.format_list_key(cases[0]))
        return {key: record for key, record in (await read_page(ref)).items() if key not in dropped_keys}

    with patch.object(archive, "_read_page", read_remaining_records):
        assert await grid.catalog.batches.list_studies(grid.id, batch) == expected


@run_with_grid
async def test_replay_of_a_replay_starts_cold_only_for_a_batch_study(grid):
    _, (batch_study,) = await submit_batch(grid, study_count=1)
    for case, expected in ((batch_study, True), (await submit_study(grid), False)):
        for _ in range(3):
            await grid.publish_case(case)
            case = await grid.catalog.accept_replay(
                grid.id, case.case_id, received_at=time.time(), deadline_seconds=600
            )
            assert must_start_cold(case) == expected


@run_with_grid
async def test_study_that_is_submitted_again_after_the_loss_of_its_record_counts_once(grid):
    batch, (case, *others) = await submit_batch(grid)
    await grid.publish_case(case)
    await archive_studies(grid)
    await grid.etcd.transact([], [Delete(keys.ARCHIVES + grid.name)])  # As when its loss is acknowledged.
    await grid.catalog.batches.accept_study(grid.id, batch, 0, case.label, await grid.put_text("another table"))
    assert await grid.catalog.batches.count_statuses(grid.id, batch) == Counter(queued=1 + len(others))
