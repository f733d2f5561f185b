"""Expected failures of the solver. Its iteration differs between CPU types, so each test has several failing inputs."""

import pytest

from tdopf.solver.interface import InfeasibleError


def mark_known_failure(reason, error_type=AssertionError):
    """Return a strict ``xfail`` mark under which any exception but ``error_type`` fails the test."""
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


def bisect_feasibility(solve, feasible, infeasible, resolution):
    """Narrow the interval to ``resolution``. A ``ConvergenceError`` of ``solve`` propagates."""
    while abs(infeasible - feasible) > resolution:
        middle = (feasible + infeasible) / 2
        try:
            solve(middle)
            feasible = middle
        except InfeasibleError:
            infeasible = middle
    return feasible
