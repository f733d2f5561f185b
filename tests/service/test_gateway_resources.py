"""A gateway's helper processes, its cache of imports, and the memory of its downloads."""

import errno
import shutil
from concurrent.futures import ThreadPoolExecutor

import psutil

from tdopf.client import Client
from tdopf.service import import_process
from tdopf.service.errors import describe_error
from testbed.cluster import wait_until
from testbed.service import (
    FEEDER_ROWS,
    encode_forecast,
    open_http,
    publish_forecast,
    reconfigure_gateway,
    write_grid,
)


def test_import_whose_process_is_killed_completes_on_another_gateway(cluster, tmp_path):
    def find_import_process():
        children = psutil.Process(cluster.get_pid("gateway-0")).children()
        return next((child for child in children if import_process.__name__ in child.cmdline()), None)

    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client, ThreadPoolExecutor(1) as executor:
        upload = executor.submit(client.add_grid, write_grid(tmp_path, "killed"))
        wait_until(find_import_process).kill()
        assert upload.result().grid.name == "killed"


def test_lost_connection_to_a_helper_process_is_not_bad_input():
    assert describe_error(BrokenPipeError()).status_code == 503


def test_repeated_upload_repeats_its_warnings(client, tmp_path):
    directory = write_grid(tmp_path, "warned", [row | {"remark": "ignored"} for row in FEEDER_ROWS])
    first = client.add_grid(directory)
    client.delete_grid("warned")
    assert first.warnings and client.add_grid(directory).warnings == first.warnings


def test_every_download_counts_against_the_limit(cluster, client, grid):
    publish_forecast(client, grid, 0, encode_forecast() + b"\n" * 1000)
    with (
        reconfigure_gateway(cluster, settings={"gateway": {"max_download_bytes": 100}}),
        open_http(cluster, gateway_index=1) as http,
    ):
        for path in ("forecasts/latest/table", "forecasts/latest/violations.parquet", "results/latest/matpower"):
            assert http.get(f"/v1/grids/{grid}/{path}").status_code == 429


def test_upload_repeats_the_import_warnings_of_its_unchanged_feeders(client, tmp_path):
    model_directory = shutil.copytree(FEEDER_ROWS[0]["model"].parent, tmp_path / "models")
    (model_directory / "warned.dss").write_text("Redirect radial.dss\nOpen Load.a 1\n")
    directory = write_grid(tmp_path / "grid", "reused", [FEEDER_ROWS[0] | {"model": model_directory / "warned.dss"}])
    first = client.add_grid(directory)
    with (directory / "grid.toml").open("a") as settings_file:
        settings_file.write("# A comment.\n")
    second = client.add_grid(directory)
    assert any(warning.startswith("feeder radial: ") for warning in first.warnings)
    assert (second.imported_feeder_count, second.warnings) == (0, first.warnings)


def test_import_whose_process_is_paused_completes_on_another_gateway(cluster, tmp_path):
    def find_import_process():
        children = psutil.Process(cluster.get_pid("gateway-0")).children()
        return next((child for child in children if import_process.__name__ in child.cmdline()), None)

    with Client(cluster.urls, cluster.tokens.admin) as client, ThreadPoolExecutor(1) as executor:
        upload = executor.submit(client.add_grid, write_grid(tmp_path, "paused"))
        (process := wait_until(find_import_process)).suspend()
        try:
            assert upload.result(timeout=120).grid.name == "paused"
        finally:
            if process.is_running():
                process.kill()


def test_failed_disk_gives_a_status_on_which_clients_fail_over():
    assert describe_error(OSError(errno.EIO, "Input/output error")).status_code == 503


def test_gateway_restarts_if_its_parser_launcher_is_paused(cluster):
    gateway = psutil.Process(cluster.get_pid("gateway-0"))
    next(child for child in gateway.children() if "parser" in child.name()).suspend()
    wait_until(lambda: not gateway.is_running())
    cluster.wait_until_ready("gateway-0")
