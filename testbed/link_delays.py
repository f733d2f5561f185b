"""Delays the packets between the hosts of a ``VirtualNetwork``, in user space: not every kernel has ``netem``."""

import fcntl
import heapq
import itertools
import os
import select
import socket
import struct
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager

from testbed.network import VirtualNetwork

_DEVICE = "delay0"
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
_MAX_PACKET_BYTES = 1 << 16
_DESTINATION_SLICE = slice(16, 20)  # Of an IPv4 header.
_POLL_SECONDS = 0.1

# By the source's descriptor and the destination's address: the destination's descriptor, and the delay in seconds.
_Routes = dict[tuple[int, bytes], tuple[int, float]]


@contextmanager
def delay_links(network: VirtualNetwork, round_trip_seconds: Mapping[tuple[str, str], float]) -> Iterator[None]:
    """Give each pair of hosts its round trip. The bridge's namespace reaches every host without a delay."""
    with ExitStack() as stack:
        descriptors = {}
        for host in {host for link in round_trip_seconds for host in link}:
            with network.enter_namespace(host):
                descriptors[host] = descriptor = os.open("/dev/net/tun", os.O_RDWR)
            stack.callback(os.close, descriptor)  # This deletes the device and its routes.
            fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", _DEVICE.encode(), _IFF_TUN | _IFF_NO_PI))
            network.run_ip(host, f"link set {_DEVICE} txqueuelen 10000 up")
        routes: _Routes = {}
        for link, seconds in round_trip_seconds.items():
            for source, destination in (link, link[::-1]):
                address = network.addresses[destination]
                routes[descriptors[source], socket.inet_aton(address)] = descriptors[destination], seconds / 2
                # The route of ``cut_links`` has a lower metric, and so takes precedence.
                network.run_ip(source, f"route add {address}/32 dev {_DEVICE} src {network.addresses[source]} metric 1")
        is_stopped = threading.Event()
        thread = threading.Thread(target=_forward_packets, args=(routes, is_stopped))
        thread.start()
        stack.callback(thread.join)
        stack.callback(is_stopped.set)
        yield


def _forward_packets(routes: _Routes, is_stopped: threading.Event) -> None:
    descriptors, sequence_numbers = list({descriptor for descriptor, _ in routes}), itertools.count()
    queue: list[tuple[float, int, int, bytes]] = []
    while not is_stopped.is_set():
        timeout_seconds = max(queue[0][0] - time.monotonic(), 0.0) if queue else _POLL_SECONDS
        for descriptor in select.select(descriptors, [], [], timeout_seconds)[0]:
            packet = os.read(descriptor, _MAX_PACKET_BYTES)
            if route := routes.get((descriptor, packet[_DESTINATION_SLICE])):
                heapq.heappush(queue, (time.monotonic() + route[1], next(sequence_numbers), route[0], packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[2:])
