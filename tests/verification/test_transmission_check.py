"""The release check of capability curves, power factors and reactive costs."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission, compute_transmission_cost
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network


def check_solution(network, solution):
    findings = Findings(None)
    check_transmission(findings, network, solution, np.zeros(0, int))
    return findings


@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS))
def test_optimum_passes_at_its_objective(variant):
    network = NETWORK_VARIANTS[variant](create_network())
    result = solve_transmission(network)
    assert check_solution(network, result.solution).violations == []
    assert compute_transmission_cost(network, result.solution) == pytest.approx(result.statistics.objective, rel=1e-7)


@pytest.mark.parametrize(
    ("variant", "field", "limit"),
    [("capability_curves", "capability_curve", "capability_min"), ("dispatchable_load", "q_per_p", "power_factor")],
)
def test_optimum_without_a_generator_limit_violates_it(variant, field, limit):
    network = NETWORK_VARIANTS[variant](create_network())
    relaxed = replace(network, generators=replace(network.generators, **{field: None}))
    violations = check_solution(network, solve_transmission(relaxed).solution).violations
    assert ("gen.2", limit) in {(violation.element, violation.limit) for violation in violations}


def test_capability_curve_is_a_binding_limit():
    network = NETWORK_VARIANTS["capability_curves"](create_network())
    limits = check_solution(network, solve_transmission(network).solution).get_binding_limits()
    rows = set(zip(limits["element"], limits["limit"], strict=True))
    assert (b"gen.1", b"capability_min") in rows


@pytest.mark.parametrize(
    ("line", "column", "change", "limit"),
    [
        (0, 1, 0.0002, "losses"),
        (0, 0, 61, "p_from_max"),
        (1, 1, -30, "p_to_min"),
        (1, 2, 0.0002, "q_from_max"),
        (3, 3, -7, "q_to_min"),
        (2, 0, 0.0002, "out_of_service"),
    ],
)
def test_error_in_a_dc_line_is_a_violation(line, column, change, limit):
    network = NETWORK_VARIANTS["dc_lines"](create_network())
    solution = solve_transmission(network).solution
    solution.dc_line_power[line, column] += change
    violations = {(item.element, item.limit) for item in check_solution(network, solution).violations}
    assert (f"dcline.{line + 1}", limit) in violations
    assert any(limit.endswith("_balance") for _, limit in violations)
