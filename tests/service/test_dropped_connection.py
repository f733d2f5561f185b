import ctypes
import socket
import struct
from concurrent.futures import wait

import pytest

from tdopf.api.probes import start_thread
from tdopf.client import Client

SO_ATTACH_FILTER, BPF_RET = 26, 6


def drop_incoming_packets(client_socket):
    drop_instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_instruction))
    client_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="probes cannot tell a dropped connection from a slow one")
def test_client_replaces_a_dropped_connection_before_its_timeout(cluster):
    with Client(cluster.urls[0], cluster.tokens.read, timeout=600) as client:
        responses = []
        client._gateways._session.event_hooks["response"].append(responses.append)
        client.list_grids()
        for response in responses:
            drop_incoming_packets(response.extensions["network_stream"].get_extra_info("socket"))
        assert wait([start_thread(client.list_grids)], timeout=5).done
