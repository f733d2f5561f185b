"""Compatibility with the data directories of other format versions."""

import json
import tarfile

import msgspec
import pytest

from tdopf.api.errors import ConflictError
from tdopf.api.types import Case, GridPolicy
from tdopf.client import Client
from tdopf.cluster.config.directory import DIRECTORY_FORMAT_VERSION
from tdopf.cluster.etcd.versions import EtcdVersion
from tdopf.formats.grid.model_blobs import FIRST_BUNDLE_VERSION
from testbed.cluster import start_cluster, wait_until
from testbed.service import format_interval, publish_forecast, run_tdopf, wait_for_result, write_grid
from tests.support.stored_directory import ARCHIVE_DIRECTORY, GRID_NAME, read_contents, start_archived_cluster


def add_default_fields(stored, struct_type):
    """Return the JSON object ``stored`` with the default of each field that ``struct_type`` has gained since."""
    return json.loads(msgspec.json.encode(msgspec.convert(stored, struct_type))) | stored


def count_warnings(client, text):
    return sum(text in warning for warning in client.get_health().warnings)


@pytest.mark.parametrize("archive_path", sorted(ARCHIVE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def test_stored_directory_serves_its_results_and_solves_new_cases(archive_path, tmp_path):
    with (
        start_archived_cluster(archive_path, tmp_path) as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        expected = {"batches": {}} | json.loads((tmp_path / "expected.json").read_text())
        assert [case["status"] for case in expected["cases"][:4]] == ["published", "failed", "published", "published"]
        expected["cases"] = [add_default_fields(case, Case) for case in expected["cases"]]
        expected["policy"] = add_default_fields(expected["policy"], GridPolicy)
        contents = read_contents(client)
        if archive_path.name not in {f"version-{version}.tar.xz" for version in range(1, 5)}:
            del contents["models"][len(expected["models"]) :]  # The import of its bundle may already have added one.
        assert contents == expected

        first_case, latest_case = (client.get_case(GRID_NAME, format_interval(index)) for index in (0, 2))
        table = client.read_forecast(GRID_NAME, first_case.case_id)
        is_outdated = archive_path.name < f"version-{FIRST_BUNDLE_VERSION}.tar.xz"
        if is_outdated:
            wait_until(cluster.directory.are_hosts_upgraded)
            with pytest.raises(ConflictError, match="tdopf grid add"):
                publish_forecast(client, GRID_NAME, 3, table)
            with pytest.raises(ConflictError, match="tdopf grid add"):
                client.submit_study(GRID_NAME, table)
            result = wait_for_result(client, client.replay_case(GRID_NAME, first_case.case_id))
        else:
            result = publish_forecast(client, GRID_NAME, 3, table)
            assert client.get_latest(GRID_NAME).digest == result.summary.digest
        assert result.summary.objective == pytest.approx(first_case.objective, rel=1e-6)

        replay = wait_for_result(client, client.replay_case(GRID_NAME, latest_case.case_id))
        assert replay.summary.objective == pytest.approx(latest_case.objective, rel=1e-6)
        stored = client.get_result(GRID_NAME, latest_case.case_id)
        assert stored.list_branch_flows().loss_mw == pytest.approx(replay.list_branch_flows().loss_mw, rel=1e-3)
        assert stored.read_table("prices").congestion_per_mwh.notna().all()
        assert replay.compare_with(stored).objective_change == replay.summary.objective - stored.summary.objective

        assert f"format_version = {DIRECTORY_FORMAT_VERSION}" in cluster.directory.config_path.read_text()
        assert count_warnings(client, f"grid {GRID_NAME} was imported") == is_outdated
        (etcd_version,) = {node.details["version"] for node in client.get_health().nodes if node.role == "etcd"}
        assert count_warnings(client, f"etcd {etcd_version} ") != EtcdVersion.parse(etcd_version).is_supported
        client.add_grid(write_grid(tmp_path / "grid", GRID_NAME))
        wait_until(lambda: not count_warnings(client, f"grid {GRID_NAME} was imported"))
        publish_forecast(client, GRID_NAME, 4, client.read_forecast(GRID_NAME, first_case.case_id))
        wait_until(lambda: not count_warnings(client, "grid "))
        replay = wait_for_result(client, client.replay_case(GRID_NAME, latest_case.case_id))
        assert replay.summary.objective == pytest.approx(latest_case.objective, rel=1e-6)


def test_backup_of_version_2_restores_into_a_cluster_with_storage_groups(tmp_path):
    with tarfile.open(ARCHIVE_DIRECTORY.parent / "backups" / "version-2.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    with start_cluster(tmp_path) as cluster, Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
        run_tdopf("cluster", "add-storage-group", "--data-dir", cluster.path)
        run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        assert [case["status"] for case in read_contents(client)["cases"]] == ["published"] * 2
        case = client.get_case(GRID_NAME, format_interval(1))
        result = wait_for_result(client, client.replay_case(GRID_NAME, case.case_id))
        assert result.summary.objective == pytest.approx(case.objective, rel=1e-4)
        client.add_grid(write_grid(tmp_path / "grid", GRID_NAME))
        publish_forecast(client, GRID_NAME, 2, client.read_forecast(GRID_NAME, case.case_id))


@pytest.mark.parametrize("command", ["cluster up", "cluster status", "node"])
def test_newer_directory_is_refused(command, tmp_path):
    newer_version = DIRECTORY_FORMAT_VERSION + 1
    config_text = f"format_version = {newer_version}\nunknown_field = true\n"
    (tmp_path / "cluster.toml").write_text(config_text)
    (tmp_path / "host-name").write_text("local\n")
    output = run_tdopf(*command.split(), "--data-dir", tmp_path, expected_status=2)
    assert f"format_version is {newer_version}; expected {DIRECTORY_FORMAT_VERSION}" in output
    assert (tmp_path / "cluster.toml").read_text() == config_text
    assert not (tmp_path / "nodes").exists()
