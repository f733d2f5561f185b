"""Every operation works while any one of two storage groups is unavailable. The grid is older than the second group."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import pytest
from msgspec.structs import replace

from tdopf.api.errors import UnavailableError
from tdopf.cluster.catalog import case_sweep, keys
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.marks import compute_mark
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config.schema import Role
from tdopf.cluster.coordinator.mirror_repair import list_needed_blobs
from tdopf.cluster.storage.lookup import BlobLookup
from tdopf.cluster.supervisor.operations import add_storage_group
from testbed.cluster import wait_until
from testbed.service import encode_forecast, publish_forecast, run_tdopf, wait_for_result, write_grid
from tests.support.stored_directory import GRID_NAME, read_contents


def publish_next(client):
    index = len(client.list_cases(GRID_NAME))
    return publish_forecast(client, GRID_NAME, index, encode_forecast(0.8 + index / 1000))


def archive_cases(cluster):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(case_sweep, "RECENT_CASE_COUNT", 1)
        report = cluster.run(lambda context: collect_garbage(context, 0))
    assert (report.error, report.lost_blob_counts) == (None, {})


async def is_mirrored(context):
    catalog = Catalog(context.etcd, context.blobs)
    refs = await list_needed_blobs(catalog, context.etcd, await catalog.get_grid(GRID_NAME))
    lookup = BlobLookup.query_nodes(context.config, context.rpc, refs)
    await lookup.wait_until_complete()
    return all(context.config.find_majority_groups(lookup.holders[ref]) == {0, 1} for ref in refs)


@pytest.fixture(scope="module")
def groups(cluster, client, tmp_path_factory):
    """The names of each group's nodes. Because of its ramp limits, each case of the grid reads the previous result."""
    directory = write_grid(tmp_path_factory.mktemp("grid"), GRID_NAME, generator_ramps="ramps.csv")
    (directory / "ramps.csv").write_text("element,ramp_mw\ngen.*,1000\n")
    client.add_grid(directory)
    for _ in range(3):
        publish_next(client)
    archive_cases(cluster)
    cluster.run(add_storage_group)
    return [[node.name for node in nodes] for nodes in cluster.config.storage_groups.values()]


@contextmanager
def disable_nodes(cluster, names, fault="stop_node"):
    for name in names:
        getattr(cluster, fault)(name)
    try:
        yield
    finally:
        for name in names:
            cluster.start_node(name, wait=False)
            cluster.resume_node(name)
        cluster.wait_until_ready()


def clear_caches(cluster):
    names = [name for role in (Role.GATEWAY, Role.COORDINATOR, Role.WORKER) for name in cluster.get_node_names(role)]
    for operation in (cluster.stop_node, partial(cluster.start_node, wait=False)):
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(operation, names))
    cluster.wait_until_ready(*names)


@contextmanager
def read_continuously(client):
    is_stopped = threading.Event()

    def read_results():
        case_ids = []
        while not is_stopped.wait(0.01):
            result = client.get_result(GRID_NAME)
            assert result.read_file("ders.parquet")
            case_ids.append(result.case.case_id)
        assert case_ids and case_ids == sorted(case_ids)

    with ThreadPoolExecutor(3) as executor:
        readers = [executor.submit(read_results) for _ in range(3)]
        try:
            yield
        finally:
            is_stopped.set()
    for reader in readers:
        reader.result()


@pytest.mark.parametrize("number", [0, 1])
def test_restarted_processes_publish_without_any_node_of_a_group(cluster, client, groups, number):
    wait_until(lambda: cluster.run(is_mirrored))
    with disable_nodes(cluster, groups[number]):
        clear_caches(cluster)
        assert publish_next(client).read_file("initial_state.parquet")
        wait_for_result(client, client.submit_study(GRID_NAME, encode_forecast(0.7)))


def test_every_operation_works_while_the_first_group_has_no_majority(cluster, client, groups, tmp_path):
    expected = read_contents(client)["file_digests"]
    with read_continuously(client), disable_nodes(cluster, groups[0][:2]):
        publish_next(client)
        wait_for_result(client, client.replay_case(GRID_NAME, client.list_cases(GRID_NAME)[-1].case_id))
        batch = client.wait_for_batch(client.submit_batch(GRID_NAME, [encode_forecast(0.75)], stores_nodes=True))
        assert [study.status for study in client.get_batch_summary(GRID_NAME, batch.batch_id)] == ["published"]
        client.add_grid(write_grid(tmp_path / "grid", "added"))
        publish_forecast(client, "added", 0)
        client.delete_grid("added")
        archive_cases(cluster)
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        assert expected.items() <= read_contents(client)["file_digests"].items()
        wait_until(lambda: "storage group 0 (storage-0, storage-1, storage-2)" in str(client.get_health().problems))


def test_publication_continues_while_each_group_in_turn_has_a_paused_majority(cluster, client, groups):
    with read_continuously(client):
        for names in groups:
            with disable_nodes(cluster, names[1:], "pause_node"):
                assert publish_next(client).read_file("nodes.parquet")


def test_publication_continues_while_the_first_group_is_full(cluster, client, http, groups):
    def restart_group(settings):
        with disable_nodes(cluster, groups[0]):
            config = cluster.config
            cluster.directory.write_config(replace(config, settings=settings, revision=config.revision + 1))

    original = cluster.config.settings
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tdopf.cluster.supervisor.status._MAX_COPY_WAIT_SECONDS", 0.0)
        restart_group(original | {"storage": {"min_free_bytes": shutil.disk_usage(cluster.path).total}})
    try:
        assert publish_next(client).read_file("nodes.parquet")
        assert http.get("/readyz").status_code == 200
    finally:
        restart_group(original)


def test_etcd_losing_a_publication_is_detected_by_the_group_that_missed_it(cluster, client, groups):
    async def is_mark_stored(context):
        catalog = Catalog(context.etcd, context.blobs)
        return compute_mark(await catalog.get_grid(GRID_NAME)) == (await catalog.store.get_marks())[GRID_NAME]

    key = keys.GRIDS + GRID_NAME
    with disable_nodes(cluster, groups[0][:2]):
        outdated = cluster.run(lambda context: context.etcd.get(key))
        publish_next(client)
        wait_until(lambda: cluster.run(is_mark_stored))
    current = cluster.run(lambda context: context.etcd.get(key))
    with disable_nodes(cluster, [groups[0][2], *groups[1]]):
        cluster.run(lambda context: context.etcd.put(key, outdated.value))
        try:
            clear_caches(cluster)
            with pytest.raises(UnavailableError, match="etcd has lost data"):
                client.get_latest(GRID_NAME)
        finally:
            cluster.run(lambda context: context.etcd.put(key, current.value))


def test_health_reports_missing_mirrors_until_the_grid_survives_the_other_groups_loss(cluster, client, groups):
    def is_reported():
        return any("mirror" in problem and GRID_NAME in problem for problem in client.get_health().problems)

    wait_until(lambda: cluster.run(is_mirrored) and not is_reported())
    for number in (0, 1):
        with disable_nodes(cluster, groups[number]):
            publish_next(client)
            wait_until(is_reported)
        wait_until(lambda: not is_reported())
        assert cluster.run(is_mirrored)
