"""A bordered family of random rows, which tests the border without a real constraint."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.catalog import Constraints, append_priced_variables
from tdopf.solver.transmission.constraints.priced import PricedVariables

ROW_COUNT = 5


class _Excesses(PricedVariables):
    key_block = 100

    def compute_values(self, multipliers):
        return np.zeros(len(self.element))


@dataclass(frozen=True)
class _QuadraticRows(BorderedFamily):
    """Each row is ``1 + a . x - (v . x) ** 2 / 2``, where ``a`` and ``v`` have the same variables."""

    key_block = 101

    linear: np.ndarray  # [row, entry]
    quadratic: np.ndarray

    def __len__(self):
        return ROW_COUNT

    def compute_keys(self):
        return np.arange(ROW_COUNT)

    def evaluate_rows(self, state, values):
        x = state.x[self.pattern.entry_variable[: self.linear.size]].reshape(self.linear.shape)
        product = (self.quadratic * x).sum(axis=1)
        values[:] = 1 + (self.linear * x).sum(axis=1) - product**2 / 2
        return replace(self, gradient=np.append(self.linear - product[:, None] * self.quadratic, self.quadratic))

    def compute_curvature_weights(self, z):
        return z


def add_random_rows(problem):
    """Return ``problem`` with rows on the buses, on all generators but the first, and on two excesses."""
    model, rng = problem.formulation, np.random.default_rng(2)
    excesses = _Excesses(len(model.lower), np.arange(2), np.full(2, 3.0), np.full(2, 500.0))
    generation = 2 * problem.bus_count + 3 * np.arange(1, len(model.generator_bus))[:, None] + np.arange(2)
    # The step of an unbounded variable is a rounding error over GENERATOR_CURVATURE_MIN, times the rows' forces.
    generation = generation[np.isfinite(model.upper - model.lower)[generation]]
    shared, owner = np.append(np.arange(2 * problem.bus_count), generation), np.arange(ROW_COUNT) // 3
    variables = np.column_stack([np.tile(shared, (ROW_COUNT, 1)), excesses.start + owner])
    linear, quadratic = rng.normal(0, 0.2, (2, *variables.shape))
    for coefficients in (linear, quadratic):  # A common shift of the angles must change no row.
        coefficients[:, : 2 * problem.bus_count : 2] = 0.0
        coefficients[:, [2, 4]] = rng.normal(size=(ROW_COUNT, 1)) * [1, -1]
    pattern = BorderPattern(
        term_vertex=np.append(owner, owner + 2),
        entry_term=np.arange(2 * ROW_COUNT).repeat(variables.shape[1]),
        entry_variable=np.tile(variables.ravel(), 2),
        kept_variable=excesses.start + np.arange(2),
        kept_vertex=np.arange(2),
    )
    families = [*problem.constraints.families, excesses, _QuadraticRows(pattern, linear, quadratic)]
    return problem.replace_formulation(append_priced_variables(model, families), Constraints(families))
