"""Write a grid and a day from RTS-GMLC, with its ramp rates and its five-minute load, PV, wind and hydro series.

The data are those of DOE/NREL/ALLIANCE (GridMod/RTS-GMLC), and their notice is copied into the grid directory.
"""

import shutil
from dataclasses import replace

import numpy as np
import pandas as pd

from tdopf.formats.matpower.reader import read_matpower
from tdopf.formats.matpower.writer import format_matpower
from testbed.public_data import PUBLIC_DATA_DIRECTORY
from testbed.real_day.feeders import PUBLIC_MODELS
from testbed.real_day.forecasts import DayBasis
from testbed.real_day.grid import write_day_settings, write_feeders
from testbed.real_day.outages import choose_outages

_DIRECTORY = PUBLIC_DATA_DIRECTORY / "rts-gmlc"
# No unit is decommitted, so the units' Pmin is scaled to a total of at most this fraction of the day's lowest load.
_MINIMUM_GENERATION_FRACTION = 0.8


def write_rts_grid(directory, feeder_count, *, seed=7, month=8, models=PUBLIC_MODELS, has_outages=False, **settings):
    """Write the grid for the tenth day of ``month`` into ``directory``. ``settings`` are further keys of grid.toml."""
    network, rng = read_matpower(_DIRECTORY / "RTS_GMLC.m"), np.random.default_rng(seed)
    bus_table, units = pd.read_csv(_DIRECTORY / "bus.csv"), pd.read_csv(_DIRECTORY / "gen.csv", index_col="GEN UID")
    area_load_mw = _read_series("regional_Load", month).rename(columns=int)
    area_scale, load_mw = area_load_mw / bus_table.groupby("Area")["MW Load"].sum(), area_load_mw.sum(axis=1)
    available_mw = pd.concat([_read_series(name, month) for name in ("pv", "rtpv", "wind", "hydro")], axis=1)
    renewable_rows, rooftops = units.index.get_indexer(available_mw.columns), available_mw.filter(like="RTPV").columns

    generators = network.generators
    in_service = generators.in_service.copy()
    thermal_rows = np.flatnonzero(in_service & (generators.p_min_mw > 0))
    in_service[renewable_rows] = True
    minimum_scale = min(1, _MINIMUM_GENERATION_FRACTION * load_mw.min() / generators.p_min_mw[thermal_rows].sum())
    generators = replace(generators, in_service=in_service, p_min_mw=minimum_scale * generators.p_min_mw)
    buses, feeder_rows, battery_kwh = write_feeders(directory, network, models, feeder_count, rng)
    network = replace(network, buses=buses, generators=generators)
    (directory / "transmission.m").write_text(format_matpower(network, "rts_gmlc"))
    shutil.copyfile(_DIRECTORY / "NOTICE.md", directory / "NOTICE.md")

    scales = {f"bus.{number}": area_scale[area] for number, area in bus_table[["Bus ID", "Area"]].to_numpy()}
    for row, name in zip(renewable_rows, available_mw, strict=True):
        scales[f"gen.{row + 1}"] = available_mw[name] / generators.p_max_mw[row]
    DayBasis(
        seed,
        load_floor=0.0,
        battery_kwh=battery_kwh,
        solar_elements=[],
        wind_elements=[],
        outages=choose_outages(network, thermal_rows, rng) if has_outages else {},
        scale_series={element: series.tolist() for element, series in scales.items()},
        feeder_load_series=(load_mw / load_mw.max()).tolist(),
        irradiance_series=(available_mw[rooftops].sum(axis=1) / units["PMax MW"][rooftops].sum()).tolist(),
    ).write_file(directory)
    ramp_mw = 5 * units["Ramp Rate MW/Min"].to_numpy()
    return write_day_settings(directory, feeder_rows, {row: ramp_mw[row] for row in thermal_rows}, settings)


def _read_series(name, month):
    table = pd.read_csv(_DIRECTORY / f"REAL_TIME_{name}.csv")
    day = table[(table.Month == month) & (table.Day == 10)]
    if day.empty:
        raise ValueError(f"month must be one of {sorted(set(table.Month))}, got {month}")
    return day.drop(columns=["Year", "Month", "Day", "Period"])
