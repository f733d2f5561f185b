"""How hard a plan's terms hold a binding solution away from the dispatch that its own offers would give."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.grid import GridHeader
from tdopf.model.plan_terms import BATTERY_COLUMNS, DER_COLUMNS, RAMP_COLUMNS, RANGE_COLUMNS, PlanTerms
from tdopf.model.result_tables import DERS
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Generators
from tdopf.results.pipeline import FeederResult, TransmissionResult

_BOUND_TOLERANCE_MW = 1e-3
_NAMED_PRICE_PER_MWH = 100.0  # A smaller one is far below every penalty's default price.
_LISTED_UNIT_COUNT = 5


class Withholding(NamedTuple):
    """In $/MWh per generator, and then per feeder's batteries: what leaving the plan would gain at the margin."""

    by_offer: FloatArray
    by_range: FloatArray


def read_der_column(result: FeederResult, name: str) -> FloatArray:
    return np.frombuffer(result.rows[DERS.name][list(DERS.schema).index(name)], "<f8")


def measure_withholding(
    terms: PlanTerms, generators: Generators, solution: TransmissionSolution, feeder_results: Sequence[FeederResult]
) -> Withholding:
    """A unit that is at its own bound, and would be there without the plan, has none."""
    columns, p_mw = terms.generator_columns, solution.generator_p_mw
    price, polynomial = solution.price_per_mwh[generators.bus_index], generators.cost_polynomial
    gain = price - polynomial[:, 1] - 2 * polynomial[:, 2] * p_mw  # Of one more MW.
    gain = np.nan_to_num(gain, nan=np.inf)
    linear, quadratic = (np.nan_to_num(columns[name]) for name in RAMP_COLUMNS)
    offer = np.where(p_mw > 0, columns[BATTERY_COLUMNS[1]], columns[BATTERY_COLUMNS[0]])
    cost = linear + 2 * quadratic * p_mw + np.nan_to_num(offer - polynomial[:, 1])
    can_move = np.where(cost > 0, generators.p_max_mw - p_mw, p_mw - generators.p_min_mw) > _BOUND_TOLERANCE_MW
    is_lowest, is_highest = (abs(p_mw - columns[name]) < _BOUND_TOLERANCE_MW for name in RANGE_COLUMNS)
    by_offer = (can_move & generators.in_service) * abs(cost)
    by_range = np.maximum(np.where(is_highest, gain, 0.0), np.where(is_lowest, -gain, 0.0))

    by_feeder = np.zeros((2, len(feeder_results)))
    for index, result in enumerate(feeder_results if terms.der_columns else ()):
        by_feeder[:, index] = _measure_feeder(
            result, *(terms.der_columns[name].unpack_array(index) for name in DER_COLUMNS)
        )
    return Withholding(np.append(by_offer, by_feeder[0]), np.append(by_range, by_feeder[1]))


def _measure_feeder(
    result: FeederResult, charge: FloatArray, discharge: FloatArray, quadratic: FloatArray, bound_mw: FloatArray
) -> tuple[float, float]:
    """Only the feeder's process has its batteries' own offers, so a battery counts with its whole price."""
    p_mw, price = read_der_column(result, "p_kw") / 1e3, read_der_column(result, "price_per_mwh")
    is_held = price < 1.01 * (discharge + 2 * quadratic * p_mw)
    is_bounded = p_mw > bound_mw - _BOUND_TOLERANCE_MW
    return price.max(initial=0.0, where=is_held), np.nan_to_num(price, nan=np.inf).max(initial=0.0, where=is_bounded)


def describe_kept_harm(
    header: GridHeader, terms: PlanTerms, transmission: TransmissionResult, feeder_results: Sequence[FeederResult]
) -> list[str]:
    """Return a warning if the result sheds load or exceeds a priced limit while the plan withholds power."""
    check, checks = transmission.check, [each.check for each in feeder_results]
    harms = {
        "shed load": sum_shed_load(transmission.solution, feeder_results) > 0,
        "branch overloads": check.overloads,
        "reserve shortfall": check.reserve_shortfall_mw,
        "feeders' excesses": any(each.excesses for each in checks),
        "excesses after outages": check.security and check.security.details["penalty_cost"],
    }
    if not (kinds := [name for name, is_present in harms.items() if is_present]):
        return []
    prices = np.maximum(
        *measure_withholding(terms, transmission.network.generators, transmission.solution, feeder_results)
    )
    if not (count := int(np.count_nonzero(prices > _NAMED_PRICE_PER_MWH))):
        return []
    names = [f"gen.{row + 1}" for row in range(len(prices) - len(checks))]
    names += [f"the storage of feeder {name}" for name in header.feeder_names]
    units = ", ".join(names[index] for index in np.argsort(-prices, kind="stable")[: min(count, _LISTED_UNIT_COUNT)])
    units += f" and {count - _LISTED_UNIT_COUNT} more" * (count > _LISTED_UNIT_COUNT)
    return [
        f"the look-ahead plan redispatches {units} to prevent a greater cost later, which can add to this result's "
        + " and ".join(kinds)
    ]


def sum_shed_load(solution: TransmissionSolution, feeder_results: Sequence[FeederResult]) -> float:
    """Return the MW that the buses and the feeders shed."""
    bus_mw = 0.0 if solution.shed_mva is None else float(solution.shed_mva.real.sum())
    return bus_mw + sum(each.check.totals.shed_mw for each in feeder_results if each.check.totals)
