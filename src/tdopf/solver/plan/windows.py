"""The feeders' voltage windows as priced limits of their buses: ``sign * (V - edge) + excess``.

An edge is a linear estimate, which the feeder's controls can move. As a hard limit it would make horizons infeasible.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.catalog import Constraints, append_priced_variables
from tdopf.solver.transmission.constraints.family import NetworkState, compute_side_keys
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.problem import MasterProblem

_SCALED_EXCESS_PRICE = 2e4  # Per pu. At a reference price of 30 $/MWh and a base of 100 MVA, this is 2e6 $/h.
_LARGEST_EXCESS_PU = 1.0


class WindowExcesses(PricedVariables):
    key_block = 1


@dataclass(frozen=True)
class WindowLimits(BorderedFamily):
    key_block = 5

    bus: IntegerArray  # Per row.
    sign: FloatArray
    edge_pu: FloatArray

    def __len__(self) -> int:
        return len(self.bus)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.bus, self.sign)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        self.multiply_jacobian(state, state.x, values)
        values -= self.sign * self.edge_pu
        return self

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        return np.full(len(self), 0.1)


def add_windows(problem: MasterProblem, window_pu: FloatArray) -> MasterProblem:
    """Return ``problem`` with the finite edges of ``window_pu`` [bus, (lowest, highest)]."""
    bus, column = np.nonzero(np.isfinite(window_pu))
    if not len(bus):
        return problem
    (element, owner), sign, rows = np.unique(bus, return_inverse=True), 1.0 - 2.0 * column, np.arange(len(bus))
    ones, kept = np.ones(len(element)), np.arange(len(element))
    price = _SCALED_EXCESS_PRICE / problem.cost_scale
    excesses = WindowExcesses(len(problem.formulation.lower), element, _LARGEST_EXCESS_PU * ones, price * ones)
    variables = np.append(2 * bus + 1, excesses.start + owner)
    pattern = BorderPattern(owner, np.tile(rows, 2), variables, excesses.start + kept, kept)
    limits = WindowLimits(pattern, bus, sign, window_pu[bus, column], gradient=np.append(sign, np.ones(len(bus))))
    model = append_priced_variables(problem.formulation, [excesses])
    return problem.replace_formulation(model, Constraints([*problem.constraints.families, excesses, limits]))
