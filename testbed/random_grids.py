"""Seeded combined grids that a monolithic solve finishes in seconds, and the features that each one exercises."""

from collections import Counter
from dataclasses import replace

import numpy as np

from tdopf.formats.forecast.reader import parse_forecast, read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tdopf.synthetic.attachment import attach_to_generated_network
from tdopf.synthetic.feeder import generate_feeder
from tdopf.synthetic.feeder_plan import plan_feeders
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from tdopf.synthetic.grid_files import write_grid_files
from testbed.dispatch import solve_dispatch
from testbed.oracle.feeder import compute_edge_distance_pu
from testbed.secondary_costs import set_secondary_cost_scale

FORECAST_FILE = "forecast.parquet"
FEATURES = (
    "nothing to control",
    "zero-width DER interval",
    "infeasible with DERs off",
    "binding voltage limit",
    "binding current limit",
    "loop",
    "load on its model's edge",
    "30 feeders on one bus",
)


def write_planned_grid(directory, plans, bus_count, seed):
    """Write a feasible grid with the given feeder plans, and no forecasts."""
    directory.mkdir(parents=True, exist_ok=True)
    feeders = [generate_feeder(directory, plan) for plan in plans]
    attachment = attach_to_generated_network(bus_count, feeders, np.random.default_rng(seed))
    write_grid_files(directory, f"random{seed}", seed, feeders, attachment)


def create_forecast(directory, grid, index, forecast_format="parquet", **events):
    """Return forecast ``index`` of a generated grid; ``events`` are fields of ``ForecastSchedule``."""
    data = ForecastSeries(directory, ForecastSchedule(**events)).encode_forecast(index, forecast_format)
    return parse_forecast(data, index_grid(grid))


def create_random_grid(directory, seed, has_many_feeders=False):
    """Write a feasible grid and ``FORECAST_FILE`` for a random time of day; return the Grid and the Forecast.

    Seeds that end in 4 or 9 are medium (about 7,000 nodes), those that end in 7 have 30 feeders on one bus, and the
    rest are small (about 600 nodes). With ``has_many_feeders``, any seed has 410 to 500 feeders of about 40 nodes.
    The Grid has no secondary costs.
    """
    rng = np.random.default_rng(seed)
    if has_many_feeders:
        bus_count, plans = rng.integers(200, 600), plan_feeders(int(rng.integers(410, 501)), (30, 50), seed)
    elif seed % 5 == 4:
        bus_count, plans = rng.integers(100, 500), plan_feeders(int(rng.integers(8, 17)), (200, 1000), seed)
    elif seed % 10 == 7:
        bus_count, plans = rng.integers(30, 100), plan_feeders(90, (30, 50), seed)
    else:
        bus_count, plans = rng.integers(10, 60), plan_feeders(int(rng.integers(2, 9)), (30, 200), seed)
    # Move the loads' upper edge inside the voltage limits. With hundreds of such feeders, Ipopt does not converge.
    if seed % 3 == 0 and not has_many_feeders:
        plans[::2] = [replace(plan, load_band=(0.8, round(rng.uniform(0.98, 1.03), 3))) for plan in plans[::2]]
    write_planned_grid(directory, plans, int(bus_count), seed)

    index = int(rng.integers(288))
    load_step_index, generator_loss_index = (index if draw < 0.15 else None for draw in rng.random(2))
    schedule = ForecastSchedule(load_step_index=load_step_index, generator_loss_index=generator_loss_index)
    (directory / FORECAST_FILE).write_bytes(ForecastSeries(directory, schedule).encode_forecast(index))
    grid = set_secondary_cost_scale(read_grid_directory(directory, process_count=1), 0)
    return grid, read_forecast(directory / FORECAST_FILE, grid)


def detect_features(feeders, conditions, result):
    """Return the members of ``FEATURES`` that hold at the optimum ``result`` of a monolithic solve."""
    features = set()
    if max(Counter(feeder.bus_number for feeder in feeders).values()) >= 30:
        features.add("30 feeders on one bus")
    for feeder, each, solution in zip(feeders, conditions, result.feeders, strict=True):
        circuit = feeder.circuit
        source_pu = feeder.source_ratio * result.transmission.voltage_pu[feeder.bus_number - 1]
        magnitude = np.abs(solution.voltage_pu)
        ders_off = replace(solution, der_p_kw=0 * solution.der_p_kw, der_q_kvar=0 * solution.der_q_kvar)
        loading = solve_dispatch(feeder, each, solution, source_pu).loading
        loading_off = solve_dispatch(feeder, each, ders_off, source_pu).loading
        voltage_slack = min(magnitude.min() - each.voltage_min_pu, each.voltage_max_pu - magnitude.max())
        holds = {
            "nothing to control": len(circuit.ders.name) == 0,
            "zero-width DER interval": (each.der_p_min_kw == each.der_p_max_kw).any(),
            "infeasible with DERs off": loading_off > 1.2,  # More than any admissible source voltage can remove.
            "binding voltage limit": voltage_slack < 1e-6,
            "binding current limit": loading > 1 - 1e-5,
            "loop": np.char.startswith(circuit.lines.name, b"line.tie").any(),
            "load on its model's edge": compute_edge_distance_pu(circuit.loads, solution.voltage_pu) < 1e-5,
        }
        features.update(feature for feature, is_present in holds.items() if is_present)
    return features
