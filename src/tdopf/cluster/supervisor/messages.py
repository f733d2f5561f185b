"""The RPC methods of a supervisor, and the events of its fork server."""

from types import NoneType

import msgspec

from tdopf.cluster.config.schema import ClusterConfig
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.transport.method import Method


class ForkEvent(msgspec.Struct, frozen=True):
    """A node has started, or has ended with ``exit_status`` (the negated signal number if it was killed)."""

    node_name: str
    pid: int
    exit_status: int | None = None


GET_PROCESSES = Method("supervisor.get_processes", NoneType, list[ProcessState])
# Both take a node name. A stopped node stays down until it is started or its supervisor restarts.
STOP_NODE = Method("supervisor.stop_node", str, NoneType)
START_NODE = Method("supervisor.start_node", str, NoneType)
GET_CONFIG_REVISION = Method("supervisor.get_config_revision", NoneType, int)
GET_CONFIG = Method("supervisor.get_config", NoneType, ClusterConfig)
ADOPT_CONFIG = Method("supervisor.adopt_config", ClusterConfig, NoneType)
