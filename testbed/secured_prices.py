"""Compares a secured solve's bus prices with differences of the cost, each from a cold solve and a new screening."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import SolveError
from testbed.security import evaluate_security, solve_secured

PRICE_TOLERANCE = 0.02


class PriceComparison(NamedTuple):
    """In $/MWh."""

    bus: int
    price: float
    saving: float  # Of less load.
    cost: float  # Of more load.
    scale: float  # The larger of the price's and the median price's magnitude.
    iteration_count: int

    @property
    def is_smooth(self) -> bool:
        """Otherwise a kink or another local optimum is within the step."""
        return abs(self.cost - self.saving) <= 2 * PRICE_TOLERANCE * self.scale

    @property
    def error(self) -> float:
        """Relative to ``scale``, and NaN without a price. Beside a kink, any price between the two sides is right."""
        sides = [(self.saving + self.cost) / 2] * 2 if self.is_smooth else sorted([self.saving, self.cost])
        return abs(self.price - np.clip(self.price, *sides)) / self.scale

    @property
    def is_wrong(self) -> bool:
        return self.is_smooth if np.isnan(self.price) else self.error > PRICE_TOLERANCE


def compare_prices(
    network: TransmissionNetwork, policy: SecurityPolicy, buses: list[int], step_per_load: float = 5e-4
) -> list[PriceComparison]:
    """Return nothing if a solve has no result, or if no outage constrains the dispatch."""

    def solve_case(change_mw):
        changed = replace(network, buses=replace(network.buses, load_mw=network.buses.load_mw + change_mw))
        result = solve_secured(changed, policy)[0]
        return result, result.statistics.objective + evaluate_security(
            changed, policy, result.unpriced_solution
        ).penalty

    step_mw, comparisons = step_per_load * network.buses.load_mw.sum(), []
    try:
        result, cost = solve_case(0.0)
        rows, price = result.solution.security_rows, result.solution.price_per_mwh
        if np.concatenate([rows.terminal_price, abs(rows.bus_price) / 100, rows.margin_price]).sum() < 0.2:
            return []
        for bus in buses:
            lower, higher = (solve_case(sign * step_mw * (np.arange(len(price)) == bus))[1] for sign in (-1, 1))
            sides = np.diff([lower, cost, higher]) / step_mw
            scale = np.nanmax(np.abs([price[bus], np.median(np.nan_to_num(abs(price))), abs(sides).min()]))
            comparisons.append(PriceComparison(bus, price[bus], *sides, scale, result.statistics.master_iterations))
    except SolveError:
        return []
    return comparisons
