"""A revoked named token stays revoked through partitions, pauses, the loss of etcd's data, and restorations."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from tdopf.api.tokens import TokenGrant
from tdopf.client import Client
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.named_tokens import (
    NamedToken,
    NamedTokens,
    read_named_tokens,
    read_replica_named_tokens,
    recover_named_tokens,
    write_named_tokens,
)
from tdopf.cluster.catalog.tokens import compute_token_digest
from tdopf.cluster.config.schema import Role
from tdopf.cluster.etcd.client import fence_writes
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.supervisor import operations
from tdopf.service.access import REAUTHORIZE
from tdopf.service.errors import HttpError
from tdopf.service.permissions import PRINCIPAL
from tdopf.service.write_fence import WriteFence
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until
from testbed.deployment import start_deployment
from testbed.service import run_tdopf
from tests.service.test_token_propagation import disconnect_etcd, disconnect_nodes, get_statuses, run_access_control
from tests.service.test_tokens_after_loss import read_status

GATEWAY_ROLES = (*INFRASTRUCTURE_ROLES, Role.GATEWAY)


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as running:
        yield running


async def add_tokens(gateway, *names):
    """Each token is its own name."""
    tokens = {compute_token_digest(name): NamedToken(name, ("read",), (), (), 0.0, "admin") for name in names}
    await gateway.access.add_named_tokens(tokens)


def create_tokens(cluster):
    with Client(cluster.urls, cluster.get_status().token) as client:
        return list(client.create_tokens(TokenGrant(name, ("read",)) for name in ("revoked", "kept")).values())


def revoke_token(cluster):
    with Client(cluster.urls, cluster.get_status().token) as client:
        client.revoke_tokens("revoked")


def list_statuses(cluster, tokens):
    return [read_status(cluster, token) for token in tokens]


@pytest.mark.anyio
async def test_no_gateway_accepts_a_named_token_once_its_revocation_returns(cluster):
    tokens = ("revoked", "kept", cluster.tokens.read)
    async with (
        run_access_control(cluster, "first") as first,
        run_access_control(cluster, "paused", is_paused=True) as paused,
        run_access_control(cluster, "isolated") as isolated,
        run_access_control(cluster, "storage-only") as storage_only,
        run_access_control(cluster, "replicas") as with_replicas,
    ):
        await add_tokens(first, "revoked", "kept")
        for gateway in (paused, isolated, storage_only, with_replicas):
            assert await get_statuses(gateway, *tokens) == [200, 200, 200]
        with (
            disconnect_etcd(isolated),
            disconnect_nodes(isolated),
            disconnect_etcd(storage_only),
            disconnect_nodes(storage_only, lambda method: not method.name.startswith("storage.")),
            disconnect_etcd(with_replicas),
        ):
            await first.access.revoke_named_tokens(["revoked"])
            for gateway in (first, paused, with_replicas):
                assert await get_statuses(gateway, *tokens) == [401, 200, 200]
            assert await get_statuses(isolated, *tokens) == [503, 503, 503]
            with pytest.raises(Exception, match="no member answered"):  # The dispatcher answers 503.
                await storage_only.access.authorize_request("Bearer revoked")
            assert await get_statuses(storage_only, cluster.tokens.read) == [200]
        for gateway in (isolated, storage_only):
            assert await get_statuses(gateway, *tokens) == [401, 200, 200]


@pytest.mark.anyio
async def test_write_of_a_gateway_whose_clock_stopped_during_the_revocation_fails(cluster):
    async with (
        run_access_control(cluster, "first") as first,
        run_access_control(cluster, "paused", is_paused=True) as paused,
    ):

        async def write_key():
            REAUTHORIZE.set(authorize_request := partial(paused.access.authorize_request, "Bearer revoked"))
            PRINCIPAL.set(await authorize_request())
            with fence_writes(WriteFence(paused.access, None, None, None).run_transaction):
                await paused.context.etcd.put(keys.WRITES + "test", b"")

        await add_tokens(first, "revoked")
        with patch("tdopf.service.access.time") as stopped_clock:
            stopped_clock.monotonic.return_value = 1e12
            await asyncio.create_task(write_key())
            await first.access.revoke_named_tokens(["revoked"])
            with pytest.raises(HttpError, match="not valid"):
                await asyncio.create_task(write_key())


@pytest.mark.anyio
@pytest.mark.parametrize("has_survivor", [False, True])
async def test_lost_revocation_revives_no_named_token(cluster, has_survivor):
    async with run_access_control(cluster, "first", is_paused=True) as first:
        await add_tokens(first, "revoked", "kept")
        outdated = (await read_named_tokens(first.context.etcd)).record
        await first.access.revoke_named_tokens(["revoked"])
        assert await write_named_tokens(first.context, outdated, await read_named_tokens(first.context.etcd))
        async with run_access_control(cluster, "added") as added:
            assert await get_statuses(added, "revoked", "kept", cluster.tokens.read) == [503, 503, 200]
            with pytest.raises(HttpError, match="cluster resume"):
                await add_tokens(added, "later")
            if has_survivor:
                await first.access.refresh_rotations()
                await first.access.named_tokens.store_missing_state(0)
            assert await recover_named_tokens(added.context) is not has_survivor
            for gateway in (first, added):
                await gateway.access.refresh_rotations()
                assert await get_statuses(gateway, "revoked", "kept") == [401, 200 if has_survivor else 401]


@pytest.mark.anyio
async def test_token_that_etcd_lists_as_revoked_is_refused_by_a_gateway_with_a_higher_generation(cluster):
    async with run_access_control(cluster, "survivor", is_paused=True) as survivor:
        await add_tokens(survivor, "revoked", "kept")
        stored = await read_named_tokens(survivor.context.etcd)
        rebuilt = NamedTokens(1, revoked_digests=frozenset([compute_token_digest("revoked")]))
        assert await write_named_tokens(survivor.context, rebuilt, stored)
        await survivor.access.refresh_rotations()
        assert await get_statuses(survivor, "revoked") == [401]
        await survivor.access.named_tokens.store_missing_state(0)
        async with run_access_control(cluster, "added") as added:
            assert await get_statuses(added, "revoked", "kept") == [401, 200]


@pytest.mark.anyio
async def test_change_of_one_token_writes_a_small_part_of_the_record_once_every_host_is_upgraded(cluster):
    async def count_written_bytes(change):
        revision = (await gateway.context.etcd.get_prefix(keys.HISTORY_ID)).revision
        await change
        items = (await gateway.context.etcd.get_prefix(keys.NAMED_TOKEN_ROOT)).items
        return sum(len(item.value) for item in items if item.mod_revision > revision)

    names = [f"operator-{index}" for index in range(5000)]
    async with run_access_control(cluster, "first") as gateway:
        with patch.object(gateway.context.directory, "have_hosts_reached", lambda version: version <= 5):
            await add_tokens(gateway, *names)
        assert list((await read_named_tokens(gateway.context.etcd)).parts) == [keys.NAMED_TOKENS]
        await add_tokens(gateway, "migrated")
        assert await count_written_bytes(add_tokens(gateway, "added")) < 16_000
        assert await count_written_bytes(gateway.access.revoke_named_tokens([names[0]])) < 24_000
        known = await read_named_tokens(gateway.context.etcd)
        await gateway.access.revoke_named_tokens(names[2:5])
        current = await read_named_tokens(gateway.context.etcd, known)
        assert current == await read_named_tokens(gateway.context.etcd)
        assert 1 < sum(part is not known.parts.get(key) for key, part in current.parts.items()) <= 7
        async with run_access_control(cluster, "other", is_paused=True) as other:
            assert other.access.named_tokens.record == gateway.access.named_tokens.record
            assert await get_statuses(other, *names[:2], "migrated", "added") == [401, 200, 200, 200]
        assert await read_replica_named_tokens(gateway.context) == [gateway.access.named_tokens.record] * 3


@pytest.mark.parametrize("is_revocation_lost", [False, True])
def test_resume_keeps_the_named_tokens_only_if_the_storage_nodes_confirm_them(tmp_path, is_revocation_lost):
    with start_deployment(tmp_path, "abc", 0, GATEWAY_ROLES) as cluster:
        tokens = create_tokens(cluster)
        if not is_revocation_lost:
            revoke_token(cluster)
        cluster.get_host("c").stop()
        revoke_token(cluster)
        for host_name in "ab":
            cluster.get_host(host_name).kill_all()
            for node in cluster.config.get_host_nodes(host_name):
                if node.role in (Role.ETCD, Role.GATEWAY):
                    cluster.get_host(host_name).erase_disk(node.name)
        for host_name in "abc":
            cluster.start_host(host_name)
        cluster.wait_until_ready("storage-0", "storage-1", "storage-2", "gateway-0")
        wait_until(lambda: cluster.get_status().resume_command)
        assert read_status(cluster, tokens[0]) in (401, 503)
        cluster.run(partial(operations.resume_cluster, assurance=Assurance.LOSS_IS_ACCEPTED))
        cluster.wait_until_ready()
        wait_until(lambda: read_status(cluster, cluster.tokens.read) == 200)
        assert list_statuses(cluster, tokens) == [401, 401 if is_revocation_lost else 200]


def test_restoration_brings_back_named_tokens_only_on_request_and_never_a_revoked_one(tmp_path):
    with start_cluster(tmp_path / "source", roles=GATEWAY_ROLES) as source:
        tokens = create_tokens(source)
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", source.path)
        revoke_token(source)
        run_tdopf("cluster", "backup", tmp_path / "backup", "--data-dir", source.path)
    with start_cluster(tmp_path / "target", roles=GATEWAY_ROLES) as target:
        arguments = ("cluster", "restore", tmp_path / "backup", "--snapshot", 1, "--data-dir", target.path)
        assert "1 named tokens of the backup were not restored" in run_tdopf(*arguments)
        assert list_statuses(target, tokens) == [401, 401]
        assert run_tdopf(*arguments, "--keep-tokens", "--json")["omitted_token_count"] == 0
        assert list_statuses(target, tokens) == [401, 200]
        with Client(target.urls, target.tokens.admin) as client:
            assert [each.action for each in client.list_changes()] == ["create_tokens"]
            client.revoke_tokens("kept")
        run_tdopf(*arguments, "--keep-tokens")
        assert list_statuses(target, tokens) == [401, 401]


def test_log_of_changes_abbreviates_the_names_of_a_large_request(tmp_path):
    names = [f"operator-{index:030d}" for index in range(3000)]
    with start_cluster(tmp_path, roles=GATEWAY_ROLES) as cluster, Client(cluster.urls, cluster.tokens.admin) as client:
        client.create_tokens(TokenGrant(name, ("read",)) for name in names)
        client.revoke_tokens(*names)
        expected = " ".join(names[:1638]) + " (and 1362 more)"
        assert [each.details for each in client.list_changes()] == [expected] * 2
