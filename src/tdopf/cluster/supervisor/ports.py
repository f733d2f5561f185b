"""Addresses for a one-machine cluster that collide with no other cluster on that machine."""

import ipaddress
import random
import secrets
import socket
from collections.abc import Iterable

from tdopf.cluster.config.schema import Address
from tdopf.model.errors import InputError

GATEWAY_HOSTNAME = "127.0.0.1"

# Below the kernel's ephemeral range, so that no outgoing connection takes the port of a restarting gateway.
_GATEWAY_PORTS = range(20_000, 32_000)


def choose_loopback_hostname() -> str:
    """Return a random address in 127.0.0.0/8. A cluster's internal ports are all on an address of its own."""
    return str(ipaddress.IPv4Address("127.1.0.0") + secrets.randbelow(254 << 16))


def is_port_free(address: Address) -> bool:
    with socket.socket(socket.AF_INET6 if ":" in address.host else socket.AF_INET) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(address)
        except OSError:
            return False
    return True


def sample_gateway_ports() -> list[int]:
    return random.SystemRandom().sample(_GATEWAY_PORTS, 100)


def reserve_gateway_port(candidates: Iterable[int], hostname: str = GATEWAY_HOSTNAME) -> tuple[int, socket.socket]:
    """Return the first free port of ``candidates``, and a lock that excludes other clusters while it stays open.

    The lock is a name in the abstract socket namespace, which the kernel releases when its last holder exits.
    """
    lock = socket.socket(socket.AF_UNIX)
    for port in candidates:
        if is_port_free(Address(hostname, port)):
            try:
                lock.bind(f"\0tdopf-gateway-port-{port}")
            except OSError:
                continue
            return port, lock
    lock.close()
    raise InputError(f"port {port} is not available on {hostname}: free it, or choose another with --port")
