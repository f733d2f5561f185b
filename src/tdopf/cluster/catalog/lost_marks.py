"""Selects the cached marks that still apply after the storage nodes have lost them."""

from collections.abc import Mapping, Sequence

from tdopf.cluster.catalog.marks import Mark, parse_grid_name
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.catalog.transitions import is_restored


def select_applicable_marks(
    lost: Mapping[str, Mark], grids: Sequence[GridRecord], confirmation_time: float
) -> list[str]:
    """Return the names in ``lost`` to store again, counters first. They were still stored at ``confirmation_time``.

    If none of etcd's ``grids`` precedes the loss, the replica hosts were rebuilt, and no mark applies. Otherwise all
    do, except to a grid that was since restored, or added under a name whose deletion is lost.
    """
    later_grids = [grid for grid in grids if not _was_stored_before(grid, confirmation_time)]
    if len(later_grids) == len(grids):
        return []
    excluded_names = {
        grid.name
        for grid in later_grids
        if grid.restored_until or grid.incarnation < lost.get(grid.name, Mark()).incarnation
    }
    return sorted(name for name in lost if (grid_name := parse_grid_name(name)) and grid_name not in excluded_names)


def _was_stored_before(grid: GridRecord, cluster_time: float) -> bool:
    """A restored record has the timestamps of the cluster that was backed up."""
    case = grid.latest.case if grid.latest else None
    if case and (case.finished_at or 0.0) < cluster_time and not is_restored(grid, case):
        return True
    return grid.restored_until is None and grid.model.created_at < cluster_time
