"""How fast a replica's data grows, and when that fills its disk."""

from collections import deque

_DAY_SECONDS = 86_400.0
_SAMPLE_INTERVAL_SECONDS = 600.0
# Long enough to average over the garbage collections, and short enough to follow a new retention period.
_WINDOW_SECONDS = 2 * _DAY_SECONDS
# Growth within a shorter history is spread over this period, so that one upload is not extrapolated to every minute.
_MIN_PERIOD_SECONDS = 3600.0


class GrowthEstimator:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int]] = deque()
        self.bytes_per_day = 0.0

    def record_size(self, monotonic_time: float, stored_bytes: int) -> None:
        if not self._samples or monotonic_time - self._samples[-1][0] >= _SAMPLE_INTERVAL_SECONDS:
            self._samples.append((monotonic_time, stored_bytes))
        while monotonic_time - self._samples[0][0] > _WINDOW_SECONDS:
            self._samples.popleft()
        start_time, initial_bytes = self._samples[0]
        period_seconds = max(monotonic_time - start_time, _MIN_PERIOD_SECONDS)
        self.bytes_per_day = (stored_bytes - initial_bytes) * _DAY_SECONDS / period_seconds

    def estimate_days_until_full(self, free_bytes: int) -> float | None:
        """Return None if the data is not growing."""
        return round(free_bytes / self.bytes_per_day, 1) if self.bytes_per_day > 0 else None
