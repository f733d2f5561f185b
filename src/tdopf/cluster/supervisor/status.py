"""The state of a whole cluster, from its supervisors and from probing each node."""

import asyncio
import shlex
import time
from collections.abc import Awaitable, Sequence, Set
from typing import Any, Literal

import msgspec

from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role
from tdopf.cluster.etcd.process import EtcdSettings
from tdopf.cluster.etcd.recovery import Survey, survey_members
from tdopf.cluster.etcd.recovery_plan import Assurance, RecoveryBlockedError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.logs import read_log_tail
from tdopf.cluster.runtime.process import ProcessState
from tdopf.cluster.runtime.status import NodeStatus
from tdopf.cluster.supervisor.config_exchange import pull_config
from tdopf.cluster.supervisor.daemon import SUPERVISOR_NAME, get_supervisor_pid
from tdopf.cluster.supervisor.messages import GET_PROCESSES, STOPPED_PROBLEM, ClusterError
from tdopf.cluster.supervisor.status_tokens import read_current_tokens
from tdopf.cluster.transport.tasks import cancel_tasks

# The first start after installation compiles the solver's kernels.
READY_TIMEOUT_SECONDS = 900.0

_POLL_SECONDS = 0.1
_TOKENS_TIMEOUT_SECONDS = 15.0
_MAX_START_FAILURES = 3
_RESUME_POLL_SECONDS = 1.0
_RESUME_POLL_COUNT = 3  # The probes of one survey are not simultaneous, so a single one may mislead.
# A storage node serves while it copies its peers' blobs, which can take days, or never end on a full disk.
_MAX_COPY_WAIT_SECONDS = 15.0


class NodeReport(msgspec.Struct, frozen=True):
    name: str
    role: Role
    pid: int | None
    failure_domain: str
    data_dir: str | None  # On the node's own host; None if its supervisor is unreachable.
    host: str
    address: str
    state: Literal["ready", "draining", "not_ready", "down"]
    restart_count: int
    problem: str
    details: dict[str, Any]
    storage_group: int | None  # None for the other roles.
    site: str
    is_on_witness: bool


class ClusterStatus(msgspec.Struct, frozen=True):
    ready: bool
    urls: list[str]
    token: str | None  # The admin token.
    tokens: Tokens | None  # None unless a majority confirms them.
    ca_file: str
    nodes: list[NodeReport]
    resume_command: str | None  # Set if etcd has no quorum, and cannot regain it without the operator or more hosts.


async def get_process_states(context: ClusterContext) -> dict[str, ProcessState]:
    """Return the state of each node whose supervisor answers."""
    addresses = [host.address for host in context.config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_PROCESSES, None, timeout=3.0)
    return {state.name: state for reply in replies.values() for state in reply}


async def get_cluster_status(context: ClusterContext) -> ClusterStatus:
    await pull_config(context)
    config = context.config
    tokens, processes, statuses, resume_command = await asyncio.gather(
        read_current_tokens(context),
        get_process_states(context),
        context.get_node_statuses(config.nodes),
        _find_resume_command(context),
    )
    nodes = [_build_report(config, node, processes.get(node.name), statuses[node.name]) for node in config.nodes]
    are_nodes_ready = all(node.state in ("ready", "draining") and node.name in processes for node in nodes)
    if are_nodes_ready and tokens is None:  # etcd is slow, or the first read preceded the start of the last node.
        tokens = await read_current_tokens(context, _TOKENS_TIMEOUT_SECONDS)
    return ClusterStatus(
        ready=are_nodes_ready and (tokens is not None or not config.get_nodes(Role.GATEWAY)),
        urls=config.get_gateway_urls(),
        token=tokens.admin if tokens else None,
        tokens=tokens,
        ca_file=str(context.directory.authority_certificate_path),
        nodes=nodes,
        resume_command=resume_command,
    )


async def wait_until_ready(
    context: ClusterContext, nodes: Sequence[NodeConfig], timeout: float = READY_TIMEOUT_SECONDS
) -> None:
    """Return once each of ``nodes`` has served, or is held down by ``stop_node``.

    Fails early if one keeps crashing or this host's supervisor exits.
    """
    directory, deadline = context.directory, time.monotonic() + timeout
    supervisor_log_path = directory.get_log_path(SUPERVISOR_NAME)
    copy_deadline = time.monotonic() + _MAX_COPY_WAIT_SECONDS
    initial_failure_counts: dict[str, int] = {}
    while True:
        processes = await get_process_states(context)
        stopped_names = {name for name, state in processes.items() if state.problem == STOPPED_PROBLEM}
        nodes = [node for node in nodes if node.name not in stopped_names]
        running = [node for node in nodes if node.name in processes and processes[node.name].pid is not None]
        statuses = await context.get_node_statuses(running)
        accepts_copying = time.monotonic() > copy_deadline
        nodes = [node for node in nodes if not _has_started(statuses.get(node.name), accepts_copying)]
        if not nodes:
            return
        # A copy of a host's directory has no supervisor of its own.
        silent_hosts = {node.host for node in nodes if node.name not in processes}
        is_silent = directory.host_name_path.exists() and directory.read_host_name() in silent_hosts
        if is_silent and get_supervisor_pid(directory) is None:
            raise ClusterError(
                f"the supervisor has exited; {supervisor_log_path}:\n{read_log_tail(supervisor_log_path)}"
            )
        pending = [processes.get(node.name) or _describe_unreachable(node) for node in nodes]
        for state in pending:
            initial_count = initial_failure_counts.setdefault(state.name, state.failure_count)
            if state.failure_count - initial_count >= _MAX_START_FAILURES:
                path = directory.get_log_path(state.name)
                path = path if path.exists() else supervisor_log_path
                host_name = context.config.get_node(state.name).host
                log = f"{path}:\n{read_log_tail(path)}" if path.exists() else f"see the logs on host {host_name}"
                raise ClusterError(f"{state.name} fails to start: {state.problem}; {log}")
        if time.monotonic() > deadline:
            problems = "; ".join(f"{state.name}: {state.problem or 'not serving'}" for state in pending[:10])
            raise ClusterError(f"{len(nodes)} nodes are not ready after {timeout:g} s: {problems}")
        await asyncio.sleep(_POLL_SECONDS)


def _has_started(status: NodeStatus | None, accepts_copying: bool) -> bool:
    return status is not None and (status.is_ready or (accepts_copying and status.details.get("is_copying", False)))


async def wait_until_ready_or_blocked(
    context: ClusterContext, readiness: Awaitable[None], member_names: Set[str]
) -> str | None:
    """Return None after ``readiness``, or the command for which etcd waits although ``member_names`` are reachable."""
    ready = asyncio.ensure_future(readiness)
    blocked = asyncio.create_task(_wait_for_resume_command(context, member_names))
    try:
        await asyncio.wait([ready, blocked], return_when=asyncio.FIRST_COMPLETED)
        return ready.result() if ready.done() else blocked.result()
    finally:
        await cancel_tasks([ready, blocked])


async def _wait_for_resume_command(context: ClusterContext, member_names: Set[str]) -> str:
    blocked_count = 0
    while True:
        await asyncio.sleep(_RESUME_POLL_SECONDS)
        survey = await survey_members(context.config, context.rpc)
        command = None if survey.errors.keys() & member_names else _format_resume_command(context, survey)
        blocked_count = blocked_count + 1 if command else 0
        if command and blocked_count >= _RESUME_POLL_COUNT:
            return command


async def _find_resume_command(context: ClusterContext) -> str | None:
    return _format_resume_command(context, await survey_members(context.config, context.rpc))


def _format_resume_command(context: ClusterContext, survey: Survey) -> str | None:
    try:
        if survey.needs_recovery(is_election_overdue=False):
            survey.check_feasibility(context.config.get_settings("etcd", EtcdSettings).assurance)
    except RecoveryBlockedError as error:
        if error.required_assurance:
            options = ["--accept-data-loss"] if error.required_assurance is Assurance.LOSS_IS_ACCEPTED else []
            return shlex.join(["tdopf", "cluster", "resume", *options, "--data-dir", str(context.directory.path)])
    return None


def _describe_unreachable(node: NodeConfig) -> ProcessState:
    return ProcessState(node.name, problem=f"the supervisor of host {node.host} is not reachable")


def _build_report(
    config: ClusterConfig, node: NodeConfig, process: ProcessState | None, status: NodeStatus | None
) -> NodeReport:
    process = process or _describe_unreachable(node)
    is_ready = status is not None and status.is_ready
    return NodeReport(
        name=node.name,
        role=node.role,
        pid=process.pid,
        failure_domain=node.failure_domain,
        data_dir=process.data_directory,
        host=node.host,
        address=str(node.address),
        state=("draining" if node.draining else "ready") if is_ready else ("not_ready" if process.pid else "down"),
        restart_count=process.restart_count,
        problem="copying from the other replicas" if status and status.details.get("is_copying") else process.problem,
        details=status.details if status else {},
        storage_group=node.storage_group if node.role is Role.STORAGE else None,
        site=config.get_site(node),
        is_on_witness=node.host == config.witness_name,
    )
