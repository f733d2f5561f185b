"""Keeps the warm starts that a worker has reported to a study, which a publication may replace before its setup."""

import asyncio
from collections.abc import Mapping

from tdopf.model.arrays import FloatArray
from tdopf.results.warm_starts import WarmStart

# Exceeds the time from a report to a setup: the reuse of an inventory, the borrowing of feeders, and a pause.
PIN_SECONDS = 100.0
MAX_PINNED_SOLVES = 8  # Bounds the memory while forecasts are published in quick succession.


class PinnedWarmStarts:
    def __init__(self) -> None:
        self._values: dict[int, dict[str, FloatArray]] = {}  # By solve ID and feeder key.
        self._expiries: dict[int, asyncio.TimerHandle] = {}

    def pin_warm_starts(self, warm_starts: Mapping[str, WarmStart]) -> None:
        for key, warm_start in warm_starts.items():
            self._values.setdefault(warm_start.solve_id, {})[key] = warm_start.values
        for solve_id in {warm_start.solve_id for warm_start in warm_starts.values()}:
            if solve_id in self._expiries:
                self._expiries[solve_id].cancel()
            self._expiries[solve_id] = asyncio.get_running_loop().call_later(PIN_SECONDS, self._unpin_solve, solve_id)
        while len(self._values) > MAX_PINNED_SOLVES:
            self._unpin_solve(min(self._values))

    def find_warm_start(self, key: str, solve_id: int) -> FloatArray | None:
        """Any thread may call this."""
        return self._values.get(solve_id, {}).get(key)

    def _unpin_solve(self, solve_id: int) -> None:
        self._expiries.pop(solve_id).cancel()
        del self._values[solve_id]
