"""A lost manifest or archive blob names a blob that another record names too."""

import pytest
from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import decode_root
from tdopf.cluster.catalog.manifests import Extent, ResultManifest, StoredFile
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.storage.messages import BlobNotFoundError
from tdopf.results import lifecycle
from tests.cluster.catalog.test_catalog import publish_history, use_small_archive_pages
from tests.cluster.collection.test_collector import list_copies, lose_blob, wait_for_copies
from tests.support.known_failures import mark_known_failure
from tests.support.simulated_cluster import replace_numerics, simulate, start_warm_cluster


async def lose_archive_index(cluster, grid):
    with use_small_archive_pages():
        await collect_garbage(grid.context, 0.0)
    await lose_blob(cluster, grid.context, decode_root(await grid.etcd.get(keys.ARCHIVES + grid.name)).index)


async def publish_study(grid, node_blobs, **fields):
    study = await grid.submit_case(0, accept=grid.catalog.accept_study)
    nodes = StoredFile(node_blobs, tuple(Extent(index, 0, ref.size) for index, ref in enumerate(node_blobs)))
    result = await grid.blobs.put(
        json.encode(ResultManifest({"case": study.case_id}, {"nodes.parquet": nodes}, (), {}, {}))
    )
    case = replace((await grid.prepare_publication(study)).keywords["case"], result=result, **fields)
    return await grid.catalog.studies.end_study(grid.id, study.case_id, lambda _: case)


@pytest.mark.anyio
async def test_blob_of_a_lost_model_manifest_outlives_another_grid_that_names_it(cluster, grid):
    model = (await grid.catalog.get_grid(grid.name)).model
    manifest = await grid.catalog.read_model_manifest(model)
    await grid.catalog.register_model(replace(manifest, grid="other"))
    await wait_for_copies(cluster, manifest.header)
    await lose_blob(cluster, grid.context, model.manifest)
    await collect_garbage(grid.context, 0.0)
    await grid.catalog.store.delete_grid("other")
    await collect_garbage(grid.context, 0.0)
    assert list_copies(cluster, manifest.header)


@pytest.mark.anyio
async def test_forecast_under_a_lost_archive_index_outlives_an_expired_study_of_it(cluster, grid):
    oldest, *_ = await publish_history(grid, range(4))
    study = await publish_study(grid, (), result_expired=True, nodes_expired=True)
    assert study.forecast == oldest.forecast
    await lose_archive_index(cluster, grid)
    await collect_garbage(grid.context, 0.0)
    assert list_copies(cluster, oldest.forecast)


@pytest.mark.anyio
@pytest.mark.parametrize(
    "kind", ["footer", pytest.param("stripe", marks=mark_known_failure("equal results of 09ab128 share their stripes"))]
)
async def test_blob_of_a_lost_result_manifest_outlives_an_expired_result_that_names_it(cluster, grid, kind):
    refs = {name: await grid.put_text(name) for name in ("stripe", "footer")}
    await publish_study(grid, tuple(refs.values()), nodes_expired=True)
    study = await publish_study(grid, tuple(refs.values()))
    await wait_for_copies(cluster, refs[kind])
    await lose_blob(cluster, grid.context, study.result)
    await collect_garbage(grid.context, 0.0)
    assert list_copies(cluster, refs[kind])


@simulate
async def test_equal_results_share_no_stripe(monkeypatch):
    replace_numerics(monkeypatch)
    cluster, leader, _ = await start_warm_cluster()
    finalize = lifecycle.LoadedFeeder.finalize_case
    monkeypatch.setattr(lifecycle.LoadedFeeder, "finalize_case", lambda *arguments: (finalize(*arguments)[0], b"part"))
    stripes = []

    async def put_stripe(data, _):
        stripes[-1].add(data)
        return cluster.blobs.add_blob(data)

    monkeypatch.setattr(cluster.blobs, "put_stripe", put_stripe)
    for _ in range(2):
        stripes.append(set())
        await leader.solve_case()
    assert all(stripes) and stripes[0].isdisjoint(stripes[1])


@pytest.mark.anyio
@mark_known_failure("a lost archive blob may hold an earlier study with that ID", BlobNotFoundError)
async def test_study_is_accepted_although_the_archive_index_is_lost(cluster, grid):
    await publish_history(grid, range(4))
    await lose_archive_index(cluster, grid)
    assert (await grid.submit_case(9, accept=grid.catalog.accept_study)).status == "queued"
