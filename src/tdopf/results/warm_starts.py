"""Feeders' warm starts. A solve proposes them, and they are adopted only once its result is verified and published."""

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
        self._proposed: dict[str, WarmStart] = {}

    def propose_warm_start(self, key: str, warm_start: WarmStart) -> None:
        self._proposed[key] = warm_start

    def adopt_warm_starts(self, published_id: int) -> None:
        """Replace the adopted warm starts by those that the solve ``published_id`` proposed."""
        for key in [key for key, proposed in self._proposed.items() if proposed.solve_id == published_id]:
            self.adopted[key] = self._proposed.pop(key)
