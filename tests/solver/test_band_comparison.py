"""A solution with the loads confined to their bands replaces the first one only if it is cheaper."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master import load_sides
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply

INITIAL_COST = 100.0


@dataclass
class ScriptedIterate:
    replies: np.ndarray
    cost: float

    def save_solution(self):
        return replace(self)

    def restore_solution(self, saved):
        self.cost = saved.cost


@pytest.mark.parametrize(
    ("band_cost", "converges", "expected_cost"),
    [(99.0, True, 99.0), (101.0, True, INITIAL_COST), (99.0, False, INITIAL_COST)],
)
def test_cheaper_converged_solution_is_kept(monkeypatch, band_cost, converges, expected_cost):
    def confine_to_band(iterate, *_, **__):
        iterate.cost = band_cost
        if not converges:
            raise ConvergenceError("did not converge")

    monkeypatch.setattr(load_sides, "_confine_to_band", confine_to_band)
    monkeypatch.setattr(load_sides, "_has_excesses_near_band", lambda _: True)
    monkeypatch.setattr(load_sides, "compute_total_cost", lambda iterate: iterate.cost)
    iterate = ScriptedIterate(np.zeros((1, max(Reply) + 1)), INITIAL_COST)
    iterate.replies[:, [Reply.EXCEEDED_GROUP_COUNT, Reply.BAND_PORT_COUNT]] = 1
    load_sides.compare_with_band(iterate, SolverOptions(), None)
    assert iterate.cost == expected_cost
