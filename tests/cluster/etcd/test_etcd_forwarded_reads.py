"""A process reaches only one etcd member, whose database file is corrupt."""

import re
import socket
from contextlib import suppress
from unittest.mock import patch

import pytest

from tdopf.cluster.config.schema import Address
from tdopf.cluster.etcd.directories import get_database_path
from tdopf.cluster.etcd.messages import Compare, EtcdUnavailableError, Get, Put, decode_transaction, encode_transaction
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import UnavailableError
from testbed.cluster import start_cluster, wait_until_async
from testbed.stored_blobs import flip_bit

pytestmark = pytest.mark.anyio

SAVED_VALUE = b"saved value"


@pytest.fixture
def cluster(tmp_path):
    with start_cluster(
        tmp_path, roles=["etcd"], settings={"etcd": {"corruption_check_interval_seconds": 3600}}
    ) as running:
        yield running


@pytest.fixture
async def damaged_value(cluster, context):
    address = cluster.config.get_node("etcd-0").address
    path = get_database_path(cluster.directory.get_node_directory("etcd-0") / "data")
    await context.etcd.put("key", SAVED_VALUE, timeout=60)

    async def read_value():
        response = await context.etcd.endpoints.post_to_member(
            address, "kv/txn", encode_transaction([], [Get("key")], [])
        )
        return decode_transaction(response, 0).reads[0][0].value

    async def is_damaged():
        for match in re.finditer(SAVED_VALUE, path.read_bytes()):
            flip_bit(path, match.start())
        await context.etcd.put("unrelated", b"", timeout=60)  # etcd reads from a buffer until a later write.
        with suppress(EtcdUnavailableError):
            return await read_value() != SAVED_VALUE

    await wait_until_async(is_damaged)
    return await read_value()


@pytest.fixture
async def etcd(cluster, damaged_value, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        addresses = [
            cluster.config.get_node("etcd-0").address,
            *(Address(*each.getsockname()) for each in (first, second)),
        ]
        async with cluster.connect() as context:
            monkeypatch.setattr(context, "_get_addresses", lambda _: addresses)
            yield context.etcd


async def test_only_reachable_member_serves_no_wrong_value(etcd):
    assert (await etcd.get("key", timeout=60)).value == SAVED_VALUE


async def test_catalog_confirms_an_absent_key_and_a_value_without_a_checksum(etcd):
    await etcd.get("key", timeout=60)
    reads = (await etcd.transact([], [Get("absent"), Get("key")])).reads
    assert [[item.value for item in items] for items in reads] == [[], [SAVED_VALUE]]


async def test_read_fails_if_the_only_other_running_member_disagrees(cluster, etcd):
    cluster.stop_node("etcd-2")
    with pytest.raises(EtcdUnavailableError):
        await etcd.get("key", timeout=10)


async def test_process_whose_reads_no_supervisor_confirms_gets_no_lease(etcd):
    assert await etcd.grant_lease(60, timeout=60)
    with patch.object(RpcClient, "call", side_effect=UnavailableError), pytest.raises(EtcdUnavailableError):
        await etcd.grant_lease(60, timeout=60)


async def test_write_that_only_the_reachable_member_applies_is_not_acknowledged(etcd, damaged_value):
    with pytest.raises(EtcdUnavailableError):
        await etcd.transact([Compare.value("key", damaged_value)], [Put("other", b"")], timeout=10)
