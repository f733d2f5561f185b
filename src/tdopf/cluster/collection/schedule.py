"""Starts a collection when one is due, on whichever coordinator obtains the collector's lease."""

import asyncio
import logging
import os
import sys
from contextlib import suppress

from blake3 import blake3
from msgspec import json
from msgspec.structs import replace

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.grid_store import GridStore
from tdopf.cluster.collection import process
from tdopf.cluster.collection.report import CollectionReport, CollectionStatus, read_collection_status
from tdopf.cluster.etcd.messages import Compare, Get, Put
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.runtime.process import kill_if_paused
from tdopf.cluster.transport.tasks import run_until_first_completes

logger = logging.getLogger(__name__)

COLLECTION_POLL_SECONDS = 60.0
_LEASE_SECONDS = 10
_RETRY_SECONDS = 600.0
_PROCESS_TIMEOUT_SECONDS = 6 * 3600.0


def is_collection_due(status: CollectionStatus, interval_seconds: float, now: float) -> bool:
    """A collection that failed, or found a divergent member, is repeated sooner, so that health shows the repair."""
    if status.report.error or status.report.divergent_members:
        return abs(now - status.report.attempted_at) >= min(interval_seconds, _RETRY_SECONDS)
    return abs(now - status.last_success_time) >= interval_seconds


def _yields_to_other_nodes(report: CollectionReport, node_name: str, interval_seconds: float) -> bool:
    """After its own failure, which a cut link may have caused, a node waits two polls longer than the others."""
    delay_seconds = min(interval_seconds, _RETRY_SECONDS) + 2 * min(interval_seconds, COLLECTION_POLL_SECONDS)
    is_recent = abs(CLUSTER_CLOCK.get_time() - report.attempted_at) < delay_seconds
    return bool(report.error) and report.node_name == node_name and is_recent


async def _compute_policy_digest(context: NodeContext) -> str:
    grids = await GridStore(context.etcd, context.blobs).read_all_grids()
    periods = [(grid.id, grid.policy.result_retention_seconds, grid.policy.nodes_retention_seconds) for grid in grids]
    return blake3(json.encode(periods)).hexdigest(16)


async def _needs_space(context: NodeContext, report: CollectionReport, policy_digest: str) -> bool:
    """While a disk is full, a collection follows each new retention period or deleted grid, and is repeated sooner."""
    is_recent = abs(CLUSTER_CLOCK.get_time() - report.attempted_at) < _RETRY_SECONDS
    return not (is_recent and report.policy_digest == policy_digest) and await context.blobs.is_any_node_full()


async def collect_garbage_if_due(context: NodeContext, interval_seconds: float, grace_seconds: float) -> None:
    etcd = context.etcd
    status, policy_digest = await read_collection_status(etcd), await _compute_policy_digest(context)
    report = status.report
    if report.policy_digest == policy_digest and _yields_to_other_nodes(report, context.node.name, interval_seconds):
        return
    is_due = is_collection_due(status, interval_seconds, CLUSTER_CLOCK.get_time())
    if not (is_due or await _needs_space(context, report, policy_digest)) or await etcd.get(keys.RESTORATION):
        return
    # A storage node deletes nothing during the first grace period after its start.
    if await context.blobs.measure_uptime() < grace_seconds:
        return
    async with etcd.open_lease(_LEASE_SECONDS, revocation_timeout=1.0) as lease:
        claim, read = Put(keys.COLLECTOR, context.node.name.encode(), lease), Get(keys.COLLECTOR)
        holder = (await etcd.transact([Compare.create_revision(keys.COLLECTOR, 0)], [claim, read], [read])).reads[0][0]
        if holder.lease == lease and await read_collection_status(etcd) == status:
            fence = Compare.create_revision(keys.COLLECTOR, holder.create_revision)
            await run_until_first_completes(
                _collect_and_report(context, grace_seconds, report, policy_digest, fence),
                etcd.hold_lease(lease, _LEASE_SECONDS),
            )


async def _collect_and_report(
    context: NodeContext, grace_seconds: float, previous: CollectionReport, policy_digest: str, fence: Compare
) -> None:
    report = await _run_process(context, grace_seconds)
    if isinstance(report, str):
        report = replace(previous, attempted_at=CLUSTER_CLOCK.get_time(), error=report)
    report = replace(report, policy_digest=policy_digest, node_name=context.node.name)
    writes = [Put(keys.COLLECTION_REPORT, json.encode(report))]
    if report.error:
        logger.warning("garbage collection failed", extra={"error": report.error})
    else:
        logger.info("garbage collected", extra={"blob_count": report.deleted_count})
        writes.append(Put(keys.LAST_COLLECTION, json.encode(report.attempted_at)))
    await context.etcd.transact([fence], writes)


async def _run_process(context: NodeContext, grace_seconds: float) -> CollectionReport | str:
    arguments = map(str, (context.directory.path, context.node.name, os.getpid(), grace_seconds))
    child = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", process.__name__, *arguments), stdout=asyncio.subprocess.PIPE
    )
    watchdog = asyncio.create_task(kill_if_paused(child.pid))
    try:
        output, _ = await asyncio.wait_for(child.communicate(), _PROCESS_TIMEOUT_SECONDS)
    except TimeoutError:
        return f"its process on {context.node.name} did not finish within {_PROCESS_TIMEOUT_SECONDS:g} s"
    finally:
        watchdog.cancel()
        with suppress(ProcessLookupError):
            child.kill()
        await child.wait()
    if child.returncode:
        return f"its process on {context.node.name} exited with status {child.returncode}"
    return json.decode(output, type=CollectionReport | str)
