"""Encoded bodies, unusual names and malformed requests, and clients that stop reading."""

import asyncio
import fcntl
import gzip
import io
import socket
import sys
import termios
import zlib
from contextlib import ExitStack
from unittest.mock import AsyncMock, MagicMock, patch

import msgspec
import pandas
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tdopf.api.errors import InvalidRequestError
from tdopf.cluster.transport.method import RpcError
from tdopf.service import grid_upload, responses
from tdopf.service.content_encoding import decode_body
from tdopf.service.errors import HttpError
from tdopf.service.limits import GatewaySettings
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf


@pytest.mark.parametrize(
    ("encoding", "compress"),
    [
        ("gzip", gzip.compress),
        ("GZIP", lambda data: gzip.compress(data[:30]) + gzip.compress(data[30:])),
        ("deflate", zlib.compress),
        ("deflate", lambda data: zlib.compress(data, wbits=-zlib.MAX_WBITS)),
    ],
)
def test_compressed_table_is_accepted_only_whole(client, http, grid, encoding, compress):
    path, headers = f"/v1/grids/{grid}/forecasts/{format_interval(0)}", {"Content-Encoding": encoding}
    body = compress(table := encode_forecast(0.875) + b"\n" * (1 << 20))
    for damaged in (body[:-1], body[:-9], body[: len(body) // 2], body + b"trailing bytes", b""):
        assert http.put(path, content=damaged, headers=headers).status_code == 400
    assert http.put(path, content=body, headers=headers).status_code == 202
    assert client.read_forecast(grid, format_interval(0)) == table


@pytest.mark.parametrize("surplus_size", [0, 1, 2, 100, 257])
@pytest.mark.parametrize("window_bits", [zlib.MAX_WBITS, -zlib.MAX_WBITS])
def test_deflate_body_that_ends_just_after_an_output_chunk_is_whole(window_bits, surplus_size):
    expected = b"\n" * ((1 << 18) + surplus_size)

    async def generate_chunks():
        yield b""
        yield zlib.compress(expected, wbits=window_bits)

    async def read_body():
        return b"".join([chunk async for chunk in decode_body(generate_chunks(), "deflate")])

    assert asyncio.run(read_body()) == expected


@pytest.mark.parametrize(
    ("headers", "query", "expected_status"),
    [
        ({"Content-Encoding": "br"}, "", 415),
        ({"Content-Range": "bytes 0-49/100"}, "", 400),
        ({"Expect": "unknown"}, "", 417),
        ({"Padding": "x" * 10_000}, "", 400),
        ({}, "x" * 10_000, 400),
    ],
    ids=["encoding", "range", "expectation", "header", "URL"],
)
def test_refusal_of_a_malformed_request_is_json(http, grid, headers, query, expected_status):
    reply = http.post(f"/v1/grids/{grid}/studies?{query}", content=encode_forecast(), headers=headers)
    assert reply.status_code == reply.json()["status_code"] == expected_status


def test_name_that_no_grid_or_case_can_have_is_refused(http, grid):
    assert http.delete("/v1/grids/%23token:read").status_code == 404
    assert (
        http.get(f"/v1/grids/{grid}/studies", params={"before": "study-a/" + "b" * 5000})
        .json()["error"]
        .startswith("no study")
    )
    for name, cause in (("9999-12-31T23:59:59.999999Z-r1", "is after"), ("2016-12-31T23:59:60Z", "leap second")):
        reply = http.get(f"/v1/grids/{grid}/forecasts/{name}")
        assert reply.status_code == 422 and cause in reply.text


def test_progress_and_paging_accept_latest(client, grid):
    first, case = (publish_forecast(client, grid, index).case for index in range(2))
    assert client.list_cases(grid, before="latest") == [first]
    for studies, before in ((True, first.case_id), (False, "study-a")):
        with pytest.raises(InvalidRequestError, match="is not the ID of a"):
            client.list_cases(grid, studies=studies, before=before)
    assert client.get_progress(grid, "latest").case_id == case.case_id


def test_data_frame_keeps_its_named_index_and_mixed_cells_are_bad_input(client, grid):
    frame = pandas.DataFrame({"feeder": ["*", None], "element": ["load.*", "bus.*"], "scale": [0.9, 0.8]})
    case = client.submit_study(grid, frame.set_index("feeder"))
    assert list(pandas.read_parquet(io.BytesIO(client.read_forecast(grid, case.case_id)))) == list(frame)
    with pytest.raises(InvalidRequestError, match="scale"):
        client.submit_study(grid, frame.assign(scale=[0.9, ""]))


def test_stalled_csv_downloads_block_no_view_and_no_other_token(cluster, client, http, tmp_path):
    run_tdopf(
        "generate", tmp_path, "--buses", 30, "--feeders", 6, "--nodes", "1000:1000", "--forecasts", 1, "--processes", 1
    )
    grid = client.add_grid(tmp_path).grid.name
    publish_forecast(client, grid, 0, next((tmp_path / "forecasts").iterdir()))
    path, address = f"/v1/grids/{grid}/results/latest", (http.base_url.host, http.base_url.port)
    with ExitStack() as connections:
        for _ in range(128):
            connection = connections.enter_context(socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)  # Loopback otherwise buffers the file.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
            connection.connect(address)
            headers = f"Host: localhost\r\nAuthorization: Bearer {cluster.tokens.read}\r\n\r\n"
            connection.sendall(f"GET {path}/nodes.csv HTTP/1.1\r\n{headers}".encode())
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        assert [http.get(f"{path}/{view}").status_code for view in ("binding-limits", "ders.csv")] == [200, 200]


def test_client_that_stops_reading_is_disconnected(monkeypatch):
    async def wait_for_reader(_):
        await asyncio.Event().wait()

    monkeypatch.setattr(responses, "_WRITE_TIMEOUT_SECONDS", 0.01)
    request, response = MagicMock(), AsyncMock(write=wait_for_reader)
    with pytest.raises(HttpError, match="the client read under"):
        asyncio.run(responses.write_body(request, response, b"data"))
    request.transport.abort.assert_called_once()


def test_grid_is_not_imported_while_a_host_runs_an_earlier_release(tmp_path):
    async def read_events():
        return [event async for event in grid_upload.import_grid(gateway, "grid", tmp_path / "bundle")]

    gateway = MagicMock()
    gateway.context.directory.have_hosts_reached.return_value = False
    gateway.context.config.hosts = [MagicMock()]
    gateway.context.rpc.call = AsyncMock(side_effect=RpcError("unknown method"))
    with pytest.raises(HttpError, match="until every host is upgraded"):
        asyncio.run(read_events())


@pytest.mark.parametrize(
    "settings",
    [
        {"writes_per_second": 0},
        {"reads_per_second": float("nan")},
        {"max_forecast_bytes": -1},
        {"max_bundle_bytes": 1 << 40},
    ],
)
def test_gateway_setting_outside_its_range_is_refused(settings):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(settings, GatewaySettings)


@pytest.mark.anyio
async def test_send_buffer_holds_less_than_the_bytes_that_one_write_timeout_covers(monkeypatch):
    """Otherwise a write waits for the client to read a part of that buffer, and a steady reader exceeds the timeout."""

    async def serve_download(request):
        response = web.StreamResponse()
        with patch.object(request.transport, "abort"), pytest.raises(HttpError):
            await responses.write_body(request, response, bytes(20 << 20))
        descriptor = request.transport.get_extra_info("socket").fileno()
        queued_bytes.set_result(int.from_bytes(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)), sys.byteorder))
        request.transport.abort()
        return response

    monkeypatch.setattr(responses, "_WRITE_TIMEOUT_SECONDS", 1.0)
    queued_bytes = asyncio.get_running_loop().create_future()
    async with RawTestServer(serve_download) as server:
        with socket.create_connection((server.host, server.port)) as connection:
            connection.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert await asyncio.wait_for(queued_bytes, 60) < responses._CHUNK_BYTES
