"""A model version keeps its bundle, from which the cluster imports it again after an upgrade."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from tdopf.api.errors import ConflictError, InvalidRequestError, NotFoundError
from tdopf.cluster.catalog import keys, reimports
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import GridPolicy
from tdopf.cluster.runtime.status import NodeStatus
from tdopf.cluster.transport.versions import BUILD_ID
from tdopf.formats.grid.bundle import pack_grid_bundle
from tdopf.formats.grid.model_blobs import MODEL_FORMAT_VERSION
from tdopf.service import reimport
from testbed.cluster import wait_until
from testbed.grids import FEEDER_FIXTURES
from testbed.service import FEEDER_ROWS, open_http, publish_forecast, run_tdopf, write_grid
from tests.support.opendss import write_model

EARLIER_BUILD = "earlier"


def pack_bundle(directory):
    pack_grid_bundle(directory, directory / "bundle", process_count=1)
    return (directory / "bundle").read_bytes()


def read_manifest(cluster, grid):
    async def read(context):
        catalog = Catalog(context.etcd, context.blobs)
        return await catalog.read_model_manifest((await catalog.get_grid(grid)).model)

    return cluster.run(read)


def simulate_upgrade(cluster, grid, bundle, format_version=MODEL_FORMAT_VERSION):
    """Give the current model the appearance that an earlier build has read it from ``bundle``."""
    manifest = read_manifest(cluster, grid)

    async def register(context):
        refs = tuple(await context.blobs.put_many([bundle[:100], bundle[100:]] if bundle else []))
        earlier = replace(manifest, bundle=refs, build=EARLIER_BUILD, blob_format_version=format_version)
        if format_version < MODEL_FORMAT_VERSION:
            earlier = replace(earlier, model_digest="0" * len(manifest.model_digest))
        await Catalog(context.etcd, context.blobs).register_model(earlier)

    cluster.run(register)


def wait_for_problem(client, grid):
    return wait_until(lambda: next((text for text in client.get_health().problems if f"{grid} keeps" in text), None))


def test_bundle_of_each_version_is_served_only_to_the_admin(cluster, client, grid, tmp_path):
    first = pack_bundle(tmp_path / "grid")
    client.add_grid(write_grid(tmp_path / "grid", grid, FEEDER_ROWS[:1]))
    assert client.read_bundle(grid) == pack_bundle(tmp_path / "grid") != first
    run_tdopf("export", "bundle", grid, "--model", 1, "--output", tmp_path / "first.tar.zst", cluster=cluster)
    assert (tmp_path / "first.tar.zst").read_bytes() == first
    for token in (cluster.tokens.read, cluster.tokens.submit):
        with open_http(cluster, token) as http:
            assert http.get(f"/v1/grids/{grid}/bundle").status_code == 403
    simulate_upgrade(cluster, grid, b"")
    with pytest.raises(NotFoundError, match="kept no bundles"):
        client.read_bundle(grid)


def test_misread_model_is_replaced_by_a_new_version(cluster, client, grid, tmp_path):
    first = publish_forecast(client, grid, 0)
    directory = write_grid(tmp_path / "corrected", grid, [FEEDER_ROWS[0] | {"source_ratio": 1.01}, FEEDER_ROWS[1]])
    simulate_upgrade(cluster, grid, bundle := pack_bundle(directory))
    wait_until(lambda: client.get_grid(grid).model.number == 2)
    assert client.read_bundle(grid) == bundle
    assert publish_forecast(client, grid, 1).summary.model_digest != first.summary.model_digest
    assert client.add_grid(directory).grid.model.number == 2
    assert not [text for text in client.get_health().problems if f"{grid} keeps" in text]


def test_model_that_imports_as_before_keeps_its_version(cluster, client, grid, tmp_path):
    simulate_upgrade(cluster, grid, pack_bundle(tmp_path / "grid"))
    wait_until(lambda: read_manifest(cluster, grid).build == BUILD_ID)
    assert [model.number for model in client.list_model_versions(grid)] == [1]


def test_refused_model_stays_in_service_and_is_reported_until_it_is_added_again(cluster, client, grid, tmp_path):
    rows = [{"feeder": "radial", "bus": 2, "model": write_model(tmp_path, "New Isource.i bus1=a")}]
    simulate_upgrade(cluster, grid, pack_bundle(write_grid(tmp_path / "refused", grid, rows)))
    problem = wait_for_problem(client, grid)
    assert "feeder 'radial'" in problem and "isource.i" in problem and "tdopf grid add" in problem
    publish_forecast(client, grid, 0)
    client.add_grid(tmp_path / "grid")
    wait_until(lambda: problem not in client.get_health().problems)


def test_model_that_would_refuse_the_latest_forecast_is_reported(cluster, client, grid, tmp_path):
    publish_forecast(client, grid, 0, b"feeder,element,scale\nregulators,load.*,0.9\n")
    rows = [{"feeder": "radial", "bus": 2, "model": FEEDER_FIXTURES["radial"]}]
    simulate_upgrade(cluster, grid, pack_bundle(write_grid(tmp_path / "smaller", grid, rows)))
    problem = wait_for_problem(client, grid)
    assert "would refuse the forecast" in problem and "regulators" in problem
    assert client.get_grid(grid).model.number == 1


def test_refused_model_of_an_earlier_format_gets_no_cases_until_it_is_added_again(cluster, client, grid, tmp_path):
    first = publish_forecast(client, grid, 0)
    rows = [{"feeder": "radial", "bus": 2, "model": write_model(tmp_path, "New Isource.i bus1=a")}]
    simulate_upgrade(cluster, grid, pack_bundle(write_grid(tmp_path / "refused", grid, rows)), format_version=5)
    assert "forecasts are refused" in wait_for_problem(client, grid)
    with pytest.raises(ConflictError, match=r"isource\.i.*tdopf grid add"):
        publish_forecast(client, grid, 1)
    with pytest.raises(ConflictError, match="tdopf grid add"):
        client.submit_study(grid, b"element,scale\nbus.*,1\n")
    assert client.get_latest(grid).digest == first.summary.digest
    client.add_grid(tmp_path / "grid")
    publish_forecast(client, grid, 1)


def test_model_of_an_earlier_format_is_replaced_although_that_refuses_a_forecast(cluster, client, grid, tmp_path):
    rows = [{"feeder": "radial", "bus": 2, "model": FEEDER_FIXTURES["radial"]}]
    simulate_upgrade(cluster, grid, b"", format_version=5)
    publish_forecast(client, grid, 0, table := b"feeder,element,scale\nregulators,load.*,0.9\n")
    simulate_upgrade(cluster, grid, pack_bundle(write_grid(tmp_path / "smaller", grid, rows)), format_version=5)
    wait_until(lambda: read_manifest(cluster, grid).build == BUILD_ID)
    with pytest.raises(InvalidRequestError, match="regulators"):
        publish_forecast(client, grid, 1, table)
    publish_forecast(client, grid, 1)


def test_other_gateway_imports_a_bundle_that_the_claimant_refuses(cluster, client, grid, tmp_path):
    manifest, bundle = read_manifest(cluster, grid), pack_bundle(tmp_path / "grid")

    async def register_refused_model(context):
        catalog, refs = Catalog(context.etcd, context.blobs), tuple(await context.blobs.put_many([bundle]))
        earlier = replace(manifest, bundle=refs, build=EARLIER_BUILD)
        record = replace(await catalog.get_grid(grid), model=await catalog.store_manifest(earlier))
        await reimports.report_problem(context.etcd, record, 0, "reading CGMES needs pypowsybl", is_refused=True)
        await catalog.register_model(earlier)
        assert await reimports.read_reimports(context.etcd, [await catalog.get_grid(grid)])

    cluster.run(register_refused_model)
    wait_until(lambda: read_manifest(cluster, grid).build == BUILD_ID)


def test_refusal_outlasts_the_lease_of_its_gateway(cluster, client, grid):
    simulate_upgrade(cluster, grid, b"", format_version=5)

    async def report_refusal(context):
        record = await Catalog(context.etcd, context.blobs).get_grid(grid)
        async with context.etcd.open_lease(15) as lease:
            await reimports.report_problem(context.etcd, record, lease, "isource.i is unknown", is_refused=True)
        assert not await reimports.read_claims(context.etcd, [record])

    cluster.run(report_refusal)
    with pytest.raises(ConflictError, match=r"isource\.i"):
        publish_forecast(client, grid, 0)
    client.delete_grid(grid)
    items = cluster.run(lambda context: context.etcd.get_prefix(keys.REIMPORT_REFUSALS + grid)).items
    assert not items


def test_refused_import_is_repeated_at_doubling_intervals(monkeypatch):
    replies = [SimpleNamespace(error="the engine exceeded the timeout", status_code=422)] * 8 + [None]
    etcd = MagicMock(transact=AsyncMock(), put=AsyncMock(), hold_lease=lambda *arguments: asyncio.Event().wait())
    grid = SimpleNamespace(name="main", model=SimpleNamespace(manifest=SimpleNamespace(digest="0")))
    monkeypatch.setattr(reimport, "_attempt_reimport", AsyncMock(side_effect=replies))
    monkeypatch.setattr(reimport, "asyncio", SimpleNamespace(sleep=(sleep := AsyncMock())))
    asyncio.run(reimport._run_under_claim(SimpleNamespace(context=SimpleNamespace(etcd=etcd)), grid, None, None))
    assert [call.args[0] for call in sleep.await_args_list] == [60, 120, 240, 480, 960, 1920, 3600, 3600]


def test_reimport_does_not_replace_a_model_that_was_added_meanwhile(cluster, client, grid, tmp_path):
    earlier = cluster.run(lambda context: Catalog(context.etcd, context.blobs).get_grid(grid))
    added = client.add_grid(write_grid(tmp_path / "grid", grid, FEEDER_ROWS[:1])).grid.model
    arguments = (earlier.id, earlier.model.manifest, earlier.model)
    cluster.run(lambda context: Catalog(context.etcd, context.blobs).replace_model(*arguments))
    assert client.get_grid(grid).model == added


@pytest.mark.parametrize(
    ("builds", "expected"),
    [([BUILD_ID, None], True), ([BUILD_ID, EARLIER_BUILD], False), ([EARLIER_BUILD], False), ([None], False)],
)
def test_reimport_waits_until_every_running_node_has_the_gateways_build(builds, expected):
    async def get_node_statuses(nodes):
        return {index: build and NodeStatus(build=build) for index, build in enumerate(builds)}

    context = SimpleNamespace(
        config=SimpleNamespace(get_nodes=lambda role: []),
        directory=SimpleNamespace(have_hosts_reached=lambda version: True, are_hosts_upgraded=lambda: True),
        get_node_statuses=get_node_statuses,
    )
    assert asyncio.run(reimport.is_build_uniform(context)) == expected


@pytest.mark.parametrize(
    ("is_pending", "age_seconds", "expected"),
    [(False, None, True), (False, 10, True), (True, 10, False), (False, 280, False), (False, 1000, True)],
)
def test_model_is_switched_only_while_no_forecast_is_pending_or_due(is_pending, age_seconds, expected):
    case = SimpleNamespace(received_at=-(age_seconds or 0))
    latest = age_seconds and SimpleNamespace(case=case)
    grid = SimpleNamespace(pending=(case,) * is_pending, latest=latest, last_failure=None, policy=GridPolicy())
    assert reimport.can_switch_model(grid, now=0) == expected
