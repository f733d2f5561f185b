"""Makes other cases wait for the priority grids' forecasts. See journal/priority.md."""

import asyncio
from collections.abc import Callable
from contextlib import aclosing, suppress

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.model.case_status import CaseKind

# Longer than most solves at full scale, so that a case pauses once per priority forecast.
_MAX_PAUSE_SECONDS = 5.0


def is_priority_case(grid: GridRecord, case: CaseRecord) -> bool:
    return grid.policy.is_priority and case.kind is CaseKind.FORECAST


def has_priority_case(grids: dict[str, GridRecord]) -> bool:
    return any(is_priority_case(grid, case) for grid in grids.values() for case in grid.pending)


def _must_pause(grids: dict[str, GridRecord], case: CaseRecord) -> bool:
    # The grid of ``case`` can get priority during the solve, and the case would then wait for itself.
    has_priority = case.grid in grids and is_priority_case(grids[case.grid], case)
    return not has_priority and has_priority_case(grids)


async def pause_for_priority_cases(catalog: Catalog, case: CaseRecord) -> None:
    """Return when no priority forecast is pending, after ``_MAX_PAUSE_SECONDS``, or at half of ``case``'s deadline."""
    if not _must_pause(catalog.watched_grids, case):
        return
    timeout_seconds = min(_MAX_PAUSE_SECONDS, case.received_at + case.deadline_seconds / 2 - CLUSTER_CLOCK.get_time())
    await wait_while(catalog, lambda grids: _must_pause(grids, case), timeout_seconds)


async def wait_while(
    catalog: Catalog, condition: Callable[[dict[str, GridRecord]], bool], timeout_seconds: float
) -> None:
    """Return when the watched grids do not meet ``condition``, or after ``timeout_seconds``."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds), aclosing(catalog.watch_grids()) as snapshots:
            async for grids in snapshots:
                if not condition(grids):
                    return
