"""No record is committed with a reference to a blob that a collection has deleted since it was written."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog import transitions
from tdopf.cluster.catalog.manifests import ModelManifest
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.etcd.messages import Put
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.cluster.storage.sweep import DigestSet
from tests.cluster.catalog.test_catalog import START_TIME
from tests.cluster.collection.test_collector import list_copies, lose_blob, wait_for_copies

pytestmark = pytest.mark.anyio


async def delete_when_unused(cluster, ref, context):
    """Sweep twice, because a renewal may be in flight during the first."""
    for _ in range(2):
        await asyncio.sleep(0.5)
        await (await context.blobs.begin_sweep(0.0)).delete_unreferenced(DigestSet())
    assert not list_copies(cluster, ref)


@pytest.fixture
def short_grace(monkeypatch):
    monkeypatch.setattr(BlobClient, "get_grace_seconds", lambda _: 0.01, raising=False)


@pytest.mark.usefixtures("short_grace")
@pytest.mark.parametrize("is_study", [False, True])
async def test_result_whose_node_voltages_were_collected_is_not_published(cluster, grid, is_study):
    case = await grid.submit_case(0, accept=grid.catalog.accept_study if is_study else None)
    transition = await grid.prepare_publication(case)
    published = transition.keywords["case"]
    (nodes,) = (await grid.catalog.read_result_manifest(published)).files["nodes.parquet"].blobs
    await lose_blob(cluster, grid.context, nodes)
    end_study = partial(grid.catalog.studies.end_study, grid.id, case.case_id, lambda _: published)
    with pytest.raises(StorageUnavailableError, match="grace period"):
        await (end_study() if is_study else grid.apply_transition(transition))
    assert await grid.catalog.read_result_file(await grid.publish_case(case), "nodes.parquet") == b"desno"


@pytest.mark.usefixtures("short_grace")
@pytest.mark.parametrize("owner", ["failed forecast", "failed study", "screening"])
async def test_report_that_was_collected_is_not_committed(cluster, grid, owner):
    case = await grid.submit_case(0, accept=grid.catalog.accept_study if owner == "failed study" else None)
    await lose_blob(cluster, grid.context, ref := await grid.put_text("report"))
    failed = transitions.mark_failed(case, "infeasible", time.time(), ref, 1)
    if owner == "screening":
        await grid.publish_case(case)
        commit = grid.apply_transition(transitions.attach_contingencies, case_id=case.case_id, report=ref)
    elif owner == "failed study":
        commit = grid.catalog.studies.end_study(grid.id, case.case_id, lambda _: failed)
    else:
        commit = grid.apply_transition(transitions.write_cases, cases=[failed])
    with pytest.raises(StorageUnavailableError, match="grace period"):
        await commit


@pytest.mark.parametrize("method", ["accept_forecast", "accept_study"])
async def test_table_that_was_collected_is_not_accepted(cluster, grid, method):
    table, model = await grid.put_text("table"), (await grid.catalog.get_grid(grid.name)).model
    await lose_blob(cluster, grid.context, table)
    with pytest.raises(StorageUnavailableError, match="grace period"):
        await getattr(grid.catalog, method)(
            grid.id, START_TIME, table, model=model, received_at=0, deadline_seconds=1e11
        )


async def test_replaced_manifest_gets_a_grace_period_for_the_submissions_in_flight(cluster, grid):
    model = (await grid.catalog.get_grid(grid.name)).model
    manifest = await grid.catalog.read_model_manifest(model)
    await wait_for_copies(cluster, model.manifest)
    sweep = await grid.blobs.begin_sweep(0.0)
    assert (await grid.catalog.register_model(replace(manifest, bus_count=2))).model.number == model.number
    await sweep.delete_unreferenced(DigestSet())
    assert await grid.blobs.get(model.manifest)


@pytest.mark.usefixtures("short_grace")
async def test_held_blob_is_renewed(cluster, context):
    async with cluster.connect() as importer, importer.blobs.hold_blobs():
        ref = await importer.blobs.put(b"a feeder of a long import")
        await wait_for_copies(cluster, ref)
        sweep = await context.blobs.begin_sweep(0.0)
        await asyncio.sleep(0.01)
    await sweep.delete_unreferenced(DigestSet())
    assert len(list_copies(cluster, ref)) >= 2


@pytest.mark.usefixtures("short_grace")
async def test_blob_that_is_deleted_while_its_holder_is_paused_is_an_error(cluster, context):
    with pytest.raises(BlobNotFoundError), ThreadPoolExecutor() as executor:
        async with context.blobs.hold_blobs():
            ref = await context.blobs.put(b"a feeder of a paused import")
            await wait_for_copies(cluster, ref)
            executor.submit(cluster.run, partial(delete_when_unused, cluster, ref)).result()  # Blocks the event loop.


@pytest.mark.parametrize("operation", ["accept_forecast", "accept_study", "publish", "end_study", "register_model"])
async def test_collection_between_the_renewal_and_the_commit_leaves_no_dangling_reference(
    cluster, grid, monkeypatch, operation
):
    """The first transaction that writes is delayed, as by a pause of its process for a whole grace period."""
    ref, record = await grid.put_text("new blob"), await grid.catalog.get_grid(grid.name)
    if operation.startswith("accept"):
        timing = {"received_at": time.time(), "deadline_seconds": 1e9}
        commit = partial(getattr(grid.catalog, operation), grid.id, START_TIME, ref, model=record.model, **timing)
    elif operation == "register_model":
        commit = partial(grid.catalog.register_model, ModelManifest(grid.name, "next", ref, ref, 1, ()))
    else:
        case = await grid.submit_case(0, accept=grid.catalog.accept_study if operation == "end_study" else None)
        transition = await grid.prepare_publication(case)
        ref = (published := transition.keywords["case"]).result
        end_study = partial(grid.catalog.studies.end_study, grid.id, case.case_id, lambda _: published)
        commit = end_study if operation == "end_study" else partial(grid.apply_transition, transition)
    await wait_for_copies(cluster, ref)
    transact = grid.etcd.transact

    async def transact_after_collection(conditions, operations, *arguments, **options):
        if any(isinstance(each, Put) for each in operations) and list_copies(cluster, ref):
            await asyncio.sleep(0.5)
            await collect_garbage(grid.context, 0.0)
            assert not list_copies(cluster, ref)
        return await transact(conditions, operations, *arguments, **options)

    if not operation.startswith("accept"):  # A suspended gateway's clock does not show the pause.
        monkeypatch.setattr(BlobClient, "get_grace_seconds", lambda _: 0.01)
    monkeypatch.setattr(grid.etcd, "transact", transact_after_collection)
    with pytest.raises(StorageUnavailableError, match="grace period"):
        await commit()
