"""Compare the decomposed solve of a seeded random grid with the monolithic one."""

import json
from dataclasses import dataclass, replace

import numpy as np

from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import solve_grid
from testbed.oracle.classification import Verdict, classify_solution
from testbed.oracle.local_minimum import decode_combined_solution
from testbed.oracle.monolithic import INITIAL_EDGE_WIDTH_PU, IpoptError, resolve_forecast, solve_monolithic
from testbed.random_grids import create_random_grid, detect_features

OBJECTIVE_TOLERANCE = 1e-6
CONTROLLABLE_TOLERANCE = 1e-3
PRICE_TOLERANCE = 1e-3
_LOAD_STEP_MW = 0.25


@dataclass(frozen=True)
class Comparison:
    verdict: Verdict
    cold_start_gap: float  # See ``Classification``, whose ``reference`` is the oracle of the other gaps.
    objective_gap: float  # Ours minus the oracle's, over the oracle's objective.
    controllable_gap: float  # The same difference, over the part of the cost that the feeders' controls change.
    price_error: float  # Distance of a bus's price from the interval of its one-sided differences, over the price.
    iteration_count: int
    features: frozenset[str]

    @property
    def passed(self):
        return (
            self.verdict != Verdict.NOT_MINIMAL
            and abs(self.controllable_gap) <= CONTROLLABLE_TOLERANCE
            and self.price_error <= PRICE_TOLERANCE
        )


def compare_with_oracle(directory, seed, has_many_feeders=False):
    grid, forecast = create_random_grid(directory, seed, has_many_feeders)
    files = solve_grid(grid, forecast, process_count=1)
    summary = json.loads(files[SUMMARY_FILE])
    network, feeders, conditions = problem = resolve_forecast(grid, forecast)

    def compute_gap(result):
        return (summary["objective"] - result.objective) / abs(result.objective)

    classification = classify_solution(decode_combined_solution(grid, files), problem, compute_gap, OBJECTIVE_TOLERANCE)
    oracle = classification.reference
    difference = summary["objective"] - oracle.objective
    controllable_cost = abs(_compute_cost_without_ders(network, feeders, conditions) - oracle.objective)

    bus = feeders[seed % len(feeders)].bus_number - 1
    price = decode_table(files["buses.parquet"])["price_per_mwh"][bus].as_py()
    slopes = [
        (_compute_cost_with_added_load(grid, forecast, bus, step_mw) - summary["objective"]) / step_mw
        for step_mw in (-_LOAD_STEP_MW, _LOAD_STEP_MW)
    ]
    return Comparison(
        classification.verdict,
        classification.cold_start_gap,
        objective_gap=compute_gap(oracle),
        controllable_gap=difference / controllable_cost if any(len(each.der_p_max_kw) for each in conditions) else 0.0,
        price_error=max(min(slopes) - price, price - max(slopes), 0.0) / max(abs(price), 1.0),
        iteration_count=summary["master_iterations"],
        features=frozenset(detect_features(feeders, conditions, oracle)),
    )


def _compute_cost_without_ders(network, feeders, conditions):
    """Hold every DER at zero. The feeders' limits are lifted, since some feeders need their DERs to meet them.

    The cost is infinite if the transmission network needs them too. It only scales a gap, so it needs few digits.
    """
    idle_conditions = []
    for each in conditions:
        zero = np.zeros_like(each.der_p_max_kw)
        limits = {"voltage_min_pu": 0.7, "voltage_max_pu": 1.3, "ampacity_scale": np.inf} if len(zero) else {}
        idle_conditions.append(
            replace(each, der_p_min_kw=zero, der_p_max_kw=zero, der_q_min_kvar=zero, der_q_max_kvar=zero, **limits)
        )
    try:
        result = solve_monolithic(network, feeders, idle_conditions, edge_width_pu=INITIAL_EDGE_WIDTH_PU, tol=1e-6)
    except IpoptError as error:
        if str(error) != "Infeasible_Problem_Detected":
            raise
        return np.inf
    return result.objective


def _compute_cost_with_added_load(grid, forecast, bus, load_mw):
    buses = forecast.transmission.buses
    buses = replace(buses, load_mw=buses.load_mw + load_mw * (np.arange(len(buses.number)) == bus))
    forecast = replace(forecast, transmission=replace(forecast.transmission, buses=buses))
    return json.loads(solve_grid(grid, forecast, process_count=1)[SUMMARY_FILE])["objective"]
