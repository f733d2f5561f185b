"""Making a one-machine cluster of the only host that is left. See journal/decisions/lone-host.md."""

import asyncio
import os
import secrets
import ssl
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.config import layout
from tdopf.cluster.config.certificates import create_authority, issue_certificate
from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.machines import list_voter_hosts
from tdopf.cluster.config.schema import Address, ClusterConfig, NodeConfig, Role, compute_majority
from tdopf.cluster.etcd.binary import find_etcd
from tdopf.cluster.etcd.isolated import remove_other_members
from tdopf.cluster.etcd.member_client import MemberClient
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.cluster.etcd.restart_tokens import get_stop_record_path
from tdopf.cluster.etcd.versions import read_data_version
from tdopf.cluster.etcd.wal import read_log_state
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.daemon import get_supervisor_pid, lock_directory, spawn_supervisor, stop_supervisor
from tdopf.cluster.supervisor.local_cluster import run_with_context
from tdopf.cluster.supervisor.messages import GET_CONFIG_REVISION
from tdopf.cluster.supervisor.operations import resume_cluster
from tdopf.cluster.supervisor.ports import is_port_free
from tdopf.cluster.supervisor.status import wait_until_ready
from tdopf.cluster.supervisor.takeover_grids import find_last_write_time, inspect_grid, mark_taken_over
from tdopf.cpu import count_cores
from tdopf.filesystem.cache_directory import ensure_cache_home
from tdopf.filesystem.durability import remove_durably, write_durably
from tdopf.model.errors import InputError

# A service manager restarts `tdopf node` within this time, and would fail beside a supervisor that the command starts.
_SERVICE_RESTART_SECONDS = 5.0
_POLL_SECONDS = 0.1


class TakeoverReport(msgspec.Struct, frozen=True):
    # Of the newest forecast, result or change that this host has; None without any. What followed it may be lost.
    last_write_time: float | None
    latest_case_ids: dict[str, str | None]  # By grid name.
    losses: list[str]  # Those that are certain.


class _TakeoverRecord(msgspec.Struct, frozen=True):
    """What a repetition could no longer find out."""

    start_time: float  # Any later write is this host's own.
    losses: list[str]
    last_write_time: float | None = None


def take_over_cluster(
    path: Path,
    hostname: str | None = None,
    *,
    keeps_tokens: bool = False,
    stop_with_caller: bool = False,
    report_completion: Callable[[TakeoverReport], None] = lambda _: None,
) -> TakeoverReport:
    """Serve from the host directory at ``path`` alone, at ``hostname``. A repetition completes an interrupted call.

    A call counts as interrupted until ``report_completion`` has returned, so a repetition gives the same report.
    """
    directory = ClusterDirectory(path)
    current, host_name = directory.read_config(), directory.read_host_name()
    if host_name == current.witness_name:
        raise InputError(f"host {host_name} is a witness, which has no models or results: use another host")
    config = layout.reduce_to_host(current, host_name, hostname, count_cores())
    config = replace(config, cluster_id=secrets.token_hex(8), revision=current.revision + 1)
    member = _check_host(directory, config)
    if len(current.hosts) > 1:
        try:
            run_with_context(path, _refuse_reachable_majority)
        except ssl.SSLError:  # A takeover of directory version 5 could stop between a new key and its certificate.
            if not directory.has_token_replacement_record():
                raise
    stop_supervisor(directory)
    with lock_directory(directory):
        directory.upgrade_format_version()
        ensure_cache_home(directory.path)
        record = _open_record(directory, current)
        write_durably(directory.token_replacement_path)  # No gateway starts until ``resume_cluster`` removes this.
        write_durably(directory.pending_takeover_path)
        # The former hosts' garbage collection would delete this one's new blobs, so they must never connect again.
        create_authority(directory, config.cluster_id)
        issue_certificate(directory, directory, host_name, config.list_hostnames(host_name))
        asyncio.run(_make_sole_member(directory, member))
        remove_durably(directory.config_vote_path)
        remove_durably(get_stop_record_path(get_data_directory(directory, member.name)))
        directory.write_config(config, replaces_edit=True)
    deadline = time.monotonic() + _SERVICE_RESTART_SECONDS
    while get_supervisor_pid(directory) is None and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
    if get_supervisor_pid(directory) is None:
        spawn_supervisor(directory, stop_with_caller=stop_with_caller)

    async def resume_service(context: ClusterContext) -> TakeoverReport:
        await wait_until_ready(context, [member, *config.get_nodes(Role.STORAGE)])
        report = (
            await _inspect_grids(context, record) if config.get_nodes(Role.STORAGE) else TakeoverReport(None, {}, [])
        )
        remove_durably(directory.pending_takeover_path)
        await resume_cluster(context, Assurance.DISKS_ARE_CURRENT, keeps_tokens=keeps_tokens)
        await wait_until_ready(context, config.nodes)
        return report

    report_completion(report := run_with_context(path, resume_service))
    remove_durably(directory.takeover_record_path)
    return report


def _open_record(directory: ClusterDirectory, config: ClusterConfig) -> _TakeoverRecord:
    """Return the record of an interrupted call that has already reduced ``config``, or write a new one."""
    if len(config.hosts) == 1:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(directory.takeover_record_path.read_bytes(), type=_TakeoverRecord)
    losses = [
        f"this host had no replica of storage group {number}, so the node voltages that it held are lost"
        for number, nodes in config.storage_groups.items()
        if nodes and all(node.host != directory.read_host_name() for node in nodes)
    ]
    write_durably(directory.takeover_record_path, msgspec.json.encode(record := _TakeoverRecord(time.time(), losses)))
    return record


async def _inspect_grids(context: ClusterContext, record: _TakeoverRecord) -> TakeoverReport:
    """Give up each latest result whose tables this host had not received, since every forecast would need them.

    Mark the others as stale, because the former hosts may have published newer ones.
    """
    store = GridStore(context.etcd, context.blobs)
    grids = await store.read_all_grids()
    inspections = [await inspect_grid(context, store, grid) for grid in grids]
    losses = [*(loss for each in inspections for loss in each.losses), *record.losses]
    last_write_time = record.last_write_time or await find_last_write_time(context.etcd, grids, record.start_time)
    record = replace(record, losses=list(dict.fromkeys(losses)), last_write_time=last_write_time)
    write_durably(context.directory.takeover_record_path, msgspec.json.encode(record))
    latest_case_ids = {}
    for grid, inspection in zip(grids, inspections, strict=True):
        latest = (await mark_taken_over(store, grid.id, inspection.lost_result)).latest
        latest_case_ids[grid.name] = latest.case.case_id if latest else None
    return TakeoverReport(last_write_time, latest_case_ids, record.losses)


def _check_host(directory: ClusterDirectory, config: ClusterConfig) -> NodeConfig:
    """Return the host's etcd member, or raise ``InputError`` before anything has changed."""
    (host,), members = config.hosts, config.get_nodes(Role.ETCD)
    directory.check_format_version()
    if (owner_id := directory.path.stat().st_uid) != os.geteuid():
        raise InputError(f"{directory.path} belongs to user ID {owner_id}: run this command as that user")
    if len(members) != 1:
        raise InputError(f"host {host.name} has {len(members)} etcd members; expected 1")
    if read_log_state(data_directory := get_data_directory(directory, members[0].name)).position is None:
        raise InputError(f"{data_directory} has no etcd log: use another host, or restore a backup")
    if not is_port_free(Address(listen_host := host.listen_host or host.hostname, 0)):
        raise InputError(f"this machine cannot listen on {listen_host}: give its own address with --address")
    return members[0]


async def _refuse_reachable_majority(context: ClusterContext) -> None:
    config, own_name = context.config, context.directory.read_host_name()
    voters = list_voter_hosts(config)
    names = {config.get_host(name).address: name for name in voters if name != own_name}
    replies = await context.rpc.gather_replies(list(names), GET_CONFIG_REVISION, None, PROBE_TIMEOUT_SECONDS)
    if len(replies) + 1 >= compute_majority(len(voters)):
        raise InputError(
            f"nothing was changed, because this host is a majority with {', '.join(map(names.__getitem__, replies))}: "
            "use `tdopf cluster resume`, or stop `tdopf node` there"
        )


async def _make_sole_member(directory: ClusterDirectory, member: NodeConfig) -> None:
    binary = find_etcd(read_data_version(get_data_directory(directory, member.name)))
    async with AsyncExitStack() as stack:
        client = MemberClient(directory.create_tls_context(server_side=False))
        stack.push_async_callback(client.close)
        await remove_other_members(directory, binary, client, member)
