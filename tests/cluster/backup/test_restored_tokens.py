"""What a restoration does with the named tokens, their contributions, and a time that no majority confirms."""

import time
from functools import partial
from unittest.mock import patch

import pytest

from tdopf.api.errors import AccessDeniedError
from tdopf.client import Client
from tdopf.cluster.catalog.named_tokens import read_named_tokens, recover_named_tokens
from tdopf.cluster.catalog.tokens import apply_revocations, compute_token_digest, read_replica_rotations
from tdopf.cluster.runtime import clock_exchange
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster
from testbed.service import format_interval, publish_forecast, run_tdopf, write_grid
from tests.cluster.backup.test_backup_outages import create_grid
from tests.cluster.backup.test_damaged_backup import back_up, delete_and_restore
from tests.service.test_contributions import FEEDERS, encode_rows, list_statuses


def test_restored_rows_are_merged_and_an_omitted_token_does_not_return_after_a_later_backup(tmp_path):
    run_command = partial(run_tdopf, "cluster")
    with start_cluster(tmp_path / "source") as source, Client(source.urls, source.tokens.admin, timeout=60) as client:
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        tokens = [client.create_token(name, ["read", "contribute"], grids=["main"], feeders=[name]) for name in FEEDERS]
        for feeder, token in zip(FEEDERS, tokens, strict=True):
            with Client(source.urls, token, timeout=60) as operator:
                for index in (0, 1):
                    operator.contribute_rows("main", encode_rows(feeder, 0.5), format_interval(index))
        run_command("backup", tmp_path / "backup", "--data-dir", source.path)
    with start_cluster(tmp_path / "target") as target, Client(target.urls, target.tokens.admin, timeout=60) as client:
        run_command("restore", tmp_path / "backup", "--data-dir", target.path)
        client.create_token(FEEDERS[0], ["contribute"], grids=["main"], feeders=[FEEDERS[0]])
        publish_forecast(client, "main", 0)
        assert list_statuses(client, "main", "latest") == [(feeder, "merged") for feeder in FEEDERS]
        client.revoke_tokens(FEEDERS[0])
        publish_forecast(client, "main", 1)
        assert dict(list_statuses(client, "main", "latest")) == {FEEDERS[0]: "excluded", FEEDERS[1]: "merged"}

        run_command("backup", tmp_path / "backup", "--data-dir", target.path)
        client.delete_grid("main")
        options = ("--snapshot", 1, "--keep-tokens", "--json", "--data-dir", target.path)
        assert run_command("restore", tmp_path / "backup", *options)["omitted_token_count"] == 1
        for token in tokens:
            with Client(target.urls, token) as operator, pytest.raises(AccessDeniedError, match="not valid"):
                operator.list_contributions("main", format_interval(1))


def test_restored_rows_of_the_clusters_token_are_excluded_only_if_the_backup_lists_it_as_revoked(tmp_path):
    run_command = partial(run_tdopf, "cluster")
    with start_cluster(tmp_path / "cluster") as cluster:
        with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
            client.add_grid(write_grid(tmp_path / "grid", "main"))
            for feeder, token in zip(FEEDERS, (cluster.tokens.admin, cluster.tokens.submit), strict=True):
                with Client(cluster.urls, token, timeout=60) as operator:
                    operator.contribute_rows("main", encode_rows(feeder, 0.5), format_interval(0))
            cluster.run(lambda context: apply_revocations(context, {}, ["submit"]))
            run_command("backup", tmp_path / "backup", "--data-dir", cluster.path)
            client.delete_grid("main")
        cluster.run(lambda context: apply_revocations(context, {}, ["admin"]))  # As a rebuild does.
        run_command("restore", tmp_path / "backup", "--data-dir", cluster.path)
        rotations = cluster.run(read_replica_rotations)
        token = max((each["admin"] for each in rotations if each), key=lambda each: each.generation).token
        with Client(cluster.urls, token, timeout=60) as client:
            publish_forecast(client, "main", 0)
            assert dict(list_statuses(client, "main", "latest")) == {FEEDERS[0]: "merged", FEEDERS[1]: "excluded"}


@pytest.mark.parametrize("is_restored_first", [False, True])
def test_restored_rows_are_excluded_if_their_token_was_revoked_after_the_backup(tmp_path, is_restored_first):
    with (
        start_cluster(tmp_path / "cluster") as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        with Client(cluster.urls, cluster.tokens.submit, timeout=60) as operator:
            operator.contribute_rows("main", encode_rows(FEEDERS[0], 0.5), format_interval(0))
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        client.delete_grid("main")
        rotate = partial(run_tdopf, "token", "rotate", "submit", "--no-overlap", cluster=cluster)
        restore = partial(run_tdopf, "cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        for run_command in (restore, rotate) if is_restored_first else (rotate, restore):
            run_command()
        publish_forecast(client, "main", 0)
        assert list_statuses(client, "main", "latest") == [(FEEDERS[0], "excluded")]


def test_pending_rows_outlast_the_replacement_of_their_token_by_a_recovery(tmp_path):
    with start_cluster(tmp_path / "cluster") as cluster:
        with Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
            client.add_grid(write_grid(tmp_path / "grid", "main"))
            client.contribute_rows("main", encode_rows(FEEDERS[0], 0.5), format_interval(0))
        revocations = {compute_token_digest(cluster.tokens.admin): 0.0}
        cluster.run(lambda context: apply_revocations(context, revocations, ["admin"]))  # As take-over does.
        rotations = cluster.run(read_replica_rotations)
        token = max((each["admin"] for each in rotations if each), key=lambda each: each.generation).token
        with Client(cluster.urls, token, timeout=60) as client:
            publish_forecast(client, "main", 0)
            assert list_statuses(client, "main", "latest") == [(FEEDERS[0], "merged")]
        with Client(cluster.urls, cluster.tokens.admin) as client, pytest.raises(AccessDeniedError):
            client.get_grid("main")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backup lists a precautionary replacement as revoked")
def test_rows_of_a_token_that_a_recovery_replaced_survive_a_later_backup(tmp_path):
    with (
        start_cluster(tmp_path / "cluster") as cluster,
        Client(cluster.urls, cluster.tokens.admin, timeout=60) as client,
    ):
        client.add_grid(write_grid(tmp_path / "grid", "main"))
        with Client(cluster.urls, cluster.tokens.submit, timeout=60) as operator:
            operator.contribute_rows("main", encode_rows(FEEDERS[0], 0.5), format_interval(0))
        cluster.run(lambda context: apply_revocations(context, {}, ["submit"]))  # As a rebuild does.
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", cluster.path)
        client.delete_grid("main")
        run_tdopf("cluster", "restore", tmp_path / "backup", "--data-dir", cluster.path)
        publish_forecast(client, "main", 0)
        assert list_statuses(client, "main", "latest") == [(FEEDERS[0], "merged")]


def test_replacement_of_a_token_is_reported_before_it_takes_effect(tmp_path, caplog):
    async def interrupt_replacement(context):
        transact = context.etcd.transact

        async def transact_and_interrupt(comparisons, *arguments, **options):
            result = await transact(comparisons, *arguments, **options)
            if comparisons:
                raise InterruptedError
            return result

        with patch.object(context.etcd, "transact", transact_and_interrupt), pytest.raises(InterruptedError):
            await apply_revocations(context, revocations)
        assert await apply_revocations(context, revocations) == ()

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        revocations = {compute_token_digest(cluster.tokens.submit): 0.0}
        cluster.run(interrupt_replacement)
    assert caplog.text.count("replacing the revoked") == caplog.text.count("the revoked submit token") == 1


def test_commands_date_their_records_without_a_majority_of_clocks(tmp_path):
    async def check_records(context):
        grid, start_time = await create_grid(context), time.time()
        await back_up(grid, tmp_path / "backup")
        with patch.object(clock_exchange, "compute_bounds", return_value=clock_exchange.UNBOUNDED_RANGE):
            await apply_revocations(context, {}, ["admin"])
            await recover_named_tokens(context, 1)
            await delete_and_restore(grid, tmp_path / "backup")
        generations = [
            rotations["admin"].generation for rotations in await read_replica_rotations(context) if rotations
        ]
        assert max(generations) >= int(1000 * start_time)
        assert (await read_named_tokens(context.etcd)).record.generation >= int(1000 * start_time)
        assert start_time <= (await grid.catalog.get_grid(grid.name)).created_at <= time.time()

    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        cluster.run(check_records)
