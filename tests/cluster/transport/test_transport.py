import asyncio
import random
import socket
from types import NoneType, SimpleNamespace

import numpy as np
import pytest

from tdopf.cluster.config.schema import Address
from tdopf.cluster.transport import client as client_module
from tdopf.cluster.transport import connection
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.connection import HEADER, FrameKind
from tdopf.cluster.transport.method import Method, RemoteError, UnavailableError
from tdopf.cluster.transport.server import RpcServer
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.cluster.transport.versions import PROTOCOL_NAMES
from tdopf.formats.codec import decode_value, encode_value
from testbed.cluster import wait_until_async

pytestmark = pytest.mark.anyio

TIMEOUT = 60
ECHO_BYTES = Method("echo_bytes", memoryview, memoryview)
DOUBLE_ARRAY = Method("double_array", np.ndarray, np.ndarray)
RECORD_NUMBER = Method("record_number", int, NoneType)
WAIT_FOR_RELEASE = Method("wait_for_release", NoneType, bool)
INVERT_NUMBER = Method("invert_number", int, float)


@pytest.fixture
async def peer(create_identity):
    """A bound server that has not started to accept connections, and a client of the same cluster."""
    identity, numbers, release, tasks = create_identity("cluster"), [], asyncio.Event(), BackgroundTasks()
    handlers = {
        ECHO_BYTES: lambda data: data,
        DOUBLE_ARRAY: lambda array: 2 * array,
        RECORD_NUMBER: numbers.append,
        WAIT_FOR_RELEASE: lambda _: release.wait(),
        INVERT_NUMBER: lambda number: 1 / number,
    }

    def bind_server(port):
        return RpcServer(Address("127.0.0.1", port), identity.create_tls_context(server_side=True), handlers)

    server, client = bind_server(0), RpcClient(identity.create_tls_context(server_side=False))

    def call(method, request, timeout=TIMEOUT):
        return client.call(server.address, method, request, timeout=timeout)

    yield SimpleNamespace(
        identity=identity,
        numbers=numbers,
        release=release,
        tasks=tasks,
        server=server,
        client=client,
        bind_server=bind_server,
        call=call,
    )
    client.close()
    await tasks.cancel_all()


@pytest.fixture
async def serving_peer(peer):
    peer.tasks.start(peer.server.serve())
    return peer


async def open_raw_connection(peer):
    tls_context = peer.identity.create_tls_context(server_side=False)
    tls_context.set_alpn_protocols(PROTOCOL_NAMES)
    return await asyncio.open_connection(*peer.server.address, ssl=tls_context)


async def test_frames_of_every_size_arrive_intact(serving_peer):
    sizes = [0, 1, *range(16_340, 16_400), 1 << 20, (1 << 20) + 16_384, 9_000_001]
    payloads = [random.Random(size).randbytes(size) for size in sizes]
    replies = await asyncio.gather(*(serving_peer.call(ECHO_BYTES, memoryview(data)) for data in payloads))
    assert [bytes(reply) for reply in replies] == payloads


async def test_encoded_request_can_be_sent_repeatedly(serving_peer):
    request = DOUBLE_ARRAY.encode_request(np.eye(3))
    for _ in range(2):
        np.testing.assert_array_equal(await serving_peer.call(DOUBLE_ARRAY, request), 2 * np.eye(3))


async def test_requests_start_in_the_order_sent(serving_peer):
    await asyncio.gather(*(serving_peer.call(RECORD_NUMBER, number) for number in range(500)))
    assert serving_peer.numbers == list(range(500))


async def test_slow_call_does_not_delay_later_calls(serving_peer):
    slow_call = serving_peer.call(WAIT_FOR_RELEASE, None)
    assert await serving_peer.call(INVERT_NUMBER, 4) == 0.25
    assert not slow_call.done()
    serving_peer.release.set()
    assert await slow_call


async def test_late_reply_is_not_delivered_to_another_call(serving_peer):
    await serving_peer.call(INVERT_NUMBER, 1)
    with pytest.raises(UnavailableError, match=r"wait_for_release to .* no reply within 0.01 s"):
        await serving_peer.call(WAIT_FOR_RELEASE, None, timeout=0.01)
    serving_peer.release.set()
    assert await serving_peer.call(INVERT_NUMBER, 2) == 0.5


@pytest.mark.parametrize(
    ("method", "request_value", "error_type"),
    [
        (INVERT_NUMBER, 0, "ZeroDivisionError"),
        (INVERT_NUMBER, "text", "ValidationError"),
        (Method("unknown", int, int), 1, "NotImplementedError"),
        (Method("invert_number", int, str), 1, "ValidationError"),
    ],
)
async def test_failed_call_names_the_error_and_keeps_the_connection(serving_peer, method, request_value, error_type):
    other_call = serving_peer.call(WAIT_FOR_RELEASE, None)
    with pytest.raises(RemoteError) as failure:
        await serving_peer.call(method, request_value)
    assert failure.value.error_type == error_type
    serving_peer.release.set()
    assert await other_call


async def test_lost_connection_fails_pending_calls_and_the_next_call_reconnects(serving_peer):
    pending_call = serving_peer.call(WAIT_FOR_RELEASE, None, timeout=3600)
    await serving_peer.call(INVERT_NUMBER, 1)
    await serving_peer.tasks.cancel_all()
    serving_peer.tasks.start(serving_peer.bind_server(serving_peer.server.address.port).serve())
    with pytest.raises(UnavailableError):
        await pending_call
    assert await serving_peer.call(INVERT_NUMBER, 2) == 0.5


async def test_request_that_ends_while_queued_is_never_sent(peer):
    peer.call(RECORD_NUMBER, 1).cancel()
    with pytest.raises(UnavailableError):
        await peer.call(RECORD_NUMBER, 2, timeout=0.01)
    peer.tasks.start(peer.server.serve())
    await peer.call(RECORD_NUMBER, 3)
    assert peer.numbers == [3]


async def test_peer_that_stops_reading_neither_blocks_the_sender_nor_grows_its_queue(serving_peer, monkeypatch):
    monkeypatch.setattr(connection, "MAX_QUEUED_BYTES", 20_000_000)
    request = ECHO_BYTES.encode_request(memoryview(bytes(8_000_000)))
    tls_context = serving_peer.identity.create_tls_context(server_side=True)
    tls_context.set_alpn_protocols(PROTOCOL_NAMES)
    with tls_context.wrap_socket(socket.create_server(("127.0.0.1", 0)), server_side=True) as listener:
        address = Address(*listener.getsockname())
        calls = [serving_peer.client.call(address, ECHO_BYTES, request, timeout=TIMEOUT)]
        with (await asyncio.to_thread(listener.accept))[0]:
            while not calls[-1].done():
                assert len(calls) < 20
                assert await serving_peer.call(INVERT_NUMBER, 1) == 1
                calls.append(serving_peer.client.call(address, ECHO_BYTES, request, timeout=TIMEOUT))
            with pytest.raises(UnavailableError, match="send queue is full"):
                await calls[-1]


async def test_peer_without_a_common_protocol_version_is_named_as_another_tdopf_version(serving_peer):
    serving_peer.server._tls_context.set_alpn_protocols(["tdopf/999"])
    with pytest.raises(UnavailableError, match="another tdopf version, which speaks none of tdopf/"):
        await serving_peer.call(RECORD_NUMBER, 1)
    assert not serving_peer.numbers


async def test_silent_connection_is_replaced_without_failing_its_pending_calls(serving_peer, monkeypatch):
    monkeypatch.setattr(client_module, "SILENCE_TIMEOUT_SECONDS", 0.01)
    await serving_peer.call(INVERT_NUMBER, 1)
    long_call = serving_peer.call(WAIT_FOR_RELEASE, None)
    with pytest.raises(UnavailableError):
        await serving_peer.call(WAIT_FOR_RELEASE, None, timeout=0.05)
    await serving_peer.call(INVERT_NUMBER, 1)
    assert len(serving_peer.server._connections) == 2
    serving_peer.release.set()
    assert await long_call
    await wait_until_async(lambda: len(serving_peer.server._connections) == 1)


async def test_oversized_request_is_refused_by_the_sender(serving_peer, monkeypatch):
    monkeypatch.setattr(connection, "MAX_FRAME_BYTES", 1000)
    with pytest.raises(UnavailableError, match="exceeds the limit of 1000 bytes"):
        await serving_peer.call(ECHO_BYTES, memoryview(bytes(2000)))


async def test_oversized_frame_header_closes_the_connection(serving_peer):
    reader, writer = await open_raw_connection(serving_peer)
    writer.write(HEADER.pack(connection.MAX_FRAME_BYTES + 1, 0, FrameKind.REQUEST, 0))
    assert await reader.read() == b""
    writer.close()
    assert await serving_peer.call(INVERT_NUMBER, 1) == 1


@pytest.mark.parametrize("record_length", [1, 5, 1000])
async def test_frame_boundaries_need_not_match_tls_records(serving_peer, record_length):
    reader, writer = await open_raw_connection(serving_peer)
    name = INVERT_NUMBER.name.encode()
    data = b"".join(HEADER.pack(1, n, FrameKind.REQUEST, len(name)) + name + encode_value(n) for n in (1, 2, 4))
    for start in range(0, len(data), record_length):
        writer.write(data[start : start + record_length])
    for number in (1, 2, 4):
        length, call_id, _, _ = HEADER.unpack(await reader.readexactly(HEADER.size))
        assert (call_id, decode_value(await reader.readexactly(length), float)) == (number, 1 / number)
    writer.close()


@pytest.mark.parametrize("has_large_reply", [False, True])
async def test_only_a_large_reply_outlasts_its_timeout_and_only_while_it_arrives(peer, monkeypatch, has_large_reply):
    loop, accepted = asyncio.get_running_loop(), asyncio.Queue()
    tls_context = peer.identity.create_tls_context(server_side=True)
    tls_context.set_alpn_protocols(PROTOCOL_NAMES)
    method, body = Method("read", NoneType, bytes, has_large_reply=has_large_reply), encode_value(bytes(100))
    async with await asyncio.start_server(
        lambda *pair: accepted.put_nowait(pair), "127.0.0.1", ssl=tls_context
    ) as server:
        address = Address(*server.sockets[0].getsockname())
        answered, unanswered = (peer.client.call(address, method, None, timeout=TIMEOUT) for _ in range(2))
        _, writer = await accepted.get()
        (channel,), get_time, skipped = peer.client._open_channels, loop.time, [0.0]
        monkeypatch.setattr(loop, "time", lambda: get_time() + skipped[0])
        for part in (HEADER.pack(len(body), 0, FrameKind.REPLY, 0) + body[:1], body[1:2], body[2:3]):
            send_time = loop.time()
            writer.write(part)
            await wait_until_async(lambda start=send_time: channel.connection.last_partial_frame_time >= start)
            skipped[0] += 0.6 * TIMEOUT
            await asyncio.sleep(0.01)
        writer.write(body[3:])
        await asyncio.wait([answered])
        assert (answered.exception() is None) == has_large_reply
        skipped[0] += TIMEOUT
        with pytest.raises(UnavailableError, match="no reply within 60 s"):
            await unanswered
        writer.transport.abort()
