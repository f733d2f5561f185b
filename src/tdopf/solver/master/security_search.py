"""The choice of a small solve's passes after convergence, as pure functions.

A value after an outage is neither smooth nor convex. So the passes form *descents*, in which a proximal term grows
until the true cost falls. A later descent begins with a change of the rows that can leave a local minimum.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.options import SecurityOptions


class Beginning(IntEnum):
    PRESENT_ROWS = 0
    WITHOUT_CUTS = 1  # A distant cut can form a false kink.
    INEXACT_ROWS = 2  # At their reactive limits, generators give no relief that an exact gradient could show.


class Descent(NamedTuple):
    """Its state, which also describes the next pass."""

    beginning: Beginning = Beginning.PRESENT_ROWS
    pass_count: int = 0  # Those that it has completed.
    cost: float = np.inf  # The least true cost so far, in $/h.
    center: FloatArray = np.empty(0)  # The generators' P and Q at that cost.
    curvature: float = 0.0  # Of the proximal term, in $/h per unit squared.
    earlier_cost: float = np.inf  # The least of the earlier descents.
    has_tried_inexact_rows: bool = False
    collapse_count: int = 0  # Of the outages without a power flow at ``center``.
    has_failed_step: bool = False  # The last pass did not become ``center``.

    @property
    def keeps_cuts(self) -> bool:
        return self.beginning != Beginning.WITHOUT_CUTS or self.pass_count > 0

    def has_exact_rows(self, options: SecurityOptions) -> bool:
        return self.beginning != Beginning.INEXACT_ROWS or self.pass_count >= options.inexact_pass_count


LAST_DESCENT = Descent(earlier_cost=-np.inf, has_tried_inexact_rows=True)  # No other follows it.


class PassResult(NamedTuple):
    cost: float  # With the true penalties.
    output: FloatArray
    is_settled: bool
    damping_cost: float
    tolerated_gap: float
    has_binding_rows: bool
    has_binding_cuts: bool
    collapse_count: int = 0
    is_restoring: bool = False  # The next pass tries to restore an outage's power flow, or gives that up.


def continue_descent(descent: Descent, result: PassResult, options: SecurityOptions) -> Descent | None:
    """Return the state for the pass after ``result``, or None at the end of the last descent."""
    was_exact, gain = descent.has_exact_rows(options), descent.cost - result.cost
    if result.collapse_count != descent.collapse_count and np.isfinite(gain):  # A collapse hides its outage's excesses.
        gain = abs(gain) * np.sign(descent.collapse_count - result.collapse_count)
    elif result.is_restoring:
        gain = abs(gain)
    # A damped pass that has gained may have stopped short.
    is_finished = was_exact and result.is_settled and (not descent.curvature or gain <= result.tolerated_gap)
    if is_finished or descent.pass_count >= options.descent_pass_limit:
        return _begin_next_descent(descent, result, options)
    descent = descent._replace(pass_count=descent.pass_count + 1, has_failed_step=False)
    if gain >= -result.tolerated_gap or not was_exact:
        return descent._replace(
            cost=result.cost,
            center=result.output,
            curvature=descent.curvature / options.damping_growth,
            collapse_count=result.collapse_count,
        )
    secant = -options.secant_damping * gain / max(float(np.square(result.output - descent.center).sum()), 1e-12)
    return descent._replace(curvature=max(options.damping_growth * descent.curvature, secant), has_failed_step=True)


def _begin_next_descent(descent: Descent, result: PassResult, options: SecurityOptions) -> Descent | None:
    cost = min(descent.cost, result.cost)
    has_gained = descent.earlier_cost - cost > options.repeated_descent_gain * abs(cost)
    following = Descent(earlier_cost=min(descent.earlier_cost, cost), has_tried_inexact_rows=True)
    if has_gained and result.has_binding_cuts:
        return following._replace(
            beginning=Beginning.WITHOUT_CUTS,
            cost=result.cost,
            center=result.output,
            collapse_count=result.collapse_count,
            has_tried_inexact_rows=descent.has_tried_inexact_rows,
        )
    if descent.has_tried_inexact_rows or not result.has_binding_rows:
        return None
    return following._replace(beginning=Beginning.INEXACT_ROWS)
