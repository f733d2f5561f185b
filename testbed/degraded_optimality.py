"""Compare the solve of a seeded degraded grid with the monolithic solve of the same priced problem."""

import json
from dataclasses import dataclass, replace

import numpy as np

from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.forecast import pack_overrides
from testbed.oracle.classification import Verdict, classify_solution
from testbed.oracle.excesses import PricedLimits
from testbed.oracle.feeder import FeederModel
from testbed.oracle.local_minimum import decode_combined_solution
from testbed.oracle.monolithic import resolve_forecast
from testbed.random_grids import create_random_grid

COST_TOLERANCE = 1e-5
_ALLOWANCE_FACTOR = 1.0001  # Without an interior, Ipopt fails.
EMERGENCY_LIMITS = EmergencyLimits(voltage_min_pu=0.9, voltage_max_pu=1.1, rating_scale=1.25)


@dataclass(frozen=True)
class DegradedComparison:
    verdict: Verdict
    cold_start_gap: float  # See ``Classification``, whose ``reference`` is the oracle of the other gaps.
    cost_gap: float  # Ours minus the oracle's, over the oracle's. Both include the cost of the excesses.
    objective_gap: float  # The same without that cost.
    iteration_count: int
    violation_count: int
    emergency_feeder_count: int

    @property
    def passed(self):
        return self.verdict != Verdict.NOT_MINIMAL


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
    return replace(forecast, feeders=pack_overrides(list(feeders)))


def compare_degraded_with_oracle(directory, seed):
    """Ipopt solves in the published voltages' cheapest bands, and exceeds no emergency limit further than they do."""
    grid, forecast = create_random_grid(directory, seed)
    settings = replace(grid.header.settings, emergency_limits=EMERGENCY_LIMITS)
    grid = replace(grid, header=replace(grid.header, settings=settings))
    forecast = apply_limits(forecast, choose_limits(grid, min(len(grid.feeders), 3), seed, is_severe=True))
    files = solve_grid(grid, forecast, process_count=1)
    summary, solution = json.loads(files[SUMMARY_FILE]), decode_combined_solution(grid, files)
    _, feeders, conditions = problem = resolve_forecast(grid, forecast)
    models = [
        FeederModel(*pair, pricing=PricedLimits(EMERGENCY_LIMITS)) for pair in zip(feeders, conditions, strict=True)
    ]
    pricings, excess_cost = price_solution(models, solution)

    def compute_gap(result):
        oracle_cost = result.objective + price_solution(models, result)[1]
        return (summary["objective"] + excess_cost - oracle_cost) / abs(oracle_cost)

    classification = classify_solution(solution, problem, compute_gap, COST_TOLERANCE, pricings)
    oracle = classification.reference
    return DegradedComparison(
        classification.verdict,
        classification.cold_start_gap,
        cost_gap=compute_gap(oracle),
        objective_gap=(summary["objective"] - oracle.objective) / abs(oracle.objective),
        iteration_count=summary["master_iterations"],
        violation_count=summary["violation_count"],
        emergency_feeder_count=summary["emergency_feeder_count"],
    )


def price_solution(models, solution):
    """Return each feeder's cheapest bands with its excesses, and the cost of all excesses in $/h."""
    pricings, total = [], 0.0
    for model, feeder, boundary in zip(models, solution.feeders, solution.boundaries, strict=True):
        x = model.compute_variables(feeder, boundary)
        bands, costs = zip(*(group.find_cheapest_band(x) for group in model.limit_groups), strict=True)
        allowances = tuple(_ALLOWANCE_FACTOR * group.compute_excesses(x) for group in model.limit_groups)
        pricings.append(PricedLimits(EMERGENCY_LIMITS, bands, allowances))
        total += sum(costs)
    return pricings, total
