"""Hosts in network namespaces of their own, on one bridge, with partitions between them. Requires root and `ip`."""

import ctypes
import os
import secrets
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

_BRIDGE = "bridge"
_SUBNET = "10.42.0"
_UNUSED_MAC_ADDRESS = "02:00:00:00:00:01"
_CLONE_NEWNET = 0x40000000


def _set_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, _CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), f"setns: {os.strerror(ctypes.get_errno())}")


class VirtualNetwork:
    def __init__(self, host_names: Iterable[str]) -> None:
        self.addresses = {name: f"{_SUBNET}.{index}" for index, name in enumerate(host_names, 1)}
        self.prefix = f"tdopf-{secrets.token_hex(4)}-"

    def run_ip(self, namespace: str, command: str) -> None:
        subprocess.run(["ip", "-netns", self.prefix + namespace, *command.split()], check=True)

    @contextmanager
    def enter_namespace(self, name: str) -> Iterator[None]:
        """Move this thread into the namespace. Threads and processes that it starts meanwhile stay there."""
        with Path("/proc/thread-self/ns/net").open() as original, Path("/run/netns", self.prefix + name).open() as new:
            _set_namespace(new.fileno())
            try:
                yield
            finally:
                _set_namespace(original.fileno())

    @contextmanager
    def cut_links(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Drop every packet between each pair of hosts, without an error to its sender."""
        with ExitStack() as stack:
            for link in links:
                for source, destination in (link, link[::-1]):
                    neighbour = f"{self.addresses[destination]} dev eth0"
                    self.run_ip(source, f"neighbour replace {neighbour} lladdr {_UNUSED_MAC_ADDRESS} nud permanent")
                    stack.callback(self.run_ip, source, f"neighbour delete {neighbour}")
                    self.run_ip(source, f"route add {neighbour}")  # A delayed link has another route.
                    stack.callback(self.run_ip, source, f"route delete {neighbour}")
            yield

    @contextmanager
    def limit_link(self, name: str, megabits_per_second: float) -> Iterator[None]:
        """Limit the rate of the host's link in both directions."""
        parameters = f"tbf rate {megabits_per_second}mbit burst 16k latency 50ms".split()
        with ExitStack() as stack:
            for namespace, device in ((name, "eth0"), (_BRIDGE, f"veth-{name}")):
                command, target = ["tc", "-netns", self.prefix + namespace, "qdisc"], ["dev", device, "root"]
                subprocess.run([*command, "add", *target, *parameters], check=True)
                stack.callback(subprocess.run, [*command, "delete", *target], check=True)
            yield


@contextmanager
def create_network(host_names: Iterable[str]) -> Iterator[VirtualNetwork]:
    """Run the block in the bridge's namespace, which reaches every host during any partition, and nothing else."""
    network = VirtualNetwork(host_names)
    with ExitStack() as stack:
        for name in (_BRIDGE, *network.addresses):
            subprocess.run(["ip", "netns", "add", network.prefix + name], check=True)
            stack.callback(subprocess.run, ["ip", "netns", "delete", network.prefix + name], check=True)
            network.run_ip(name, "link set lo up")
        # Without an address of its own, a bridge takes the lowest one of its ports.
        network.run_ip(_BRIDGE, "link add br0 address 02:00:00:00:00:02 up type bridge")
        network.run_ip(_BRIDGE, f"address add {_SUBNET}.254/24 dev br0")
        for name, address in network.addresses.items():
            network.run_ip(_BRIDGE, f"link add veth-{name} type veth peer name eth0 netns {network.prefix}{name}")
            network.run_ip(_BRIDGE, f"link set veth-{name} master br0 up")
            network.run_ip(name, f"address add {address}/24 dev eth0")
            network.run_ip(name, "link set eth0 up")
        with network.enter_namespace(_BRIDGE):
            yield network
