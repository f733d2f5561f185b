"""Administrative changes to a running cluster."""

import asyncio
import itertools
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.errors import CatalogError
from tdopf.cluster.catalog.evidence import NAMED_SCOPE
from tdopf.cluster.catalog.named_tokens import recover_named_tokens
from tdopf.cluster.catalog.tokens import apply_revocations, compute_token_digest
from tdopf.cluster.collection.collector import mirror_manifests
from tdopf.cluster.config import layout
from tdopf.cluster.config.certificates import renew_own_certificates, require_authority
from tdopf.cluster.config.directory import Tokens
from tdopf.cluster.config.provisioning import get_host_directory, provision_host
from tdopf.cluster.config.schema import ClusterConfig, HostConfig, NodeConfig, Role, compute_majority, is_loopback
from tdopf.cluster.config.sites import assign_sites
from tdopf.cluster.etcd.membership import get_peer_urls
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.etcd.process import EtcdSettings
from tdopf.cluster.etcd.recovery import recover_cluster, survey_members
from tdopf.cluster.etcd.recovery_plan import Assurance, RecoveryBlockedError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.token_replacement import (
    is_etcd_awaiting_token_replacement,
    is_token_replacement_pending,
    set_token_replacement,
)
from tdopf.cluster.runtime.upgrade import announce_upgrade
from tdopf.cluster.storage.marks import synchronize_marks
from tdopf.cluster.storage.messages import StorageError
from tdopf.cluster.supervisor.config_changes import rebase_edit, update_config
from tdopf.cluster.supervisor.config_exchange import (
    PROBE_TIMEOUT_SECONDS,
    pull_config,
    synchronize_config,
    validate_successor,
)
from tdopf.cluster.supervisor.daemon import get_supervisor_pid
from tdopf.cluster.supervisor.host_certificates import renew_host_certificates, update_host_certificates
from tdopf.cluster.supervisor.messages import (
    GET_CONFIG_REVISION,
    GET_FILE_TOKENS,
    RESTART_NODE,
    START_NODE,
    STOP_NODE,
    TAKEOVER_PROBLEM,
    TRUST_MACHINE,
    ClusterError,
)
from tdopf.cluster.supervisor.ports import is_port_free
from tdopf.cluster.supervisor.status import wait_until_ready, wait_until_ready_or_blocked
from tdopf.cluster.supervisor.token_evidence import list_outdated_scopes, read_newest_generations
from tdopf.cluster.transport.method import Method, RpcError
from tdopf.filesystem.durability import remove_durably, write_durably
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

_MAX_RECOVERY_COUNT = 3
_COMMAND_TIMEOUT_SECONDS = 30.0
_TRUST_TIMEOUT_SECONDS = 5.0
_DRAIN_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.25
_STORAGE_TIMEOUT_SECONDS = 30.0


class Renewal(Struct, frozen=True):
    has_new_authority: bool  # The clients need the new ca.pem before their own expires.
    secrets_directories: dict[str, str]  # The files to copy to each host that was not reached, by its name.


async def stop_node(context: ClusterContext, node_name: str) -> None:
    await _call_node_supervisor(context, STOP_NODE, node_name)


async def start_node(context: ClusterContext, node_name: str) -> None:
    await _call_node_supervisor(context, START_NODE, node_name)


async def resume_cluster(context: ClusterContext, assurance: Assurance, *, keeps_tokens: bool = False) -> None:
    """Start etcd from the reachable members, on the operator's ``assurance``. A serving etcd is left alone.

    A loss may include a revocation. The tokens are then replaced, unless the storage nodes show that they are current,
    or do not contradict ``keeps_tokens``. A repetition completes a replacement that was interrupted.
    """
    if context.directory.has_pending_takeover() and len(context.config.hosts) == 1:
        raise ClusterError(f"cannot resume: {TAKEOVER_PROBLEM}")
    await synchronize_config(context)
    addresses, accepts_data_loss = (
        [host.address for host in context.config.hosts],
        assurance is Assurance.LOSS_IS_ACCEPTED,
    )
    await context.rpc.gather_replies(addresses, TRUST_MACHINE, accepts_data_loss, _TRUST_TIMEOUT_SECONDS)
    if not accepts_data_loss:
        await _wait_for_token_expiry(context)
    survey = await survey_members(context.config, context.rpc)
    needs_evidence = accepts_data_loss and not keeps_tokens
    scopes = (*Tokens.__struct_fields__, NAMED_SCOPE)
    required_generations = dict.fromkeys(scopes, math.inf)
    if needs_recovery := survey.needs_recovery(is_election_overdue=True):
        try:
            survey.check_feasibility(assurance)
            has_log = any(probe.disk.has_entries for probe in survey.probes.values())
            if accepts_data_loss:
                if has_log:
                    await _synchronize_storage_groups(context)
                await announce_upgrade(context)
            if needs_evidence:
                if has_log:
                    required_generations |= await read_newest_generations(context)
                await set_token_replacement(context, is_pending=True)
            await _recover_until_serving(context, set(survey.probes), assurance)
        except RecoveryBlockedError as error:
            advice = "pass --accept-data-loss to resume anyway" if error.required_assurance else "start more hosts"
            raise ClusterError(f"cannot resume: {error}; {advice}") from error
    await wait_until_ready(context, [context.config.get_node(name) for name in survey.probes])
    has_record = await is_token_replacement_pending(context)
    if not keeps_tokens and (
        (needs_evidence and needs_recovery) or (has_record and await is_etcd_awaiting_token_replacement(context))
    ):
        await _replace_saved_tokens(context, required_generations)
    elif needs_evidence and not (await context.etcd.get_prefix(keys.GRIDS)).items:
        # The directories that `cluster init` wrote start an empty etcd by themselves, with tokens of generation 0.
        await _replace_saved_tokens(context, dict.fromkeys(scopes, 1))
    else:
        await _replace_saved_tokens(context, {})
    if has_record:
        await set_token_replacement(context, is_pending=False)


async def _wait_for_token_expiry(context: ClusterContext) -> None:
    for attempt in itertools.count():
        survey = await survey_members(context.config, context.rpc)
        holders = survey.list_absent_token_holders()
        has_majority = len(survey.probes) > len(survey.errors)
        if not (holders and has_majority and survey.needs_recovery(is_election_overdue=True)):
            return
        if not attempt:
            logger.warning(
                "waiting until the host of %s returns, or the restart token that it may hold expires: at most %g s. "
                "If you will restore no disk image from this outage, --accept-data-loss --keep-tokens does not wait",
                ", ".join(holders),
                context.config.get_settings("etcd", EtcdSettings).restart_token_lifetime_seconds,
            )
        await asyncio.sleep(_POLL_SECONDS)


async def _synchronize_storage_groups(context: ClusterContext) -> None:
    """A mark is written to and read from any one group, so each group needs all marks before an old log serves."""
    deadline = time.monotonic() + _STORAGE_TIMEOUT_SECONDS
    while len(context.config.storage_groups) > 1 and (numbers := await synchronize_marks(context.config, context.rpc)):
        if time.monotonic() > deadline:
            names = ", ".join(node.name for node in context.config.storage_groups[numbers[0]])
            raise ClusterError(
                f"cannot resume: storage group {numbers[0]} ({names}) has no writable majority, and may hold the only "
                "record of a lost publication; start its nodes or, if their disks are lost, move them with "
                "`cluster move-node --accept-data-loss`"
            )
        await asyncio.sleep(_POLL_SECONDS)


async def apply_edited_config(context: ClusterContext) -> list[str]:
    """Put the directory's edited ``cluster.toml`` into effect; return the hosts that were not reached."""
    directory, current = context.directory, context.config
    edited = directory.read_edited_config()
    if len(current.hosts) == 1 and get_supervisor_pid(directory) is None:
        updated = replace(rebase_edit(directory, edited, current), revision=current.revision + 1)
        await validate_successor(current, updated)
        if get_peer_urls(updated) != get_peer_urls(current):
            raise InputError("an etcd member's hostname or peer_port changes only while etcd runs: run `cluster up`")
        directory.write_config(updated)
        return []
    current = await pull_config(context)
    await validate_successor(current, replace(rebase_edit(directory, edited, current), revision=current.revision + 1))
    await update_host_certificates(context, current, edited)
    return await update_config(context, lambda config: rebase_edit(directory, edited, config))


async def renew_certificates(context: ClusterContext) -> Renewal:
    """etcd reads the authority's certificate only at its start, so a new one restarts its members, one at a time."""
    directory = context.directory
    require_authority(directory)
    renew_own_certificates(directory)
    await pull_config(context)
    paths = await renew_host_certificates(context)
    if has_new_authority := directory.pending_authority_path.exists():
        try:
            await _restart_members(context, paths.keys())
        except ClusterError as error:
            advice = [f"copy the files in {path} to secrets/ on host {name}" for name, path in paths.items()]
            raise ClusterError("; ".join([str(error), *advice, "then repeat this command"])) from error
        remove_durably(directory.pending_authority_path)
    return Renewal(has_new_authority, {name: str(path) for name, path in paths.items()})


async def _restart_members(context: ClusterContext, unreached_hosts: Collection[str]) -> None:
    """Restart each etcd member of the other hosts in turn, unless that would interrupt a quorum."""
    members = context.config.get_nodes(Role.ETCD)
    reached, majority = [each for each in members if each.host not in unreached_hosts], compute_majority(len(members))
    with suppress(ClusterError):  # An interrupted call may just have restarted one.
        await wait_until_ready(context, reached if len(reached) >= majority else [], _COMMAND_TIMEOUT_SECONDS)
    for member in reached:
        statuses = await context.get_node_statuses(members)
        absent_names = [name for name, status in statuses.items() if not status]
        if absent_names and statuses[member.name] and len(members) - len(absent_names) <= majority:
            raise ClusterError(
                f"etcd does not have the new authority yet, because a restart of {member.name} would interrupt its "
                f"quorum: start {', '.join(absent_names)}"
            )
        try:
            await _call_node_supervisor(context, RESTART_NODE, member.name)
        except RpcError as error:
            raise ClusterError(f"{member.name} was not restarted: {error}; start or upgrade its host") from error
        await wait_until_ready(context, [member] if statuses[member.name] else [])


async def add_host(
    context: ClusterContext, host: HostConfig, worker_count: int, *, accepts_data_loss: bool = False
) -> Path:
    """Add ``host`` to the configuration, and return the directory to copy to it."""
    require_authority(context.directory)
    await pull_config(context)
    tokens = await _fetch_file_tokens(context)
    if not await _is_unprovisioned(context, host):
        await update_config(
            context, lambda config: layout.add_host(config, host, worker_count), accepts_data_loss=accepts_data_loss
        )
    return provision_host(context.directory, context.config, host.name, tokens)


async def remove_host(context: ClusterContext, host_name: str) -> list[str]:
    return await update_config(context, lambda config: layout.remove_host(config, host_name))


async def set_site(context: ClusterContext, site: str, host_names: Sequence[str]) -> list[str]:
    return await update_config(
        context, lambda config: replace(config, hosts=tuple(assign_sites(config.hosts, {site: set(host_names)})))
    )


async def move_node(
    context: ClusterContext, node_name: str, host_name: str, *, accepts_data_loss: bool = False
) -> list[str]:
    unreached_hosts = await update_config(
        context, lambda config: layout.move_node(config, node_name, host_name), accepts_data_loss=accepts_data_loss
    )
    if accepts_data_loss:  # The lost hosts cannot register the new host's machine.
        address = context.config.get_host(host_name).address
        await context.rpc.gather_replies([address], TRUST_MACHINE, True, _TRUST_TIMEOUT_SECONDS)
    return unreached_hosts


async def add_storage_group(
    context: ClusterContext, host_names: Sequence[str] = (), report_completion: Callable[[], None] = lambda: None
) -> None:
    """Return once the new group's nodes serve. A repetition completes an interrupted addition, and adds no group.

    An addition counts as interrupted until ``report_completion``, which runs in a thread, has returned.
    """
    path, groups = context.directory.pending_group_path, (await pull_config(context)).storage_groups

    def add_group(config: ClusterConfig) -> ClusterConfig:
        updated = layout.add_storage_group(config, host_names, _select_port_filter(config.hosts))
        write_durably(path, str(max(updated.storage_groups)).encode())
        return updated

    number = next((each for each in groups if path.exists() and path.read_bytes() == str(each).encode()), None)
    if number is not None and set(host_names) <= {node.host for node in groups[number]}:
        logger.warning("completing the interrupted addition of storage group %d; no further group is added", number)
    else:
        try:
            await update_config(context, add_group)
        except InputError:
            remove_durably(path)
            raise
        number = int(path.read_bytes())
    await wait_until_ready(context, context.config.storage_groups[number])
    if context.config.get_nodes(Role.ETCD):
        try:
            await mirror_manifests(context)
        except (CatalogError, EtcdError, StorageError) as error:
            logger.warning("the next garbage collection will mirror the manifests of earlier results: %s", error)
    await asyncio.to_thread(report_completion)
    remove_durably(path)


async def scale_hosts(context: ClusterContext, worker_count: int, host_names: Sequence[str] = ()) -> None:
    """Give each named host (by default, all) ``worker_count`` workers. Surplus ones are drained, then removed."""
    await pull_config(context)
    hosts = [context.config.get_host(name) for name in host_names]
    hosts = hosts or [host for host in context.config.hosts if not host.witness]
    port_filter = _select_port_filter(hosts)

    def scale_workers(config: ClusterConfig) -> ClusterConfig:
        for host in hosts:
            config = layout.scale_workers(config, host.name, worker_count, is_port_free=port_filter)
        return layout.assign_worker_coordinator(layout.assign_relays(config, is_port_free=port_filter), port_filter)

    # A host that is down would never start its new workers.
    await asyncio.gather(
        *(context.rpc.call(host.address, GET_CONFIG_REVISION, None, timeout=_COMMAND_TIMEOUT_SECONDS) for host in hosts)
    )
    await update_config(context, scale_workers)
    workers = [node for host in hosts for node in context.config.get_host_nodes(host.name) if node.role is Role.WORKER]
    await wait_until_ready(context, [worker for worker in workers if not worker.draining])
    if draining := [worker for worker in workers if worker.draining]:
        await _wait_until_drained(context, draining, _DRAIN_TIMEOUT_SECONDS)
        names = {worker.name for worker in draining}
        await update_config(context, lambda config: layout.assign_relays(layout.remove_nodes(config, names)))


async def _recover_until_serving(context: ClusterContext, member_names: set[str], assurance: Assurance) -> None:
    """The supervisors do not keep ``assurance``, so they cannot repeat a recovery in which a member fails to start."""
    members = [member for member in context.config.get_nodes(Role.ETCD) if member.name in member_names]
    for _ in range(_MAX_RECOVERY_COUNT):
        await recover_cluster(context.config, context.rpc, [member.name for member in members], assurance)
        if not await wait_until_ready_or_blocked(context, wait_until_ready(context, members), member_names):
            return
    raise ClusterError(
        f"etcd has no quorum after {_MAX_RECOVERY_COUNT} recoveries; see the logs of {', '.join(sorted(member_names))}"
    )


async def _is_unprovisioned(context: ClusterContext, host: HostConfig) -> bool:
    """Return whether ``host`` is in the state that an interrupted ``add_host`` leaves: listed, without a directory."""
    return (
        host in context.config.hosts
        and not layout.list_essential_nodes(context.config, host.name)
        and not get_host_directory(context.directory, host.name).has_adopted_config()
        and not await context.rpc.gather_replies([host.address], GET_CONFIG_REVISION, None, PROBE_TIMEOUT_SECONDS)
    )


async def _wait_until_drained(context: ClusterContext, workers: list[NodeConfig], timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        statuses = await context.get_node_statuses(workers)
        if not any(status and status.details.get("feeder_count") for status in statuses.values()):
            return
        await asyncio.sleep(_POLL_SECONDS)


def _select_port_filter(hosts: Sequence[HostConfig]) -> layout.PortFilter:
    return is_port_free if all(is_loopback(host.hostname) for host in hosts) else layout.accept_any_port


async def _call_node_supervisor(context: ClusterContext, method: Method[str, None], node_name: str) -> None:
    await pull_config(context)
    host = context.config.get_host(context.config.get_node(node_name).host)
    await context.rpc.call(host.address, method, node_name, timeout=_COMMAND_TIMEOUT_SECONDS)


async def _replace_saved_tokens(context: ClusterContext, min_generations: Mapping[str, float]) -> None:
    await recover_named_tokens(context, min_generations.get(NAMED_SCOPE, 0))
    if not (scopes := await list_outdated_scopes(context, min_generations)):
        return
    addresses = [host.address for host in context.config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_FILE_TOKENS, None, _COMMAND_TIMEOUT_SECONDS)
    tokens = {getattr(file_tokens, scope) for file_tokens in (context.tokens, *replies.values()) for scope in scopes}
    logger.warning(  # Before the write, which a repetition might not notice.
        "these tokens were replaced, because etcd may have lost their revocation: %s; "
        "give the clients the new ones, which `tdopf cluster status --json` prints",
        ", ".join(scopes),
    )
    await apply_revocations(context, dict.fromkeys(map(compute_token_digest, tokens), 0.0), scopes)


async def _fetch_file_tokens(context: ClusterContext) -> Tokens:
    """Return the ``tokens.json`` of most gateway hosts. The administrator's copy may hold a token since replaced."""
    config = context.config
    addresses = [host.address for host in config.hosts]
    replies = await context.rpc.gather_replies(addresses, GET_FILE_TOKENS, None, PROBE_TIMEOUT_SECONDS)
    if not replies:
        raise ClusterError(
            "nothing was changed, because no reachable host runs this tdopf release: start or upgrade one"
        )
    gateway_addresses = {config.get_host(gateway.host).address for gateway in config.get_nodes(Role.GATEWAY)}
    counts = Counter(replies[address] for address in replies.keys() & gateway_addresses or replies)
    return counts.most_common(1)[0][0]
