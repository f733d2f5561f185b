"""A ramp shortage in closed loop: the largest units trip, and each forecast has the last setpoints as measured outputs.

    python -m testbed.real_day GRID --as-found --feeders 100 --case rts_gmlc
    python -m benchmarks.ramp_shortage GRID [--hour 17] [--trips 3] [--ramp-scale 0.1]

Loads and weather stay those of one interval. The shortage ends as fast as the ramps allow if no unit leaves a part of
its ramp unused while load is shed, except behind congestion, where its bus's price is low. The exit status is 1 if
another unit does, or if the shortage does not end.
"""

import argparse
import io
import json
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from testbed.real_day.forecasts import INTERVALS_PER_HOUR, RealDay

_INTERVAL_LIMIT = 24
_SCARCITY_PRICE_PER_MWH = 1000.0  # Above every offer.
_TOLERANCE_MW = 0.01


def read_table(files: dict[str, bytes], name: str) -> pd.DataFrame:
    return pd.read_parquet(io.BytesIO(files[f"{name}.parquet"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid", type=Path, help="a directory from testbed.real_day, with [shortage]")
    parser.add_argument("--hour", type=float, default=17.0)
    parser.add_argument("--trips", type=int, default=3)
    parser.add_argument("--ramp-scale", type=float, default=0.1, help="multiplies the grid's ramp limits")
    parser.add_argument("--processes", type=int, help="default: one per core")
    options = parser.parse_args()

    grid = read_grid_directory(options.grid, process_count=options.processes)
    ramp_mw = options.ramp_scale * grid.header.settings.generator_ramp_mw
    grid = replace(grid, header=replace(grid.header, settings=replace(grid.header.settings, generator_ramp_mw=ramp_mw)))
    table = pd.read_parquet(io.BytesIO(RealDay(options.grid).encode_forecast(round(options.hour * INTERVALS_PER_HOUR))))
    with LocalSolver(grid, options.processes) as solver:
        forecast = parse_forecast(table.to_parquet(), solver.index)
        generators = forecast.transmission.generators
        output_mw = read_table(solver.solve_forecast(forecast), "generators").p_mw.to_numpy()
        rows = np.flatnonzero(generators.in_service & np.isfinite(ramp_mw))
        tripped, rows = np.split(rows[np.argsort(-output_mw[rows])], [options.trips])
        print(f"{output_mw[tripped].sum():.0f} MW trip")
        trips = pd.DataFrame({"element": [f"gen.{row + 1}" for row in tripped], "in_service": False})
        for index in range(_INTERVAL_LIMIT):
            measured = pd.DataFrame({"element": [f"gen.{row + 1}" for row in rows], "measured_p_mw": output_mw[rows]})
            files = solver.solve_forecast(
                parse_forecast(pd.concat([table, trips, measured]).to_parquet(), solver.index)
            )
            summary, reachable_mw = (
                json.loads(files["summary.json"]),
                np.minimum(output_mw + ramp_mw, generators.p_max_mw),
            )
            output_mw = read_table(files, "generators").p_mw.to_numpy()
            is_scarce = (
                read_table(files, "buses").price_per_mwh.to_numpy()[generators.bus_index] > _SCARCITY_PRICE_PER_MWH
            )
            unused_mw = (reachable_mw - output_mw)[rows]
            print(
                f"{index + 1:2} {summary['unserved_mw']:8.2f} MW shed, {unused_mw.sum():8.2f} MW of ramp unused, "
                f"{unused_mw @ is_scarce[rows]:.3f} MW of it at scarcity prices  {' '.join(summary['solve_path'])}",
                flush=True,
            )
            if not summary["unserved_mw"]:
                return
            if unused_mw @ is_scarce[rows] > _TOLERANCE_MW:
                break
    sys.exit(1)


if __name__ == "__main__":
    main()
