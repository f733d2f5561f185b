"""The 288 forecasts of the real day, with the batteries' stored energy carried from one result to the next.

This module imports nothing from tdopf, so that it can drive any version of it.
"""

import io
import json
from dataclasses import asdict, dataclass, field
from datetime import datetime, timedelta
from itertools import pairwise

import numpy as np
import pandas as pd

INTERVALS_PER_HOUR = 12
INTERVAL_COUNT = 24 * INTERVALS_PER_HOUR
BATTERY_ELEMENT = "storage.bess"
BATTERY_EFFICIENCY = 0.95  # Each way.
BATTERY_INITIAL_FRACTION = 0.5

_BASIS_FILE = "real_day.json"
# Fractions of the case's own load and of the wind farms' capacity.
_LOAD_BY_HOUR = {
    0: 0.62,
    4: 0.55,
    6: 0.6,
    8: 0.68,
    10: 0.66,
    13: 0.63,
    15: 0.67,
    17: 0.79,
    19: 0.88,
    20: 0.87,
    24: 0.62,
}
_WIND_BY_HOUR = {0: 0.55, 6: 0.5, 10: 0.7, 13: 0.95, 16: 0.8, 19: 0.7, 24: 0.55}
_SUNRISE_HOUR, _SUNSET_HOUR = 6.0, 19.5
_WIND_OFFER_PER_MWH = -15.0
# Each feeder's load and cloud cover follow their own first-order autoregressive process.
_NOISE_CORRELATION, _LOAD_NOISE, _CLOUD_NOISE = 0.9, 0.003, 0.03
_ADVISORY_OFFSETS = (1, 2, 4, 8, 12, 24, 36)  # In intervals.
# The standard deviations, one hour ahead, of the relative errors of all load, of all wind and of all irradiance. They
# grow with the root of the lead time, and are correlated from one forecast to the next.
_FORECAST_ERRORS = np.array([0.02, 0.06, 0.08])
_CONTRIBUTION_DEVIATION = 0.02  # The standard deviation of an operator's own load forecast from the region's.
_MIDNIGHT = datetime.fromisoformat("2026-06-21T00:00:00Z")


@dataclass(frozen=True)
class DayBasis:
    """What the forecasts need to know about their grid."""

    seed: int
    load_floor: float  # The fraction of the transmission load that does not follow the daily profile.
    battery_kwh: dict[str, float]  # By feeder; every feeder has one battery.
    solar_elements: list[str]
    wind_elements: list[str]
    outages: dict[str, tuple[int, int]] = field(default_factory=dict)  # By element: the start and the stop interval.
    # Recorded series replace the daily profiles. Each has a value per interval.
    scale_series: dict[str, list[float]] = field(default_factory=dict)  # By transmission element.
    feeder_load_series: list[float] | None = None
    irradiance_series: list[float] | None = None

    def write_file(self, grid_directory):
        (grid_directory / _BASIS_FILE).write_text(json.dumps(asdict(self)))


class RealDay:
    """The forecasts of a directory from ``write_real_grid``. Only ``stored_kwh`` depends on earlier results."""

    def __init__(self, grid_directory):
        self._basis = basis = DayBasis(**json.loads((grid_directory / _BASIS_FILE).read_text()))
        self._capacity_kwh = pd.Series(basis.battery_kwh, dtype=float)
        self.stored_kwh = BATTERY_INITIAL_FRACTION * self._capacity_kwh
        self._noise = _draw_noise([basis.seed, 1], (2, len(basis.battery_kwh)))
        self._errors = np.sqrt(1 - _NOISE_CORRELATION**2) * _FORECAST_ERRORS * _draw_noise([basis.seed, 2], (3,))

    def encode_forecast(self, index, look_ahead_minutes=0, error_scale=1.0, merged_count=0):
        """Return the Parquet table of interval ``index``, which counts from midnight. Every day is the same.

        The advisory intervals have ``error_scale`` times the forecast errors, and foresee no change of the outages.
        The table has the values of ``merged_count`` contributions, for a solver that cannot merge them.
        """
        index %= INTERVAL_COUNT
        row_groups = (
            *self._list_power_rows(index, index),
            {"feeder": self._capacity_kwh.index, "element": BATTERY_ELEMENT, "stored_kwh": self.stored_kwh.to_numpy()},
            *(
                {"element": [element], "in_service": False}
                for element, (start, stop) in self._basis.outages.items()
                if start <= index < stop
            ),
        )
        frames = list(map(pd.DataFrame, row_groups))
        if merged_count:
            loads = next(frame for frame in frames if (frame.element == "load.*").any())
            loads.update(self._list_contributed_loads(index, merged_count))
        for start, stop in pairwise(list_advisory_bounds(look_ahead_minutes)):
            errors = error_scale * self._errors[index] * np.sqrt(start / INTERVALS_PER_HOUR)
            groups = [self._list_power_rows(index, index + offset, errors) for offset in range(start, stop)]
            for parts in zip(*groups, strict=True):
                mean = {"scale": np.mean([part["scale"] for part in parts], axis=0)}
                frames.append(pd.DataFrame(parts[0] | mean | {"offset_minutes": start * 60 / INTERVALS_PER_HOUR}))
        return pd.concat(frames).to_parquet(index=False)

    def encode_contributions(self, index, count):
        """Return the rows of ``count`` operators: each has its own forecast of its load, and its battery's energy."""
        loads = self._list_contributed_loads(index % INTERVAL_COUNT, count)
        stored_kwh = self.stored_kwh[loads.feeder].to_numpy()
        batteries = pd.DataFrame({"feeder": loads.feeder, "element": BATTERY_ELEMENT, "stored_kwh": stored_kwh})
        return pd.concat([loads, batteries]).to_parquet(index=False)

    def _list_contributed_loads(self, index, count):
        """The same feeders contribute all day. The frame's index is theirs among all feeders."""
        loads = pd.DataFrame(self._list_power_rows(index, index)[-2])
        loads = loads.sample(min(count, len(loads)), random_state=self._basis.seed)
        noise = _draw_noise([self._basis.seed, 3], (len(loads),))[index] * np.sqrt(1 - _NOISE_CORRELATION**2)
        return loads.assign(scale=loads.scale * (1 + _CONTRIBUTION_DEVIATION * noise))

    def _list_power_rows(self, present_index, index, errors=(0.0, 0.0, 0.0)):
        """Return the groups of rows of interval ``index``, as they are forecast at ``present_index``."""
        basis, feeders = self._basis, self._capacity_kwh.index
        evaluate_conditions = _look_up_series if basis.scale_series else _evaluate_profiles
        transmission_rows, load, irradiance = evaluate_conditions(basis, index % INTERVAL_COUNT, errors)
        load_noise, cloud_noise = self._noise[present_index]
        load_noise = load_noise * _NOISE_CORRELATION ** (index - present_index)
        feeder_irradiance = irradiance * (1 - _CLOUD_NOISE * abs(cloud_noise)).clip(0)
        return (
            *transmission_rows,
            {"feeder": feeders, "element": "load.*", "scale": load * (1 + _LOAD_NOISE * load_noise)},
            {"feeder": feeders, "element": "pvsystem.*", "scale": feeder_irradiance},
        )

    def has_new_outage(self, index):
        return any(start == index % INTERVAL_COUNT for start, _ in self._basis.outages.values())

    def advance_storage(self, ders_file):
        """Run the batteries for one interval at the setpoints in ``ders_file``, the bytes of a ders.parquet."""
        ders = pd.read_parquet(io.BytesIO(ders_file), filters=[("element", "==", BATTERY_ELEMENT)])
        delivered_kw = pd.Series(ders.p_kw.to_numpy(), ders.feeder.astype(str))[self.stored_kwh.index]
        withdrawn_kw = np.maximum(delivered_kw / BATTERY_EFFICIENCY, delivered_kw * BATTERY_EFFICIENCY)
        self.stored_kwh = (self.stored_kwh - withdrawn_kw / INTERVALS_PER_HOUR).clip(0, self._capacity_kwh)


def format_forecast_time(index):
    return f"{_MIDNIGHT + timedelta(hours=1) * index / INTERVALS_PER_HOUR:%Y-%m-%dT%H:%M:%SZ}"


def list_advisory_bounds(look_ahead_minutes):
    """Return the interval at which each advisory one starts, and the horizon's end; nothing without a look-ahead.

    The last two have equal lengths, since a forecast's last interval lasts as long as its predecessor.
    """
    if not (end := look_ahead_minutes * INTERVALS_PER_HOUR // 60):
        return []
    *starts, _ = (offset for offset in (0, *_ADVISORY_OFFSETS) if offset < end)
    if (end - starts[-1]) % 2:
        raise ValueError(f"look_ahead_minutes is {look_ahead_minutes}; expected 10, 15, or a multiple of 10")
    return [*starts[1:], (starts[-1] + end) // 2, end]


def _draw_noise(seed, shape):
    noise = np.random.default_rng(seed).normal(size=(INTERVAL_COUNT, *shape))
    for index in range(1, INTERVAL_COUNT):
        noise[index] += _NOISE_CORRELATION * noise[index - 1]
    return noise


def _evaluate_profiles(basis, index, errors):
    """Return the transmission network's groups of rows, the feeders' fraction of their peak, and the irradiance."""
    hour = index / INTERVALS_PER_HOUR
    load, wind = _interpolate_profile(_LOAD_BY_HOUR, hour), _interpolate_profile(_WIND_BY_HOUR, hour)
    load, wind, irradiance = np.array([load, wind, _compute_irradiance(hour)]) * np.add(1, errors)
    wind, irradiance = min(wind, 1.0), min(irradiance, 1.0)
    row_groups = (
        {"element": ["bus.*"], "scale": basis.load_floor + (1 - basis.load_floor) * load},
        {"element": basis.solar_elements, "scale": irradiance, "cost_per_mwh": 0.0},
        {"element": basis.wind_elements, "scale": wind, "cost_per_mwh": _WIND_OFFER_PER_MWH},
    )
    return row_groups, load / max(_LOAD_BY_HOUR.values()), irradiance


def _look_up_series(basis, index, errors):
    """The series do not tell wind from sun, so all generators have the error of the wind."""
    load_factor, wind_factor, irradiance_factor = np.add(1, errors)
    scales = [
        series[index] * (wind_factor if element.startswith("gen.") else load_factor)
        for element, series in basis.scale_series.items()
    ]
    rows = {"element": list(basis.scale_series), "scale": scales}
    return (rows,), load_factor * basis.feeder_load_series[index], irradiance_factor * basis.irradiance_series[index]


def _interpolate_profile(profile, hour):
    return float(np.interp(hour, list(profile), list(profile.values())))


def _compute_irradiance(hour):
    if not _SUNRISE_HOUR < hour < _SUNSET_HOUR:
        return 0.0
    return float(np.sin(np.pi * (hour - _SUNRISE_HOUR) / (_SUNSET_HOUR - _SUNRISE_HOUR)) ** 1.3)
