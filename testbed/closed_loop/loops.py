"""Runs a scenario's forecasts in a closed loop, and compares look-ahead with its absence and with Ipopt."""

import json
from dataclasses import dataclass, field

import numpy as np

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import SolveError
from testbed.closed_loop.reference import count_served_intervals
from testbed.closed_loop.scenarios import INTERVAL_COUNT, STEP_HOURS
from testbed.service import format_interval

COST_TOLERANCE = 1e-3
_SHED_TOLERANCE_MW = 1e-4


@dataclass
class Loop:
    failed: list = field(default_factory=list)  # These four have indices of intervals.
    shedding: list = field(default_factory=list)
    unplanned: list = field(default_factory=list)
    rejected: list = field(default_factory=list)  # Some of the plan's terms are not applied.
    cost: float = 0.0  # $, with penalties, and without the batteries' offers.
    stored_mwh: float = 0.0  # These two are at the end.
    final_price: float = 0.0
    largest_price: float = 0.0  # Of an interval that is not degraded.


def run_loop(scenario, *, has_advisory, observe_interval=lambda index, outcome: None):
    """One further interval repeats the last, and gives the final energy."""
    loop = Loop()
    with LocalSolver(scenario.grid, 1) as solver:
        for index in range(INTERVAL_COUNT + 1):
            forecast = parse_forecast(scenario.encode_forecast(index, has_advisory=has_advisory), solver.index)
            try:
                files = solver.solve_forecast(forecast, forecast_time=format_interval(index))
            except SolveError as error:
                observe_interval(index, error)
                loop.failed += [index] * (index < INTERVAL_COUNT)
                continue
            observe_interval(index, files)
            summary = json.loads(files["summary.json"])
            tables = [decode_table(files[name]) for name in ("ders.parquet", "batteries.parquet") if name in files]
            loop.stored_mwh = float(sum(np.nansum(table["stored_kwh"].to_numpy()) for table in tables) / 1e3)
            loop.shedding += [index] * (summary["unserved_mw"] > _SHED_TOLERANCE_MW and index < INTERVAL_COUNT)
            loop.unplanned += [index] * (has_advisory and not summary["look_ahead_minutes"])
            loop.rejected += [index] * any("not applied" in warning for warning in summary["warnings"])
            if not summary["degraded"]:
                prices = np.nan_to_num(decode_table(files["buses.parquet"])["price_per_mwh"].to_numpy())
                loop.largest_price, loop.final_price = (
                    max(loop.largest_price, float(abs(prices).max())),
                    float(prices[-1]),
                )
            if index < INTERVAL_COUNT:
                loop.cost += STEP_HOURS * (
                    summary["objective"] + summary["penalty_cost"] + _sum_offer_credit(scenario, files)
                )
    return loop


def _sum_offer_credit(scenario, files):
    """Return what cancels the batteries' offers in the objective. Their energy is valued at the end instead."""
    ders = decode_table(files["ders.parquet"])
    p_mw = np.sum(ders["p_kw"].to_numpy(), where=~np.isnan(ders["stored_kwh"].to_numpy())) / 1e3
    if "batteries.parquet" in files:
        p_mw += decode_table(files["generators.parquet"])["p_mw"][-1].as_py()
    return -scenario.energy_value * float(p_mw)


@dataclass
class Comparison:
    seed: int
    offsets: tuple[int, ...]
    planned: Loop
    myopic: Loop
    has_obligation: bool
    is_servable: bool | None  # By Ipopt, with slack. None if the planned loop has served all load itself.

    @property
    def cost_ratio(self):
        """Return None unless both loops have met the same obligations in every interval.

        Stored energy is valued at the final price, at which a plan that spreads its last charging will complete it.
        """
        is_comparable = not (self.planned.failed or self.myopic.failed or self.has_obligation)
        credit = (self.planned.stored_mwh - self.myopic.stored_mwh) * self.myopic.final_price
        return (self.planned.cost - credit) / self.myopic.cost if is_comparable else None

    def list_misses(self):
        """Return the targets that the loop with look-ahead has missed."""
        planned, myopic = self.planned, self.myopic
        # After a lost interval, the next one may ramp twice as far, so only the first loss is comparable.
        is_lost_first = planned.failed[:1] and planned.failed[0] < min(myopic.failed, default=np.inf)
        misses = {
            "fails or sheds where Ipopt does not": self.is_servable,
            "loses an interval that is published without it": is_lost_first,
            "drops a plan": planned.unplanned,
            "costs more": (self.cost_ratio or 0) > 1 + COST_TOLERANCE,
        }
        return [name for name, is_missed in misses.items() if is_missed]


def compare_loops(scenario):
    planned, myopic = (run_loop(scenario, has_advisory=each) for each in (True, False))
    is_servable = count_served_intervals(scenario) == INTERVAL_COUNT if planned.failed or planned.shedding else None
    return Comparison(scenario.seed, scenario.offsets, planned, myopic, scenario.has_obligation, is_servable)
