"""The status call that every node with an RPC port answers, and those that only supervisors answer for their hosts."""

from types import NoneType
from typing import Any

import msgspec

from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.versions import BUILD_ID


class NodeStatus(msgspec.Struct, frozen=True):
    pid: int | None = None  # Unknown for etcd members and gateways, which have no RPC port.
    details: dict[str, Any] = {}
    build: str = BUILD_ID  # Always encoded, so a decoded status has the answering node's.

    @property
    def is_ready(self) -> bool:
        return not self.details.get("is_catching_up", False)


GET_STATUS = Method("node.get_status", NoneType, NodeStatus)
# Takes the name of a gateway on the supervisor's host, a path and a timeout. Returns the HTTP status code, or 0.
PROBE_GATEWAY = Method("supervisor.probe_gateway", tuple[str, str, float], int)
# Returns the Unix time at which each of the host's certificates expires, by its file name.
GET_CERTIFICATE_EXPIRY = Method("supervisor.get_certificate_expiry", NoneType, dict[str, float])
