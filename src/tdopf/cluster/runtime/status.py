"""The status call that every node with an RPC port answers."""

from types import NoneType
from typing import Any

import msgspec

from tdopf.cluster.transport.method import Method


class NodeStatus(msgspec.Struct, frozen=True):
    pid: int | None = None  # Unknown for etcd members and gateways, which have no RPC port.
    details: dict[str, Any] = {}


GET_STATUS = Method("node.get_status", NoneType, NodeStatus)
