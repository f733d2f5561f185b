"""Follows a grid's contributions as they arrive, so that a forecast waits neither for their records nor their rows."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing
from contextvars import Context
from datetime import datetime

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.contributions import Contributions, decode_contributions
from tdopf.cluster.catalog.priority import WorkClass, get_work_class
from tdopf.cluster.catalog.records import Contribution
from tdopf.cluster.etcd.admission import TrafficClass
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Get, KeyValue, get_prefix_end
from tdopf.cluster.inputs.contributions import ContributionTables
from tdopf.cluster.transport.tasks import cancel_tasks

_BATCH_SECONDS = 0.1


class ContributionFollower:
    """It follows only a grid for which this gateway has seen a contribution, so that no other costs a watch."""

    def __init__(self, etcd: EtcdClient, get_tables: Callable[[str], ContributionTables]) -> None:
        self._etcd = etcd
        self._get_tables = get_tables
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._records: dict[str, dict[KeyValue, Contributions]] = {}  # By grid. They may lag.

    def follow_grid(self, grid: str) -> None:
        if grid not in self._tasks or self._tasks[grid].done():
            # The request's write fence and work class must not apply to the task.
            self._tasks[grid] = asyncio.create_task(self._follow_records(grid), context=Context())

    async def close(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def read_contributions(self, grid: str, time: datetime) -> list[Contribution]:
        """Return those for ``time``. The read is linearizable, but etcd sends the records only if they have changed."""
        prefix, known = keys.format_contribution_prefix(grid), self._records.get(grid, {})
        end, is_priority = get_prefix_end(prefix), get_work_class() is WorkClass.PRIORITY
        traffic_class = TrafficClass.PRIORITY if is_priority else TrafficClass.RANGE_READ
        conditions = [Compare(prefix, "MOD", 1, "LESS", end)]
        if newest := max(known, key=lambda item: item.mod_revision, default=None):
            # Only the grid's deletion removes a key. A rebuilt etcd repeats revisions, but not this value.
            conditions = [Compare(prefix, "MOD", newest.mod_revision + 1, "LESS", end)]
            conditions += [
                Compare.mod_revision(newest.key, newest.mod_revision),
                Compare.value(newest.key, newest.value),
            ]
        result = await self._etcd.transact(conditions, [Get(prefix)], [Get(prefix, end)], traffic_class=traffic_class)
        records = known if result.succeeded else _decode_records(result.reads[0], known)
        if records:
            self.follow_grid(grid)
        return [each for stored in records.values() for each in stored if each.forecast_time == time]

    async def _follow_records(self, grid: str) -> None:
        tables = self._get_tables(grid)
        async with aclosing(self._etcd.watch_prefix(keys.format_contribution_prefix(grid))) as snapshots:
            async for snapshot in snapshots:
                items = [snapshot[key] for key in sorted(snapshot)]
                self._records[grid] = records = _decode_records(items, self._records.get(grid, {}))
                await tables.prefetch_rows([each for stored in records.values() for each in stored])
                if not records:
                    return
                await asyncio.sleep(_BATCH_SECONDS)


def _decode_records(items: list[KeyValue], known: dict[KeyValue, Contributions]) -> dict[KeyValue, Contributions]:
    return {item: known.get(item) or decode_contributions(item) for item in items}
