"""What a gateway answers while it may not know the newest rotation."""

import asyncio
import time
from contextlib import asynccontextmanager, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock, patch

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import astuple, replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.evidence import (
    advance_counter,
    format_token_counter,
    read_current_marks,
    read_min_token_generations,
)
from tdopf.cluster.catalog.tokens import (
    apply_revocations,
    compute_token_digest,
    decode_rotations,
    read_revocations,
    rotate_token,
    write_rotation,
)
from tdopf.cluster.config.directory import generate_tokens
from tdopf.cluster.etcd.messages import Delete, EtcdUnavailableError, get_prefix_end
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.supervisor.status_tokens import read_current_tokens
from tdopf.cluster.transport.method import RpcError
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.service.access import AccessControl
from tdopf.service.admission import AdmissionControl
from tdopf.service.application import _Dispatcher
from tdopf.service.errors import HttpError
from tdopf.service.limits import GatewaySettings
from tdopf.service.permissions import SCOPE_PRINCIPALS, Access
from tdopf.service.routing import Route
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster, wait_until_async

pytestmark = pytest.mark.anyio


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as running:
        yield running


@asynccontextmanager
async def run_access_control(cluster, name, tokens=None, *, is_paused=False):
    """Yield the ``AccessControl`` of a gateway whose ``tokens.json`` holds ``tokens``, and its context."""
    async with cluster.connect() as context:
        context.tokens, context.data_directory = tokens or cluster.tokens, cluster.path / name
        context.data_directory.mkdir(exist_ok=True)
        access = AccessControl(context)
        await access.refresh_rotations()
        tasks = [] if is_paused else [asyncio.create_task(access.follow_rotations())]
        try:
            await wait_until_async(lambda: is_paused or has_stored_rotations(context))
            yield SimpleNamespace(access=access, context=context)
        finally:
            await cancel_tasks(tasks)


async def has_stored_rotations(context):
    is_marked = format_token_counter("admin") in await read_current_marks(context)
    return is_marked and (context.data_directory / "token-rotations.json").exists()


async def get_statuses(gateway, *tokens):
    async def get_status(token):
        try:
            await gateway.access.authorize_request(f"Bearer {token}")
        except HttpError as error:
            return error.reply.status_code
        return 200

    return [await get_status(token) for token in tokens]


def disconnect_etcd(gateway):
    return patch.object(gateway.context.etcd, "transact", side_effect=EtcdUnavailableError("no member answered"))


def disconnect_nodes(gateway, is_affected=lambda method: True):
    call = gateway.context.rpc.call

    async def raise_error():
        raise RpcError("no node answered")

    def call_unless_affected(address, method, *arguments, **options):
        return (
            asyncio.ensure_future(raise_error())
            if is_affected(method)
            else call(address, method, *arguments, **options)
        )

    return patch.object(gateway.context.rpc, "call", call_unless_affected)


async def test_no_gateway_accepts_a_token_once_its_revocation_returns(cluster):
    old, new = cluster.tokens.read, generate_tokens().read
    async with (
        run_access_control(cluster, "first") as first,
        run_access_control(cluster, "other") as other,
        run_access_control(cluster, "paused", is_paused=True) as paused,
        run_access_control(cluster, "isolated") as isolated,
        run_access_control(cluster, "storage-only") as storage_only,
        run_access_control(cluster, "replicas") as with_replicas,
    ):
        with (
            disconnect_etcd(isolated),
            disconnect_nodes(isolated),
            disconnect_etcd(storage_only),
            disconnect_nodes(storage_only, lambda method: not method.name.startswith("storage.")),
            disconnect_etcd(with_replicas),
        ):
            await asyncio.sleep(2)  # The evidence from etcd expires.
            assert await get_statuses(storage_only, old, new) == [200, 503]
            await first.access.rotate_token("read", new, overlap_seconds=0)
            for gateway in (other, paused, with_replicas):
                assert await get_statuses(gateway, old, new) == [401, 200]
            for gateway in (isolated, storage_only):
                assert await get_statuses(gateway, old, new) == [503, 503]
            assert await get_statuses(first, "unknown") + await get_statuses(with_replicas, "unknown") == [401, 503]
        for gateway in (isolated, storage_only):
            assert await get_statuses(gateway, old, new) == [401, 200]


async def test_gateway_that_was_paused_during_a_revocation_refuses_the_token(cluster):
    async with (
        run_access_control(cluster, "first") as first,
        run_access_control(cluster, "paused", is_paused=True) as paused,
    ):
        await first.access.rotate_token("read", generate_tokens().read, overlap_seconds=0)
        transact = paused.context.etcd.transact

        async def delay_transaction(*arguments, **options):
            await asyncio.sleep(1.2)  # Its etcd member was paused too.
            return await transact(*arguments, **options)

        with disconnect_nodes(paused), patch.object(paused.context.etcd, "transact", delay_transaction):
            assert await get_statuses(paused, cluster.tokens.read) == [401]


async def test_gateway_whose_clock_stopped_during_a_revocation_returns_nothing(cluster):
    async def read_nothing(gateway):
        pass

    route, stopped_clock = (
        Route("GET", "/", Access.READ, read_nothing, ""),
        MagicMock(**{"monotonic.return_value": 0.0}),
    )
    async with (
        run_access_control(cluster, "first") as first,
        run_access_control(cluster, "paused", is_paused=True) as paused,
    ):
        gateway = MagicMock(access=paused.access, admission=AdmissionControl(GatewaySettings()))
        request = make_mocked_request("GET", "/", {"Authorization": f"Bearer {cluster.tokens.read}"})
        with patch("tdopf.service.access.time", stopped_clock):
            await paused.access.refresh_rotations()
            assert (await _Dispatcher(gateway).serve_request(route, request)).status == 200
            await first.access.rotate_token("read", generate_tokens().read, overlap_seconds=0)
            assert (await _Dispatcher(gateway).serve_request(route, request)).status == 401


async def test_overlap_is_timed_only_by_a_confirmed_clock(cluster):
    async with run_access_control(cluster, "first") as gateway:
        await gateway.access.rotate_token("read", new := generate_tokens().read, overlap_seconds=600)
        authorize_request = partial(gateway.access.authorize_request, needs_new_evidence=True)
        assert await authorize_request(f"Bearer {cluster.tokens.read}") == SCOPE_PRINCIPALS["read"]
        with patch.object(CLUSTER_CLOCK, "confirm_time", side_effect=EtcdUnavailableError):
            assert await authorize_request(f"Bearer {new}") == SCOPE_PRINCIPALS["read"]
            for request in (
                authorize_request(f"Bearer {cluster.tokens.read}"),
                gateway.access.rotate_token("read", new, 60),
            ):
                with pytest.raises(EtcdUnavailableError):
                    await request


async def test_cluster_status_without_etcd_prints_no_revoked_token(cluster):
    async with run_access_control(cluster, "first") as gateway:
        await gateway.access.rotate_token("admin", generate_tokens().admin, overlap_seconds=0)
    for name in cluster.get_node_names("etcd"):
        cluster.stop_node(name)
    assert cluster.get_status().token != cluster.tokens.admin


async def test_outdated_token_file_revives_no_token(cluster):
    first, lost, edited, current = cluster.tokens.admin, *(generate_tokens().admin for _ in range(3))
    async with run_access_control(cluster, "edited") as gateway, run_access_control(cluster, "down"):
        await gateway.access.rotate_token("admin", lost, overlap_seconds=0)
    async with run_access_control(cluster, "edited", replace(cluster.tokens, admin=edited)) as gateway:
        assert await get_statuses(gateway, first, lost, edited) == [401, 401, 200]
        async with cluster.connect() as context:

            async def is_edit_recorded():
                return (await read_current_tokens(context)).admin == edited

            await wait_until_async(is_edit_recorded)
        await gateway.access.rotate_token("admin", current, overlap_seconds=0)
        tokens = (first, lost, edited, unrecorded := generate_tokens().admin, current)
        for name, file_token in (("down", first), ("down", lost), ("added", unrecorded), ("added", unrecorded)):
            async with run_access_control(cluster, name, replace(cluster.tokens, admin=file_token)) as other:
                assert await get_statuses(other, *tokens) == [401, 401, 401, 401, 200]
        assert (await read_revocations(gateway.context.etcd)).keys() >= set(map(compute_token_digest, tokens[:3]))


async def test_gateway_restores_a_rotation_that_etcd_has_lost(cluster):
    new = generate_tokens().read
    async with run_access_control(cluster, "first") as gateway:
        await gateway.access.rotate_token("read", new, overlap_seconds=0)
        await gateway.context.etcd.transact([], [Delete(keys.TOKENS, get_prefix_end(keys.TOKENS))])
        await wait_until_async(lambda: gateway.context.etcd.get(keys.TOKENS + "read"))
        async with run_access_control(cluster, "added") as added:
            assert await get_statuses(added, cluster.tokens.read, new) == [401, 200]


async def test_restoration_replaces_a_revoked_token_that_a_gateway_has_recorded(cluster):
    async with run_access_control(cluster, "first") as gateway:
        revocations = {compute_token_digest(cluster.tokens.read): 0.0}
        assert await apply_revocations(gateway.context, revocations) == ("read",)
        assert await apply_revocations(gateway.context, revocations) == ()
        tokens = await read_current_tokens(gateway.context)
        assert await get_statuses(gateway, tokens.read, cluster.tokens.read, cluster.tokens.submit) == [200, 401, 200]


async def test_restoration_ends_the_overlap_of_a_revoked_token(cluster):
    revoked, previous, current = cluster.tokens.admin, generate_tokens().admin, generate_tokens().admin
    async with run_access_control(cluster, "first") as gateway:
        for token in (previous, current):
            await gateway.access.rotate_token("admin", token, overlap_seconds=3600)
    async with run_access_control(cluster, "first", is_paused=True) as gateway, cluster.connect() as context:
        for _ in range(2):  # The first restoration retires each digest in every scope.
            assert await apply_revocations(context, await read_revocations(context.etcd)) == ()
        await gateway.access.refresh_rotations()
        assert await get_statuses(gateway, revoked, previous, current) == [200, 200, 200]
        with disconnect_etcd(gateway):
            assert await apply_revocations(context, {compute_token_digest(revoked): 0.0}) == ()
            await asyncio.sleep(2)  # The evidence from etcd expires.
            assert await get_statuses(gateway, revoked, previous, current) == [401, 200, 200]


@pytest.mark.parametrize("is_reinstated", [False, True])
async def test_restoration_replaces_a_revoked_token_that_was_set_twice(cluster, is_reinstated):
    revoked = generate_tokens().admin
    async with run_access_control(cluster, "first") as gateway, cluster.connect() as context:
        for token in (revoked, *[generate_tokens().admin] * is_reinstated, revoked):
            await gateway.access.rotate_token("admin", token, overlap_seconds=3600)
        assert await apply_revocations(context, {compute_token_digest(revoked): 0.0}) == ("admin",)
        await gateway.access.refresh_rotations()
        assert await get_statuses(gateway, revoked) == [401]


@pytest.mark.parametrize("is_interrupted", [False, True])
async def test_paused_gateway_does_not_undo_the_revocations_in_a_new_etcd(cluster, is_interrupted):
    async def interrupt_after_write(conditions, *arguments, **options):
        result = await transact(conditions, *arguments, **options)
        if conditions and is_interrupted:
            raise InterruptedError
        return result

    revoked_token = generate_tokens().admin
    async with run_access_control(cluster, "survivor") as gateway:
        for token in (generate_tokens().admin, revoked_token):
            await gateway.access.rotate_token("admin", token, overlap_seconds=0)
    async with cluster.connect() as context:
        transact = context.etcd.transact
        await transact([], [Delete(keys.TOKENS, get_prefix_end(keys.TOKENS))])
        with patch.object(context.etcd, "transact", interrupt_after_write), suppress(InterruptedError):
            await apply_revocations(context, dict.fromkeys(map(compute_token_digest, astuple(cluster.tokens)), 0.0))
        new_token = (await read_current_tokens(context)).admin
    async with run_access_control(cluster, "survivor") as gateway:
        assert await get_statuses(gateway, revoked_token, cluster.tokens.admin, new_token) == [401, 401, 200]


async def test_storage_counters_confirm_no_token_until_every_host_is_upgraded(cluster):
    """A gateway of directory version 3 writes a rotation to etcd alone."""
    async with run_access_control(cluster, "restarted") as gateway:
        item = await gateway.context.etcd.get(keys.TOKENS + "read")
    async with run_access_control(cluster, "restarted", is_paused=True) as gateway:
        rotation = rotate_token(decode_rotations([item])["read"], generate_tokens().read, 0, 0)
        assert await write_rotation(gateway.context.etcd, "read", rotation, item.mod_revision)
        restarted = SimpleNamespace(access=AccessControl(gateway.context))
        with patch.object(gateway.context.directory, "have_hosts_reached", return_value=False):
            with disconnect_etcd(gateway):
                assert await get_statuses(restarted, cluster.tokens.read) == [503]
            assert await get_statuses(restarted, cluster.tokens.read, rotation.token) == [401, 200]


@pytest.mark.parametrize("is_rotation", [False, True])
async def test_new_token_exceeds_a_lost_generation_from_a_clock_that_was_ahead(cluster, is_rotation):
    async with cluster.connect() as context:
        await advance_counter(context.blobs, format_token_counter("read"), int(1000 * (time.time() + 86_400)))
        if is_rotation:
            async with run_access_control(cluster, "first") as gateway:
                await gateway.access.rotate_token("read", generate_tokens().read, overlap_seconds=0)
        else:
            await apply_revocations(context, {}, ["read"])
        new_token = decode_rotations([await context.etcd.get(keys.TOKENS + "read")])["read"].token
    async with run_access_control(cluster, "added") as gateway:
        assert await get_statuses(gateway, cluster.tokens.read, new_token) == [401, 200]


async def test_replacement_ignores_the_commands_clock_and_advances_the_counter(cluster):
    async with cluster.connect() as context:
        with patch.object(CLUSTER_CLOCK, "get_time", return_value=time.time() + 86_400):
            await apply_revocations(context, {}, ["read"])
        generation = decode_rotations([await context.etcd.get(keys.TOKENS + "read")])["read"].generation
        assert generation <= 1000 * time.time()
        assert await read_min_token_generations(context.blobs, 60) == {"read": generation}
