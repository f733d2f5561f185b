"""The regret of the binding setpoints, against all intervals with their exact feeders as one Ipopt solve.

    python -m benchmarks.plan_regret --seed 5301 --hours 5.5 12.5 16.3 18

The grid is RTS-GMLC with IEEE feeders and fixed devices. Its ramp limits are scaled and its batteries start almost
empty, so that both bind. A regret is the relative rise of Ipopt's cost when the result's binding outputs are fixed.
The exit status is 1 if one with a plan is above 1e-5.
"""

import argparse
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import Forecast, apply_overrides
from tdopf.model.grid import Feeder, Grid
from tdopf.model.plan import Horizon
from tdopf.results.look_ahead import policy
from testbed.oracle.horizon import ExactFeeders, solve_horizon
from testbed.oracle.monolithic import IpoptError
from testbed.real_day.feeders import PUBLIC_MODELS
from testbed.real_day.forecasts import BATTERY_ELEMENT, BATTERY_INITIAL_FRACTION, INTERVALS_PER_HOUR, RealDay
from testbed.real_day.rts_gmlc import write_rts_grid

REGRET_MAX = 1e-5
_MODELS = [replace(model, share=0.25) for model in PUBLIC_MODELS[:4]]
_SETTINGS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.08, "optimize_discrete_controls": False}
_SETTINGS["shortage"] = {"lost_load_price_per_mwh": 1000.0}  # The scaled ramps cannot follow every sunset.
_INITIAL_FRACTION = 0.18  # The floor is 0.1, and five minutes at the rated power take 0.044.
_IPOPT_OPTIONS = {"tol": 1e-7, "mu_strategy": "adaptive", "max_iter": 200}


def widen_load_bands(feeder: Feeder) -> Feeder:
    """Ipopt cycles across the edges of the load models, so they are moved beyond the voltage limits."""
    loads = feeder.circuit.loads
    loads = replace(loads, vmin_pu=np.full_like(loads.vmin_pu, 0.7), vmax_pu=np.full_like(loads.vmax_pu, 1.3))
    return replace(feeder, circuit=replace(feeder.circuit, loads=loads))


def read_binding_outputs(files: dict[str, bytes]) -> tuple[np.ndarray, np.ndarray]:
    """Return the MW of the generators and of the batteries."""
    generators, ders = (
        pq.read_table(pa.BufferReader(files[f"{name}.parquet"])).to_pandas() for name in ("generators", "ders")
    )
    return generators.p_mw.to_numpy(), ders.p_kw[ders.element == BATTERY_ELEMENT].to_numpy() / 1e3


def list_exact_feeders(grid: Grid, forecast: Forecast) -> ExactFeeders:
    conditions = [
        [apply_overrides(*pair, grid.header.settings) for pair in zip(grid.feeders, interval.feeders, strict=True)]
        for interval in (forecast, *forecast.advisory)
    ]
    ders = [feeder.circuit.ders.name.tolist().index(BATTERY_ELEMENT.encode()) for feeder in grid.feeders]
    return ExactFeeders(list(grid.feeders), conditions, np.array(ders))


def measure_regrets(grid: Grid, day: RealDay, index: int, minutes: int) -> tuple[float, dict[str, float]]:
    """Return the reference's cost in $, and the regrets with and without a plan. Another interval precedes it."""
    with LocalSolver(grid, 1) as solver, mock.patch.object(policy, "solve_plan", wraps=policy.solve_plan) as planner:
        files = solver.solve_forecast(parse_forecast(day.encode_forecast(index - 1, minutes, 0.0), solver.index))
        day.advance_storage(files["ders.parquet"])
        forecast, initial_state = (
            parse_forecast(day.encode_forecast(index, minutes, 0.0), solver.index),
            solver.initial_state,
        )
        outputs = {"plan": read_binding_outputs(solver.solve_forecast(forecast))}
        horizon: Horizon = planner.call_args.args[0]
        solver.initial_state = initial_state
        outputs["myopic"] = read_binding_outputs(
            solver.solve_forecast(parse_forecast(day.encode_forecast(index), solver.index))
        )
    exact = list_exact_feeders(grid, forecast)
    optimum, regrets = solve_horizon(horizon, exact, **_IPOPT_OPTIONS).cost, {}
    for name, binding_mw in outputs.items():
        try:
            regrets[name] = solve_horizon(horizon, exact, binding_mw=binding_mw, **_IPOPT_OPTIONS).cost / optimum - 1
        except IpoptError:
            regrets[name] = np.inf
    return optimum, regrets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--feeders", type=int, default=12)
    parser.add_argument("--hours", type=float, nargs="+", default=[5.5, 12.5, 16.3, 18.0])
    parser.add_argument("--look-ahead", type=int, default=60, metavar="MINUTES")
    parser.add_argument("--ramp-scale", type=float, default=0.5)
    options, is_met = parser.parse_args(), True
    with tempfile.TemporaryDirectory() as name:
        directory = write_rts_grid(Path(name), options.feeders, seed=options.seed, models=_MODELS, **_SETTINGS)
        grid = read_grid_directory(directory, process_count=1)
        settings = replace(
            grid.header.settings, generator_ramp_mw=options.ramp_scale * grid.header.settings.generator_ramp_mw
        )
        grid = replace(
            grid, header=replace(grid.header, settings=settings), feeders=tuple(map(widen_load_bands, grid.feeders))
        )
        for hour in options.hours:
            day = RealDay(directory)
            day.stored_kwh *= _INITIAL_FRACTION / BATTERY_INITIAL_FRACTION
            try:
                optimum, regrets = measure_regrets(grid, day, round(hour * INTERVALS_PER_HOUR), options.look_ahead)
            except IpoptError as error:
                print(f"{hour:5.2f} h  no reference: {error}", flush=True)
                continue
            text = f"regret {regrets['plan']:9.2e}  without a plan {regrets['myopic']:9.2e}"
            print(f"{hour:5.2f} h  {optimum:10.2f} $  {text}", flush=True)
            is_met &= regrets["plan"] < REGRET_MAX
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
