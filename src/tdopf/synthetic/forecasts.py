"""The forecasts of a generated grid: one row for every bus load, feeder load and PV system."""

from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
from pyarrow import csv, parquet

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.circuit import INTERVAL_HOURS
from tdopf.model.errors import InputError
from tdopf.synthetic import weather
from tdopf.synthetic.envelope import BUS_NOISE, LEVEL_MAX, LEVEL_MIN, LOAD_NOISE, LOAD_STEP, RandomStream
from tdopf.synthetic.forecast_basis import read_forecast_basis

ForecastFormat = Literal["parquet", "csv"]

EVENT_INTERVAL_COUNT = 12
_INTERVAL = timedelta(hours=INTERVAL_HOURS)
_EPOCH = datetime.fromtimestamp(0, UTC)


@dataclass(frozen=True, slots=True)
class ForecastSchedule:
    """The time of forecast 0, and the index of the forecast at which each one-hour event begins."""

    start_time: datetime = datetime(2025, 6, 21, 10, tzinfo=UTC)
    load_step_index: int | None = None
    generator_loss_index: int | None = None

    def __post_init__(self) -> None:
        if self.start_time.tzinfo is None or self.start_time < _EPOCH:
            raise InputError(f"start_time {self.start_time.isoformat()} must have a UTC offset and not precede 1970")


DEFAULT_SCHEDULE = ForecastSchedule()


class ForecastSeries:
    """Forecasts at five-minute steps. Each depends only on the grid, its own time and the events in force."""

    def __init__(self, grid_directory: Path, schedule: ForecastSchedule = DEFAULT_SCHEDULE) -> None:
        self._schedule = schedule
        self._basis = basis = read_forecast_basis(grid_directory)
        if schedule.generator_loss_index is not None and basis.transmission.largest_generator_row is None:
            raise InputError(
                f"{grid_directory}: generator_loss_index is {schedule.generator_loss_index}, but no feasible point of "
                "the transmission case was found without its largest generator"
            )
        self._load_buses = np.flatnonzero(basis.transmission.load_mva)
        load_names = [f"load.ld{index}" for index in range(max(basis.load_counts, default=0))]
        pv_names = [f"pvsystem.pv{index}" for index in range(max(basis.pv_counts, default=0))]
        counts = np.array([basis.load_counts, basis.pv_counts], dtype=np.int32).T.ravel()
        group = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
        self._row_feeder, self._is_pv_row = group // 2, group % 2 == 1
        row_element = np.arange(len(group)) - (counts.cumsum() - counts)[group] + self._is_pv_row * len(load_names)
        self._feeder_columns = {
            "feeder": pa.DictionaryArray.from_arrays(self._row_feeder, pa.array(basis.feeder_names, pa.string())),
            "element": pa.DictionaryArray.from_arrays(
                row_element.astype(np.int32), pa.array(load_names + pv_names, pa.string())
            ),
        }

    def format_time(self, index: int) -> str:
        """Return the forecast's time in RFC 3339."""
        return f"{self._compute_time(index):%Y-%m-%dT%H:%M:%SZ}"

    def encode_forecast(self, index: int, forecast_format: ForecastFormat = "parquet") -> bytes:
        table, output = self.build_table(index), pa.BufferOutputStream()
        if forecast_format == "csv":
            csv.write_csv(table, output, csv.WriteOptions(quoting_style="none"))
        else:
            parquet.write_table(table, output, store_schema=False)
        return output.getvalue().to_pybytes()

    def build_table(self, index: int) -> pa.Table:
        basis = self._basis
        interval = (self._compute_time(index) - _EPOCH) // _INTERVAL
        level = weather.compute_system_level(basis.seed, interval)
        if _is_event_active(self._schedule.load_step_index, index):
            level *= LOAD_STEP
        feeder_noise = weather.compute_noise(basis.seed, RandomStream.FEEDER_NOISE, interval, len(basis.feeder_names))
        feeder_level = level * (1 + basis.demand.volatility * feeder_noise)

        load_mva = self._compute_bus_loads_mva(interval, level, feeder_level)[self._load_buses].round(6)
        bus_names = [f"bus.{number}" for number in basis.transmission.bus_number[self._load_buses].tolist()]
        tables = [
            pa.table(self._feeder_columns | {"scale": self._compute_scales(interval, feeder_level).round(4)}),
            _build_transmission_rows(bus_names, p_mw=load_mva.real, q_mvar=load_mva.imag),
        ]
        if _is_event_active(self._schedule.generator_loss_index, index):
            generator_name = f"gen.{basis.transmission.largest_generator_row}"
            tables.append(_build_transmission_rows([generator_name], in_service=[False]))
        return pa.concat_tables(tables, promote_options="default").combine_chunks()

    def _compute_time(self, index: int) -> datetime:
        return self._schedule.start_time.astimezone(UTC) + index * _INTERVAL

    def _compute_bus_loads_mva(self, interval: int, level: float, feeder_level: FloatArray) -> ComplexArray:
        basis, load_mva = self._basis, self._basis.transmission.load_mva
        if basis.transmission.load_swing is None:
            noise = weather.compute_noise(basis.seed, RandomStream.BUS_NOISE, interval, len(load_mva))
            return load_mva * level * (1 + BUS_NOISE * noise)
        scale = np.interp(level, (LEVEL_MIN, LEVEL_MAX), (1 - basis.transmission.load_swing, 1))
        return load_mva * scale - basis.demand.sum_draw_mva(feeder_level, len(load_mva))

    def _compute_scales(self, interval: int, feeder_level: FloatArray) -> FloatArray:
        basis = self._basis
        noise = weather.compute_noise(basis.seed, RandomStream.ELEMENT_NOISE, interval, len(self._row_feeder))
        scale = feeder_level[self._row_feeder] * (1 + LOAD_NOISE * noise)
        position = basis.transmission.position[basis.demand.bus_index]
        cover = weather.compute_cloud_cover(basis.seed, interval, position)[self._row_feeder[self._is_pv_row]]
        transmittance = (1 - cover) * (0.98 + (0.02 + 0.5 * cover) * noise[self._is_pv_row])
        scale[self._is_pv_row] = weather.compute_clear_sky_irradiance(interval) * transmittance
        return scale


def _build_transmission_rows(names: list[str], **columns: object) -> pa.Table:
    return pa.table({"element": pa.array(names, pa.string()).dictionary_encode()} | columns)


def _is_event_active(first_index: int | None, index: int) -> bool:
    return first_index is not None and 0 <= index - first_index < EVENT_INTERVAL_COUNT
