"""Backups while a storage group or a host is down, and restoration after the loss of every host."""

import asyncio
import os
import shlex
import shutil
from functools import partial
from unittest.mock import patch

import pytest

from tdopf.client import Client
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog.errors import ConflictError
from tdopf.cluster.catalog.tokens import TokenRotation, compute_token_digest, encode_rotation_file
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import operations
from tdopf.cluster.supervisor.operations import add_storage_group
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import open_http, publish_forecast, run_tdopf, write_grid
from tests.cluster.backup.test_damaged_backup import back_up, delete_and_restore
from tests.cluster.catalog.test_catalog import GridDriver

SAVED_NAMES = ("secrets", "host-name", "cluster.toml")


def rebuild_hosts(cluster, host_names, surviving_names=""):
    """Kill every host but ``surviving_names``, and start ``host_names`` from their saved files."""
    for host in cluster.config.hosts:
        if host.name not in surviving_names:
            cluster.get_host(host.name).kill_all()
    for name in host_names:
        for path in cluster.get_host(name).path.iterdir():
            if path.name not in SAVED_NAMES:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_host(name)


async def create_grid(context):
    grid = GridDriver(context)
    await grid.register_model()
    await grid.elect_leader()
    return grid


def test_backup_omits_only_the_blobs_of_an_unreachable_group_and_the_next_one_adds_them(tmp_path):
    async def check_backups(context):
        grid = await create_grid(context)
        await grid.publish_case(await grid.submit_case(0))  # Only the first group has its blobs.
        await back_up(grid, tmp_path / "backup")
        unmirrored = await grid.publish_case(await grid.submit_case(1))
        with patch.object(operations, "mirror_manifests"):  # As if the first group failed before that step.
            await add_storage_group(context)
        names = [node.name for node in context.config.storage_groups[0]]
        for name in names:
            cluster.stop_node(name)
        newest = await grid.publish_case(await grid.submit_case(2))

        report = await back_up(grid, tmp_path / "backup")
        directory = BackupDirectory(tmp_path / "backup")
        lost_blobs = {unmirrored.forecast, unmirrored.result, unmirrored.tables}
        assert (report.snapshot, directory.read_snapshot(2)[1].lost_blobs) == (2, lost_blobs)
        assert (await delete_and_restore(grid, directory.path)).lost_blob_count == 3
        assert (await grid.get_latest()).case == newest

        for name in names:
            cluster.start_node(name, wait=False)
        cluster.wait_until_ready()
        assert (await back_up(grid, directory.path)).lost_blob_count == 0
        await grid.catalog.store.delete_grid(grid.name)
        report = await restore_backup(context, directory, 2, lambda *_: None)
        assert (report.lost_blob_count, report.damaged_files) == (0, ())

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(check_backups)


def test_backups_are_complete_beside_publications_and_collections_while_a_host_is_down(tmp_path):
    async def check_backups(context):
        grid = await create_grid(context)
        await grid.catalog.update_policy(grid.name, result_retention_seconds=1e-6)
        await grid.publish_case(await grid.submit_case(0))
        for minute in range(1, 6):
            await grid.publish_case(await grid.submit_case(minute))
            report, _ = await asyncio.gather(back_up(grid, tmp_path / os.urandom(4).hex()), collect_garbage(context, 0))
            assert report.lost_blob_count == 0

    with start_deployment(tmp_path, "abc", 0, INFRASTRUCTURE_ROLES) as cluster:
        cluster.get_host("a").kill_all()
        cluster.run(check_backups)


def test_restoration_is_refused_until_every_host_is_known_to_be_upgraded(tmp_path):
    async def back_up_and_delete(context):
        grid = await create_grid(context)
        await back_up(grid, tmp_path / "backup")
        await grid.catalog.store.delete_grid(grid.name)

    def restore(context):
        return restore_backup(context, BackupDirectory(tmp_path / "backup"), None, lambda *_: None)

    with start_deployment(tmp_path, "abcd", 0, INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(back_up_and_delete)
        cluster.get_host("d").stop()
        for path in cluster.path.rglob("common-format-version"):
            path.unlink()
        with pytest.raises(ConflictError, match="earlier tdopf release"):
            cluster.run(restore)
        cluster.start_host("d")
        wait_until(lambda: cluster.get_host("d").read_log("supervisor").count("supervisor started") == 2)
        cluster.run(restore)


@pytest.mark.parametrize("options", [[], ["--keep-tokens"]])
def test_hosts_that_are_rebuilt_from_saved_files_replace_their_tokens_by_default(tmp_path, options):
    def read_status_code(token):
        with open_http(cluster, token) as session:
            return session.get("/v1/grids").status_code

    with start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        rebuild_hosts(cluster, "abc")

        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:], *options)
        cluster.wait_until_ready()
        run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        wait_until(lambda: read_status_code(cluster.get_status().token) == 200)
        saved_tokens = (cluster.tokens.read, cluster.tokens.submit, cluster.tokens.admin)
        assert list(map(read_status_code, saved_tokens)) == [200 if options else 401] * 3


def test_interrupted_resume_admits_no_saved_token_and_its_repetition_replaces_them(tmp_path):
    def list_gateway_problems():
        return [node.problem for node in cluster.get_status().nodes if node.role == Role.GATEWAY]

    def read_status_codes(token):
        with open_http(cluster, token) as session:
            return {session.get(f"{url}/v1/grids").status_code for url in cluster.urls}

    with start_deployment(tmp_path, "abcd", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        cluster.run(lambda context: operations.move_node(context, "gateway-0", "d"))
        rebuild_hosts(cluster, "abc")
        resume_arguments = shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:]
        interruption = patch.object(operations, "_replace_saved_tokens", side_effect=InterruptedError)
        with interruption, pytest.raises(InterruptedError):
            cluster.run(lambda context: operations.resume_cluster(context, Assurance.LOSS_IS_ACCEPTED))
        cluster.get_host("b").kill_all()
        cluster.start_host("b")
        for path in cluster.get_host("d").path.iterdir():
            if path.name not in SAVED_NAMES:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_host("d")
        wait_until(lambda: all("tdopf cluster resume" in problem for problem in list_gateway_problems()))

        run_tdopf(*resume_arguments)
        cluster.wait_until_ready()
        wait_until(lambda: read_status_codes(cluster.get_status().token) == {200})
        assert read_status_codes(cluster.tokens.admin) == {401}


@pytest.mark.parametrize("command", ["resume", "restore"])
def test_rebuilt_hosts_use_the_current_formats_while_another_host_is_absent(tmp_path, command):
    with start_deployment(tmp_path, "abcd", 0, INFRASTRUCTURE_ROLES) as cluster:
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        rebuild_hosts(cluster, "abc")
        wait_until(lambda: cluster.get_status().resume_command)
        caller = cluster if command == "resume" else cluster.get_host("a")  # A rebuilt directory has no record.
        run_tdopf("cluster", "resume", "--accept-data-loss", "--keep-tokens", "--data-dir", caller.path)
        if command == "restore":
            cluster.wait_until_ready()
            run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        wait_until(lambda: all(cluster.get_host(name).directory.are_hosts_upgraded() for name in "abc"))


def test_tokens_that_resume_has_replaced_are_not_restored_from_a_gateway(tmp_path):
    def read_status_code(token):
        with open_http(cluster, token) as session:
            return session.get("/v1/grids").status_code

    with start_deployment(tmp_path, "abc", 0, (*INFRASTRUCTURE_ROLES, Role.GATEWAY)) as cluster:
        rotation = TokenRotation(3, compute_token_digest(cluster.tokens.read), "read-rotated")
        for name in "abc":
            cluster.get_host(name).kill_all()
        for node in cluster.config.nodes:
            path = cluster.get_host(node.host).directory.get_node_directory(node.name)
            if node.role is Role.ETCD:
                shutil.rmtree(path)
            elif node.role is Role.GATEWAY:
                path.mkdir(exist_ok=True)
                (path / "token-rotations.json").write_bytes(encode_rotation_file({"read": rotation}))
        for name in "abc":
            cluster.start_host(name)
        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        cluster.wait_until_ready()
        wait_until(lambda: read_status_code(cluster.get_status().token) == 200)
        assert read_status_code(rotation.token) == 401


def test_gateways_and_coordinators_that_outlive_the_replica_hosts_serve_the_restored_grid(tmp_path):
    """They are neither restarted nor told of the rebuild, so the same holds for a host that is cut off during it."""
    with start_deployment(tmp_path, "abcd", 1, replica_count=3) as cluster:
        for name in ("gateway-0", "coordinator-0", "coordinator-1"):
            cluster.run(partial(operations.move_node, node_name=name, host_name="d"))
        cluster.wait_until_ready()
        url = next(url for url in cluster.urls if cluster.config.get_host("d").hostname + ":" in url)
        with Client([url], cluster.tokens.admin, timeout=60) as client:
            client.add_grid(write_grid(tmp_path / "grid", "main"))
            publish_forecast(client, "main", 0)
            run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
            for index in (1, 2):
                publish_forecast(client, "main", index)
            client.add_grid(write_grid(tmp_path / "other", "other"))  # This reads the marks again.
            rebuild_hosts(cluster, "abc", surviving_names="d")

            run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:], "--keep-tokens")
            cluster.wait_until_ready()
            run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
            wait_until(lambda: not any(grid.error for grid in client.list_grids()))
            publish_forecast(client, "main", 3)
