"""Load and sunlight as functions of the interval number: five-minute steps since 1970-01-01T00:00Z.

Nothing depends on earlier intervals, so any forecast can be computed alone. The grid's local time is UTC.
"""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.synthetic.envelope import LEVEL_MIN, RandomStream, create_rng

INTERVALS_PER_HOUR = 12
# (hour, level): the night's trough, the morning ramp and the evening peak.
_DAILY_LOAD = np.array(
    [(0, 0.68), (2, 0.62), (4, 0.61), (5.5, 0.64), (8, 0.85), (12, 0.9), (15, 0.91), (18.5, 1), (21, 0.9), (24, 0.68)]
)
_SYSTEM_NOISE = 0.01
_NOISE_KNOT_INTERVALS = 6
_WHITE_NOISE_SHARE = 0.4
_FRONT_PERIOD_INTERVALS = 18
_FRONT_HALF_WIDTH = 0.15  # Of the grid's extent.


def compute_system_level(seed: int, interval: int) -> float:
    level = np.interp(interval / INTERVALS_PER_HOUR % 24, *_DAILY_LOAD.T)
    noise = _SYSTEM_NOISE * compute_noise(seed, RandomStream.SYSTEM_NOISE, interval, 1)[0]
    return float(np.clip(level + noise, LEVEL_MIN, 1))


def compute_noise(seed: int, stream: RandomStream, interval: int, count: int) -> FloatArray:
    """Return ``count`` independent values in [-1, 1]: white noise plus a drift that changes course every half hour."""
    knot, offset = divmod(interval, _NOISE_KNOT_INTERVALS)
    weight = offset / _NOISE_KNOT_INTERVALS
    before, after, white = (
        create_rng(seed, stream, index).uniform(-1, 1, count) for index in (2 * knot, 2 * knot + 2, 2 * interval + 1)
    )
    return (1 - _WHITE_NOISE_SHARE) * (before + weight * (after - before)) + _WHITE_NOISE_SHARE * white


def compute_clear_sky_irradiance(interval: int) -> float:
    hour = interval / INTERVALS_PER_HOUR % 24
    return float(max(0.0, np.sin(np.pi * (hour - 5.5) / 14)) ** 1.3)


def compute_cloud_cover(seed: int, interval: int, position: FloatArray) -> FloatArray:
    """Return the share of sunlight lost at each position in the unit square. A front crosses it every 90 minutes."""
    front, offset = divmod(interval, _FRONT_PERIOD_INTERVALS)
    rng = create_rng(seed, RandomStream.CLOUD_FRONT, front)
    heading = rng.uniform(0, 2 * np.pi)
    distance = (position - 0.5) @ [np.cos(heading), np.sin(heading)] - (2 * offset / _FRONT_PERIOD_INTERVALS - 1)
    return rng.uniform(0.5, 0.85) * np.exp(-((distance / _FRONT_HALF_WIDTH) ** 4))
