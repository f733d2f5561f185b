"""Runs this host's share of the study coordinators while studies are queued.

See journal/decisions/concurrent-studies.md.
"""

import asyncio
import math
import sys
from collections.abc import AsyncGenerator
from contextlib import aclosing, suppress
from typing import Annotated

from msgspec import Meta, Struct

from tdopf.cluster.catalog import keys
from tdopf.cluster.config.schema import ClusterConfig, Role
from tdopf.cluster.etcd.messages import EtcdError
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.process import ProcessState, RestartBackoff
from tdopf.cluster.runtime.roles import STUDY_COORDINATOR_PREFIX
from tdopf.cluster.supervisor.fork_client import ForkClient
from tdopf.cluster.transport.tasks import cancel_tasks
from tdopf.cpu import count_cores

# A study's serial phases leave the workers idle, so several studies must be in progress for each one's share of cores.
_WORKERS_PER_COORDINATOR = 3
_MIN_COORDINATORS_PER_HOST = 2
_FULL_QUEUE_POLL_SECONDS = 5.0


class StudySettings(Struct, frozen=True, forbid_unknown_fields=True):
    # How many studies one host coordinates at a time. By default, a third of its workers or cores, and at least 2.
    coordinators_per_host: Annotated[int, Meta(ge=1)] | None = None


def plan_coordinator_count(config: ClusterConfig, host_name: str, core_count: int, study_count: int) -> int:
    """Return the count of study coordinators that ``host_name`` runs while ``study_count`` studies are pending."""
    hosts = [node.host for node in config.get_nodes(Role.WORKER) or config.get_nodes(Role.COORDINATOR)]
    if host_name not in hosts:
        return 0
    worker_count = min(hosts.count(host_name), core_count)
    default_count = max(math.ceil(worker_count / _WORKERS_PER_COORDINATOR), _MIN_COORDINATORS_PER_HOST)
    max_count = config.get_settings("studies", StudySettings).coordinators_per_host or default_count
    return min(math.ceil(study_count / len(set(hosts))), max_count)


async def follow_planned_count(context: ClusterContext, host_name: str) -> AsyncGenerator[int, None]:
    """Yield ``plan_coordinator_count`` as the queue changes. At its maximum, polling replaces the costlier watch."""

    def plan_count(study_count: int) -> int:
        return plan_coordinator_count(context.config, host_name, count_cores(), study_count)

    planned_count = 0
    while True:
        async with aclosing(context.etcd.watch_prefix(keys.STUDY_ENTRIES)) as snapshots:
            async for entries in snapshots:
                yield (planned_count := plan_count(len(entries)))
                if 0 < planned_count == plan_count(sys.maxsize):
                    break
        while 0 < planned_count == plan_count(sys.maxsize):
            await asyncio.sleep(_FULL_QUEUE_POLL_SECONDS)
            with suppress(EtcdError):
                planned_count = plan_count(*await context.etcd.count_keys([keys.STUDY_ENTRIES]))
            yield planned_count


async def run_study_coordinators(context: ClusterContext, host_name: str, fork_client: ForkClient) -> None:
    """Run until cancelled. A process that is no longer needed exits by itself."""
    tasks: dict[int, asyncio.Task[None]] = {}
    planned_count = 0

    async def run_while_planned(index: int) -> None:
        state, backoff = ProcessState(f"{STUDY_COORDINATOR_PREFIX}{index}"), RestartBackoff()
        while index < planned_count:
            try:
                if exit_status := await fork_client.run_node(state):
                    state.record_exit(exit_status)
            except OSError as error:
                state.record_failure(f"cannot start: {error}")
            await backoff.wait()

    try:
        async with aclosing(follow_planned_count(context, host_name)) as counts:
            async for planned_count in counts:
                for index in range(planned_count):
                    if index not in tasks or tasks[index].done():
                        tasks[index] = asyncio.create_task(run_while_planned(index))
    finally:
        await cancel_tasks(tasks.values())
