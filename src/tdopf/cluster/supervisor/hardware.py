"""What the kernel reports about the machine, and a copy or a snapshot of its disk does not preserve."""

import asyncio
import logging
import socket
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

logger = logging.getLogger(__name__)

NETWORK_DEVICE_DIRECTORY = Path("/sys/class/net")

_NETLINK_KOBJECT_UEVENT = 15
_KERNEL_EVENT_GROUP = 1
_MAX_EVENT_BYTES = 8192


def read_hardware_addresses() -> frozenset[str]:
    """Return the MAC addresses of the network adapters. A bridge or a container's interface has no ``device``."""
    addresses = set()
    for path in NETWORK_DEVICE_DIRECTORY.glob("*/device"):
        with suppress(OSError):
            addresses.add(path.with_name("address").read_text().strip())
    return frozenset(addresses - {""})


def open_kernel_events() -> socket.socket:
    events = socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, _NETLINK_KOBJECT_UEVENT)
    events.bind((0, _KERNEL_EVENT_GROUP))
    return events


async def watch_vm_generation(report_change: Callable[[], None]) -> None:
    """Call ``report_change`` whenever the hypervisor has resumed this machine from a snapshot, or cloned it."""
    try:
        events = open_kernel_events()
    except OSError as error:
        logger.warning("cannot receive the kernel's events of a restored snapshot", extra={"error": str(error)})
        return
    with events:
        while True:
            with suppress(OSError):  # A burst of other devices' events has overflowed the buffer.
                event = await asyncio.get_running_loop().sock_recv(events, _MAX_EVENT_BYTES)
                if b"NEW_VMGENID=1" in event.split(b"\0"):
                    report_change()
