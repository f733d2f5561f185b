"""Campaigns for every grid under one lease, and leads the grids that this coordinator wins."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import aclosing, suppress

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.grid_store import Leadership, acquire_leadership
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.coordinator.grid_leader import lead_grid
from tdopf.cluster.coordinator.services import Services
from tdopf.cluster.etcd.messages import Delete, EtcdError, KeyValue
from tdopf.cluster.transport.tasks import cancel_tasks, run_until_first_completes

logger = logging.getLogger(__name__)

_MIN_LEASE_SECONDS = 2
# A burst of one message per worker delays the renewal, so a large cluster needs a longer lease.
_WORKERS_PER_LEASE_SECOND = 250
_CAMPAIGN_DELAY_SECONDS = 0.2
# After losing a grid, a coordinator lets the others campaign first.
_RESIGNATION_SECONDS = 1.0
# During an upgrade, a coordinator whose build more workers run has this long to win the grid.
_MINORITY_BUILD_DELAY_SECONDS = 5.0


class Campaign:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._leader_keys: dict[str, KeyValue] = {}
        self._leader_changes: dict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self.led_grids: dict[str, CaseInputs] = {}

    async def watch_leaders(self) -> None:
        async for snapshot in self._services.etcd.watch_prefix(keys.LEADERS):
            previous = self._leader_keys
            self._leader_keys = {key.removeprefix(keys.LEADERS): item for key, item in snapshot.items()}
            for grid in list(self._leader_changes):
                if previous.get(grid) != self._leader_keys.get(grid):
                    self._leader_changes.pop(grid).set()

    async def campaign_forever(self) -> None:
        while True:
            try:
                await self._campaign_under_new_lease()
                logger.warning("leader lease expired")
            except EtcdError as error:
                logger.warning("cannot obtain a lease", extra={"error": str(error)})
            await asyncio.sleep(_CAMPAIGN_DELAY_SECONDS)

    async def _campaign_under_new_lease(self) -> None:
        etcd = self._services.etcd
        ttl_seconds = max(_MIN_LEASE_SECONDS, len(self._services.membership.workers) // _WORKERS_PER_LEASE_SECOND)
        lease = await etcd.grant_lease(ttl_seconds)
        try:
            await run_until_first_completes(self._campaign_for_grids(lease), etcd.hold_lease(lease, ttl_seconds))
        finally:
            with suppress(EtcdError):
                await etcd.revoke_lease(lease, timeout=1.0)

    async def _campaign_for_grids(self, lease: int) -> None:
        campaigns: dict[str, asyncio.Task[None]] = {}
        try:
            async with aclosing(self._services.catalog.watch_grids()) as snapshots:
                async for grids in snapshots:
                    for grid in grids.keys() - campaigns.keys():
                        campaigns[grid] = asyncio.create_task(self._campaign_for_grid(grid, lease))
        finally:
            await cancel_tasks(campaigns.values())

    async def _campaign_for_grid(self, grid: str, lease: int) -> None:
        last_epoch = 0
        while True:
            # The lease outlives a term, so a failed resignation or a delayed acquisition can leave a key under it.
            await self._wait_for_leader_key(grid, lambda item: item is None or item.lease == lease)
            # The coordinator that leads the fewest grids campaigns first.
            await asyncio.sleep(_CAMPAIGN_DELAY_SECONDS * min(len(self.led_grids), 4))
            if self._services.membership.find_better_coordinator():
                await asyncio.sleep(_MINORITY_BUILD_DELAY_SECONDS)
            try:
                if leadership := await acquire_leadership(self._services.etcd, grid, self._services.node_name, lease):
                    if leadership.epoch > last_epoch:  # A second term in one epoch would repeat its attempt numbers.
                        last_epoch = leadership.epoch
                        await self._serve_term(leadership)
                    resignation = [Delete(keys.LEADERS + grid), Delete(keys.HEALTH + grid)]
                    await self._services.etcd.transact([leadership.fence], resignation)
            except EtcdError as error:
                logger.warning("campaign failed", extra={"grid": grid, "error": str(error)})
            await asyncio.sleep(_RESIGNATION_SECONDS)

    async def _serve_term(self, leadership: Leadership) -> None:
        services, grid = self._services, leadership.grid
        logger.info("leading a grid", extra={"grid": grid, "epoch": leadership.epoch})
        inputs = self.led_grids[grid] = CaseInputs(services.catalog, services.blobs, services.parsers)
        try:
            await run_until_first_completes(lead_grid(services, leadership, inputs), self._wait_for_end(leadership))
        except Exception:
            logger.warning("leadership ended", extra={"grid": grid}, exc_info=True)
        finally:
            del self.led_grids[grid]

    async def _wait_for_end(self, leadership: Leadership) -> None:
        """Return once the watch has shown the term's key, and then its deletion."""
        grid, epoch = leadership.grid, leadership.epoch
        await self._wait_for_leader_key(grid, lambda item: item is not None and item.create_revision >= epoch)
        await self._wait_for_leader_key(grid, lambda item: item is None or item.create_revision > epoch)

    async def _wait_for_leader_key(self, grid: str, is_expected: Callable[[KeyValue | None], bool]) -> None:
        while not is_expected(self._leader_keys.get(grid)):
            await self._leader_changes[grid].wait()
