"""The regret of the binding setpoints, against all intervals with their exact feeders as one Ipopt solve.

    python -m benchmarks.plan_regret --seed 5301 --hours 5.5 12.5 16.3 18

The grid is RTS-GMLC with IEEE feeders and fixed devices. Its ramp limits are scaled and its batteries start almost
empty, so that both bind. A regret is the relative rise of Ipopt's cost when the result's binding outputs are fixed.
The exit status is 1 if one with a plan is above 1e-5.

`--cold` solves the forecast without a warm start, as Ipopt does, and omits the solve without a plan. The times are CPU
seconds: tdopf's include verifying the result and finishing the plan, and Ipopt's exclude building the model.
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

from benchmarks.measurement import read_cpu_clock
from benchmarks.peers import IPOPT_SETTINGS
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import Forecast, apply_overrides
from tdopf.model.grid import Feeder, Grid
from tdopf.model.plan import Horizon
from tdopf.results.look_ahead import planner as plan_builder
from testbed.oracle.horizon import ExactFeeders, HorizonOptimum, solve_horizon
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


def measure_regrets(
    grid: Grid, day: RealDay, index: int, minutes: int, is_cold: bool, **ipopt_options: object
) -> tuple[HorizonOptimum, dict[str, float]]:
    """Return the reference, and the regrets with and without a plan. Another interval precedes it."""
    with (
        LocalSolver(grid, 1) as solver,
        mock.patch.object(plan_builder, "solve_plan", wraps=plan_builder.solve_plan) as planner,
    ):
        files = solver.solve_forecast(parse_forecast(day.encode_forecast(index - 1, minutes, 0.0), solver.index))
        day.advance_storage(files["ders.parquet"])
        forecast, initial_state = (
            parse_forecast(day.encode_forecast(index, minutes, 0.0), solver.index),
            solver.initial_state,
        )
        solver.prepare_next_plan()
        if is_cold:
            solver.warm_start = None
        start_time = read_cpu_clock()
        files = solver.solve_forecast(forecast)
        solver.prepare_next_plan()
        print(f"  tdopf {read_cpu_clock() - start_time:.2f} s", flush=True)
        outputs = {"plan": read_binding_outputs(files)}
        horizon: Horizon = planner.call_args.args[0]
        if not is_cold:
            solver.initial_state = initial_state
            outputs["myopic"] = read_binding_outputs(
                solver.solve_forecast(parse_forecast(day.encode_forecast(index), solver.index))
            )
    exact = list_exact_feeders(grid, forecast)
    optimum, regrets = solve_horizon(horizon, exact, **ipopt_options), {}
    print(f"  Ipopt {optimum.solve_seconds:.2f} s for {len(horizon.networks)} intervals", flush=True)
    for name, binding_mw in outputs.items():
        try:
            regrets[name] = (
                solve_horizon(horizon, exact, binding_mw=binding_mw, **ipopt_options).cost / optimum.cost - 1
            )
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
    parser.add_argument("--cold", action="store_true")
    parser.add_argument("--setting", choices=list(IPOPT_SETTINGS)[:-1], default="AMD", help="of Ipopt")
    parser.add_argument("--time-limit", type=float, default=1800.0, help="CPU seconds per Ipopt solve")
    options, is_met = parser.parse_args(), True
    ipopt_options = _IPOPT_OPTIONS | IPOPT_SETTINGS[options.setting] | {"max_cpu_time": options.time_limit}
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
                index = round(hour * INTERVALS_PER_HOUR)
                optimum, regrets = measure_regrets(grid, day, index, options.look_ahead, options.cold, **ipopt_options)
            except IpoptError as error:
                print(f"{hour:5.2f} h  no reference: {error}", flush=True)
                continue
            text = "  ".join(f"{name} regret {regret:9.2e}" for name, regret in regrets.items())
            print(f"{hour:5.2f} h  {optimum.cost:10.2f} $  {text}", flush=True)
            is_met &= regrets["plan"] < REGRET_MAX
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
