"""Feeders' warm starts. A solve proposes them, and they are adopted only once its result is verified and published."""

from collections.abc import Collection

from msgspec import Struct

from tdopf.model.arrays import FloatArray

# The solve ID of a feeder that has no warm start.
COLD_START = 0


class WarmStart(Struct, frozen=True, array_like=True):
    solve_id: int
    values: FloatArray


class WarmStartStore:
    """Both collections are indexed by a key that identifies the feeder."""

    def __init__(self) -> None:
        self.adopted: dict[str, WarmStart] = {}
        self._proposed: dict[str, dict[int, WarmStart]] = {}  # Then by solve ID.

    def propose_warm_start(self, key: str, warm_start: WarmStart, kept_solve_ids: Collection[int] = ()) -> None:
        """Forget the earlier proposals for ``key``, except those of ``kept_solve_ids``."""
        kept = {solve_id: each for solve_id, each in self._proposed.get(key, {}).items() if solve_id in kept_solve_ids}
        self._proposed[key] = kept | {warm_start.solve_id: warm_start}

    def adopt_warm_starts(self, published_id: int) -> None:
        """Replace the adopted warm starts by those that the solve ``published_id`` proposed."""
        for key in [key for key, proposals in self._proposed.items() if published_id in proposals]:
            self.adopted[key] = self._proposed.pop(key)[published_id]
