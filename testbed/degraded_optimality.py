"""Compare the solve of a seeded degraded grid with the monolithic solve of the same priced problem."""

import json
from dataclasses import dataclass, replace

import numpy as np

from tdopf.formats.result.decoding import decode_feeder_tables
from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.forecast import pack_overrides
from tdopf.model.result import build_feeder_solution
from testbed.oracle.excesses import PricedLimits
from testbed.oracle.feeder import FeederModel
from testbed.oracle.monolithic import resolve_forecast, solve_monolithic
from testbed.random_grids import create_random_grid

COST_TOLERANCE = 1e-5
EMERGENCY_LIMITS = EmergencyLimits(voltage_min_pu=0.9, voltage_max_pu=1.1, rating_scale=1.25)


@dataclass(frozen=True)
class DegradedComparison:
    cost_gap: float  # Ours minus the oracle's, over the oracle's. Both include the cost of the excesses.
    objective_gap: float  # The same without that cost.
    iteration_count: int
    violation_count: int
    emergency_feeder_count: int


def choose_limits(grid, count, seed, is_severe):
    """Return forecast columns by feeder index: in turn a high minimum voltage, a low rating and a narrow band."""
    rng = np.random.default_rng(seed)
    minimum_range, scale_range = ((0.99, 1.03), (0.15, 0.5)) if is_severe else ((0.97, 1.01), (0.4, 0.7))
    limits = {}
    for position, index in enumerate(rng.choice(len(grid.feeders), count, replace=False).tolist()):
        kinds = (
            {"voltage_min_pu": rng.uniform(*minimum_range)},
            {"ampacity_scale": rng.uniform(*scale_range) * grid.feeders[index].conditions.ampacity_scale},
            {"voltage_min_pu": 0.98, "voltage_max_pu": 1.02},
        )
        limits[index] = {name: np.array([value]) for name, value in kinds[position % len(kinds)].items()}
    return limits


def apply_limits(forecast, limits):
    feeders = (
        replace(each, columns=each.columns | limits.get(index, {})) for index, each in enumerate(forecast.feeders)
    )
    return replace(forecast, feeders=pack_overrides(feeders))


def compare_degraded_with_oracle(directory, seed):
    """Ipopt starts cold, in the bands that are cheapest for the published voltages."""
    grid, forecast = create_random_grid(directory, seed)
    settings = replace(grid.header.settings, emergency_limits=EMERGENCY_LIMITS)
    grid = replace(grid, header=replace(grid.header, settings=settings))
    forecast = apply_limits(forecast, choose_limits(grid, min(len(grid.feeders), 3), seed, is_severe=True))
    files = solve_grid(grid, forecast, process_count=1)
    summary, tables = json.loads(files[SUMMARY_FILE]), decode_feeder_tables(files, grid.header.feeder_names)
    network, feeders, conditions = resolve_forecast(grid, forecast)
    models = [
        FeederModel(*pair, pricing=PricedLimits(EMERGENCY_LIMITS)) for pair in zip(feeders, conditions, strict=True)
    ]
    pricings, cost = _price_solutions(models, [build_feeder_solution(tables[feeder.name]) for feeder in feeders])
    oracle = solve_monolithic(network, feeders, conditions, pricings=pricings)
    oracle_cost = oracle.objective + _price_solutions(models, oracle.feeders)[1]
    return DegradedComparison(
        cost_gap=(summary["objective"] + cost - oracle_cost) / abs(oracle_cost),
        objective_gap=(summary["objective"] - oracle.objective) / abs(oracle.objective),
        iteration_count=summary["master_iterations"],
        violation_count=summary["violation_count"],
        emergency_feeder_count=summary["emergency_feeder_count"],
    )


def _price_solutions(models, solutions):
    """Return each feeder's cheapest bands, and the cost of all excesses in $/h."""
    pricings, total = [], 0.0
    for model, solution in zip(models, solutions, strict=True):
        x = model.compute_variables(solution.voltage_pu)
        bands, costs = zip(*(group.find_cheapest_band(x) for group in model.limit_groups), strict=True)
        pricings.append(PricedLimits(EMERGENCY_LIMITS, bands))
        total += sum(costs)
    return pricings, total
