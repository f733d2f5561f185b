"""The RPC methods of a supervisor, and the events of its fork server."""

from types import NoneType
from typing import NamedTuple

import msgspec

from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.config.machines import MachineView
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.transport.method import Method

TAKEOVER_PROBLEM = "a takeover is unfinished; repeat `tdopf cluster take-over --accept-data-loss` on this host"
STOPPED_PROBLEM = "stopped by the operator"  # The ``ProcessState.problem`` of a node after ``STOP_NODE``.


class ClusterError(Exception):
    """The cluster did not reach the requested state."""


class VoteRequest(msgspec.Struct, frozen=True):
    predecessor: ClusterConfig
    ballot: int
    proposal: ClusterConfig | None = None  # None asks for a promise to accept no lower ballot.
    accepts_data_loss: bool = False  # A voter that has not caught up votes too.


class Vote(msgspec.Struct, frozen=True):
    """A supervisor's state in the choice of the successor of its configuration, which has ``revision``."""

    revision: int
    promised_ballot: int = 0
    accepted_ballot: int = 0
    accepted: ClusterConfig | None = None
    is_granted: bool = False  # In a reply: whether the request was granted.
    abstains: bool = False  # The voter has not caught up. In its file: an earlier file was lost.
    machine: MachineView = MachineView()  # In a reply: the voter's. In its file: the one that last caught up.
    is_incomplete: bool = False  # In a reply: the file was lost, or is a copy from another machine.


class MachineState(NamedTuple):
    """Increases throughout the life of a host, unless a machine is replaced or rolled back."""

    generation: int
    start_time_ns: int  # Of the supervisor.
    exchange_count: int  # Since that start.


class MachineReply(msgspec.Struct, frozen=True):
    states: dict[str, MachineState]  # By host name.
    generation: int  # Of the answering machine; 0 until it is registered.


class InstanceId(msgspec.Struct, frozen=True):
    host_name: str
    process_id: str  # Random.


class HostProbeRequest(msgspec.Struct, frozen=True):
    """``hostname`` and ``port`` are the address of the requester's host at the configuration's ``revision``."""

    host_name: str
    revision: int
    hostname: str
    port: int


class ForkEvent(msgspec.Struct, frozen=True):
    """A node has started, or has ended with ``exit_status`` (the negated signal number if it was killed)."""

    node_name: str
    pid: int
    exit_status: int | None = None


GET_PROCESSES = Method("supervisor.get_processes", NoneType, list[ProcessState])
# Both take a node name. A stopped node stays down until it is started or its supervisor restarts.
STOP_NODE = Method("supervisor.stop_node", str, NoneType)
START_NODE = Method("supervisor.start_node", str, NoneType)
RESTART_NODE = Method("supervisor.restart_node", str, NoneType)  # Completes even if the caller is killed.
EXCHANGE_MACHINES = Method("supervisor.exchange_machines", dict[str, MachineState], MachineReply)
# Lets the machine and its vote count without the other hosts. Takes whether the operator accepts a loss of data.
TRUST_MACHINE = Method("supervisor.trust_machine", bool, NoneType)
GET_INSTANCE_ID = Method("supervisor.get_instance_id", NoneType, InstanceId)
# Returns the supervisor that the callee reaches at the address of the requester's host, if any.
PROBE_HOST = Method("supervisor.probe_host", HostProbeRequest, list[InstanceId])
GET_CONFIG_REVISION = Method("supervisor.get_config_revision", NoneType, int)
GET_CONFIG_DIGEST = Method("supervisor.get_config_digest", NoneType, tuple[int, str])  # With the revision.
GET_CONFIG = Method("supervisor.get_config", NoneType, ClusterConfig)
GET_FILE_TOKENS = Method("supervisor.get_file_tokens", NoneType, Tokens)  # The host's tokens.json.
GET_CERTIFICATE = Method("supervisor.get_certificate", NoneType, bytes)  # The host's host.pem.
SET_CERTIFICATE = Method("supervisor.set_certificate", bytes, NoneType)  # It must be for the same key.
SET_AUTHORITY = Method("supervisor.set_authority", bytes, NoneType)  # The host's ca.pem, likewise.
LISTEN_AT = Method("supervisor.listen_at", Address, NoneType)  # Takes a further address of the host.
CHECK_MOVE_TARGET = Method("supervisor.check_move_target", NodeConfig, NoneType)
REQUEST_VOTE = Method("supervisor.request_vote", VoteRequest, Vote)
ADOPT_CONFIG = Method("supervisor.adopt_config", ClusterConfig, NoneType)
