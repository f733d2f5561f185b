"""Selects the cached marks that still apply after the storage nodes have lost them."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tdopf.cluster.catalog.marks import Mark, parse_grid_name
from tdopf.cluster.catalog.records import GridRecord


class MarkConfirmation(NamedTuple):
    """When the storage nodes last had every cached mark, and the ID of etcd's history at that time."""

    cluster_time: float = -math.inf
    history_id: bytes | None = None


def select_applicable_marks(
    lost: Mapping[str, Mark], confirmation: MarkConfirmation, history_id: bytes | None, grids: Sequence[GridRecord]
) -> list[str]:
    """Return the names in ``lost`` to store again, counters first.

    If etcd now has another ``history_id``, the replica hosts were rebuilt, and no mark applies. Otherwise all do,
    except to one of ``grids`` that was since restored, or added under a name whose deletion is lost.
    """
    if history_id is None or history_id != confirmation.history_id:
        return []
    excluded_names = {
        grid.name
        for grid in grids
        if grid.created_at > confirmation.cluster_time
        and (grid.restored_until or grid.incarnation < lost.get(grid.name, Mark()).incarnation)
    }
    return sorted(name for name in lost if (grid_name := parse_grid_name(name)) and grid_name not in excluded_names)
