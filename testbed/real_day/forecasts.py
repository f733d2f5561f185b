"""The 288 forecasts of the real day, with the batteries' stored energy carried from one result to the next.

This module imports nothing from tdopf, so that it can drive any version of it.
"""

import io
import json
from dataclasses import asdict, dataclass, field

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
        self._noise = np.random.default_rng([basis.seed, 1]).normal(size=(INTERVAL_COUNT, 2, len(basis.battery_kwh)))
        for index in range(1, INTERVAL_COUNT):
            self._noise[index] += _NOISE_CORRELATION * self._noise[index - 1]

    def encode_forecast(self, index):
        """Return the Parquet table of interval ``index``, which counts from midnight."""
        basis, feeders = self._basis, self._capacity_kwh.index
        evaluate_conditions = _look_up_series if basis.scale_series else _evaluate_profiles
        transmission_rows, load, irradiance = evaluate_conditions(basis, index)
        load_noise, cloud_noise = self._noise[index]
        feeder_load = load * (1 + _LOAD_NOISE * load_noise)
        feeder_irradiance = irradiance * (1 - _CLOUD_NOISE * abs(cloud_noise)).clip(0)
        row_groups = (
            *transmission_rows,
            {"feeder": feeders, "element": "load.*", "scale": feeder_load},
            {"feeder": feeders, "element": "pvsystem.*", "scale": feeder_irradiance},
            {"feeder": feeders, "element": BATTERY_ELEMENT, "stored_kwh": self.stored_kwh.to_numpy()},
            *(
                {"element": [element], "in_service": False}
                for element, (start, stop) in basis.outages.items()
                if start <= index < stop
            ),
        )
        return pd.concat(map(pd.DataFrame, row_groups)).to_parquet(index=False)

    def advance_storage(self, ders_file):
        """Run the batteries for one interval at the setpoints in ``ders_file``, the bytes of a ders.parquet."""
        ders = pd.read_parquet(io.BytesIO(ders_file), filters=[("element", "==", BATTERY_ELEMENT)])
        delivered_kw = pd.Series(ders.p_kw.to_numpy(), ders.feeder.astype(str))[self.stored_kwh.index]
        withdrawn_kw = np.maximum(delivered_kw / BATTERY_EFFICIENCY, delivered_kw * BATTERY_EFFICIENCY)
        self.stored_kwh = (self.stored_kwh - withdrawn_kw / INTERVALS_PER_HOUR).clip(0, self._capacity_kwh)


def format_forecast_time(index):
    hour, interval = divmod(index, INTERVALS_PER_HOUR)
    return f"2026-06-21T{hour:02d}:{interval * 60 // INTERVALS_PER_HOUR:02d}:00Z"


def _evaluate_profiles(basis, index):
    """Return the transmission network's groups of rows, the feeders' fraction of their peak, and the irradiance."""
    hour = index / INTERVALS_PER_HOUR
    load, wind = _interpolate_profile(_LOAD_BY_HOUR, hour), _interpolate_profile(_WIND_BY_HOUR, hour)
    irradiance = _compute_irradiance(hour)
    row_groups = (
        {"element": ["bus.*"], "scale": basis.load_floor + (1 - basis.load_floor) * load},
        {"element": basis.solar_elements, "scale": irradiance, "cost_per_mwh": 0.0},
        {"element": basis.wind_elements, "scale": wind, "cost_per_mwh": _WIND_OFFER_PER_MWH},
    )
    return row_groups, load / max(_LOAD_BY_HOUR.values()), irradiance


def _look_up_series(basis, index):
    rows = {"element": list(basis.scale_series), "scale": [series[index] for series in basis.scale_series.values()]}
    return (rows,), basis.feeder_load_series[index], basis.irradiance_series[index]


def _interpolate_profile(profile, hour):
    return float(np.interp(hour, list(profile), list(profile.values())))


def _compute_irradiance(hour):
    if not _SUNRISE_HOUR < hour < _SUNSET_HOUR:
        return 0.0
    return float(np.sin(np.pi * (hour - _SUNRISE_HOUR) / (_SUNSET_HOUR - _SUNRISE_HOUR)) ** 1.3)
