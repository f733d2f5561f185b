"""Each command is killed after each of its steps, and repeated. The cluster is safe in between."""

import json
import shutil
from contextlib import suppress
from datetime import timedelta
from functools import partial

import httpx

from tdopf.client import Client
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.snapshot import list_blobs
from tdopf.cluster.config.schema import Role
from tdopf.cluster.supervisor.daemon import get_supervisor_pid
from tdopf.cluster.supervisor.ports import choose_loopback_hostname
from tdopf.cluster.supervisor.status import get_process_states
from testbed.cluster import INFRASTRUCTURE_ROLES, RunningCluster, start_cluster, wait_until
from testbed.deployment import create_loopback_host, start_deployment
from testbed.service import run_tdopf, write_grid
from tests.cluster.backup.test_backup_outages import rebuild_hosts
from tests.cluster.catalog.test_catalog import GridDriver, list_all_cases
from tests.cluster.etcd.test_etcd_availability import get_value, put_value
from tests.cluster.supervisor.test_certificates import shorten_validity
from tests.service.test_tokens_after_loss import read_status
from tests.support.killed_commands import kill_after_each_step

GATEWAY_ROLES = (*INFRASTRUCTURE_ROLES, Role.GATEWAY)


def publish_result(cluster, grid_directory):
    async def publish_case(context):
        grid = GridDriver(context)
        grid.name, grid.id = "main", (await grid.catalog.get_grid("main")).id
        await grid.elect_leader()
        return await grid.publish_case(await grid.submit_case(0))

    with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
        client.add_grid(write_grid(grid_directory, "main"))
    return cluster.run(publish_case)


async def read_grid(context, name):
    """Return the grid's cases and its ``latest``, or None if it does not exist."""
    grid = GridDriver(context)
    grid.name = name
    if name in await grid.catalog.store.read_grids_by_name():
        return await list_all_cases(grid, studies=False), await grid.get_latest()
    return None


def test_takeover_serves_nothing_fresh_and_reports_the_same_loss(tmp_path):
    def check_safety(step):
        if survivor.directory.has_pending_takeover() and len(survivor.config.hosts) == 1:
            assert "take-over" in run_tdopf("cluster", "resume", "--data-dir", survivor.path, expected_status=1)
        survivor.directory.create_tls_context(server_side=True)
        if get_supervisor_pid(survivor.directory):
            problem = wait_until(lambda: survivor.run(get_process_states).get(gateway.name)).problem
            if survivor.directory.has_pending_takeover():
                assert "take-over" in problem
            else:
                assert survivor.run(partial(read_grid, name=case.grid))[1].stale_reason

    with start_deployment(tmp_path, "abc", 0, GATEWAY_ROLES) as cluster:
        gateway = cluster.config.get_nodes(Role.GATEWAY)[0]
        survivor, (absent, other) = cluster.get_host("copy"), sorted(set("abc") - {gateway.host})
        cluster.get_host(absent).kill_all()
        case = publish_result(cluster, tmp_path / "grid")
        for name in (gateway.host, other):
            cluster.get_host(name).kill_all()
        shutil.copytree(cluster.get_host(gateway.host).path, survivor.path, copy_function=shutil.copy)
        options = ("--address", choose_loopback_hostname(), "--json", "--data-dir", survivor.path)
        steps, output = kill_after_each_step("take-over", "--accept-data-loss", *options, check_safety=check_safety)

        assert {"write_durably host.pem 1", "tdopf/v1/grids 1", "tdopf/v1/tokens 1"} <= set(steps)
        report = json.loads(output[output.index("{") :])["takeover"]
        assert report == {
            "last_write_time": case.finished_at,
            "latest_case_ids": {case.grid: case.case_id},
            "losses": [],
        }
        assert survivor.run(partial(read_grid, name=case.grid))[1].stale_reason
        assert read_status(survivor, cluster.tokens.admin) == 401


def test_renewal_of_the_authority_leaves_no_member_stopped_or_outdated(tmp_path, monkeypatch):
    shorten_validity(monkeypatch, timedelta(days=1))
    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        monkeypatch.undo()
        pids = set(map(cluster.get_pid, cluster.get_node_names(Role.ETCD)))
        steps, _ = kill_after_each_step(
            "renew-certificates",
            "--data-dir",
            cluster.path,
            check_safety=lambda _: wait_until(lambda: cluster.get_status().ready),
        )
        assert {"write_durably ca.pem 1", "supervisor.restart_node 3"} <= set(steps)
        assert pids.isdisjoint(map(cluster.get_pid, cluster.get_node_names(Role.ETCD)))


def test_backup_and_restoration_are_complete_or_invisible(tmp_path):
    def check_backup(step):
        async def read_blob(ref):
            return backup.read_blob(ref)

        for number in backup.list_snapshot_numbers():
            grids = backup.read_snapshot(number)[1].grids
            assert all(map(backup.read_blob, source.run(lambda _, grids=grids: list_blobs(grids, read_blob))))

    def check_restoration(step):
        async def end_lease(context):  # Instead of waiting for its expiry.
            if item := await context.etcd.get("tdopf/v1/restoration"):
                await context.etcd.revoke_lease(item.lease)

        if restored := target.run(partial(read_grid, name=case.grid)):
            assert restored[0] == cases and restored[1].stale_reason
        target.run(end_lease)

    backup = BackupDirectory(tmp_path / "backup")
    with start_cluster(tmp_path / "source", roles=GATEWAY_ROLES) as source:
        case = publish_result(source, tmp_path / "grid")
        cases, _ = source.run(partial(read_grid, name=case.grid))
        with Client(source.urls, source.tokens.admin) as client:
            token = client.create_token("reader", ["read"])
        steps, _ = kill_after_each_step("backup", backup.path, "--data-dir", source.path, check_safety=check_backup)
        assert "write_durably N.json.gz 2" in steps
    with start_cluster(tmp_path / "target", roles=GATEWAY_ROLES) as target:
        arguments = ("restore", backup.path, "--keep-tokens", "--data-dir", target.path)
        steps, output = kill_after_each_step(*arguments, check_safety=check_restoration, final_statuses=[1])
        assert steps[-1] == "tdopf/v1/grids 1" and "already has these grids" in output
        assert target.run(partial(read_grid, name=case.grid))[0] == cases
        assert read_status(target, token) == 200


def test_resume_with_data_loss_never_admits_a_saved_token(tmp_path):
    def check_safety(step):
        with suppress(httpx.TransportError):
            assert read_status(cluster, saved_token) != 200

    with start_deployment(tmp_path, "abc", 0, GATEWAY_ROLES) as cluster:
        saved_token = cluster.tokens.admin
        rebuild_hosts(cluster, "abc")
        wait_until(lambda: cluster.get_status().resume_command)
        steps, _ = kill_after_each_step(
            "resume", "--accept-data-loss", "--data-dir", cluster.path, check_safety=check_safety
        )
        assert "supervisor.set_token_replacement 1" in steps
        cluster.wait_until_ready()
        wait_until(lambda: read_status(cluster, cluster.get_status().token) == 200)
        assert read_status(cluster, saved_token) == 401


def test_changes_of_the_configuration_keep_the_data_and_take_effect_once(tmp_path):
    def run_command(*arguments, **options):
        def check_safety(step):
            assert get_value(cluster) == b"saved"

        return kill_after_each_step(*arguments, "--data-dir", cluster.path, check_safety=check_safety, **options)

    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        put_value(cluster, b"saved")
        for name in "de":
            host = create_loopback_host(name)
            run_command("add-host", f"{name}={host.address}", "--workers", 0)
            cluster.start_host(name)
            cluster.wait_for_supervisors()
        run_command("move-node", "etcd-0", "d")
        cluster.wait_until_ready()
        run_command("move-node", "storage-0", "d")
        cluster.wait_until_ready()
        assert "no host named 'a'" in run_command("remove-host", "a", final_statuses=[2])[1]
        run_command("add-storage-group")
        run_command("set-address", "b", choose_loopback_hostname())
        cluster.wait_until_ready()
        config = cluster.config
        assert [host.name for host in config.hosts] == list("bcde") and len(config.storage_groups) == 2
        assert config.get_node("etcd-0").host == config.get_node("storage-0").host == "d"


def test_first_start_of_one_machine_can_be_repeated(tmp_path):
    cluster = RunningCluster(tmp_path / "cluster")
    try:
        steps, _ = kill_after_each_step("up", "--workers", 1, "--data-dir", cluster.path)
        assert "write_durably bootstrap-allowed 1" in steps and cluster.get_status().ready
    finally:
        cluster.destroy()
