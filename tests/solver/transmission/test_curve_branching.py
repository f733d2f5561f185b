"""The search over the parts of capability curves that are not convex."""

from functools import partial

import numpy as np
import pytest

from tdopf.model.transmission import UnitRange
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.master.curve_branching import solve_with_curve_branching
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission_only import solve_transmission
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, replace_generator_fields, update_rows
from tests.verification.test_transmission_check import check_solution


def create_network_with_notch(range_mw):
    """The first machine must supply the Q, which it has only below 42 and above 118 MW. Its unit has ``range_mw``."""
    network = NETWORK_VARIANTS["unlimited_branches"](create_network())
    network = update_rows(network, "generators", ..., q_max_mvar=[150, 0, 0, 0, 0])
    network = update_rows(network, "generators", 1, p_min_mw=0, p_max_mw=1)
    points = np.array([[0, -9, 9], [38, -9, 5], [40, -9, 150], [42, -9, 5], [80, -9, 12], [118, -9, 5], [120, -9, 140]])
    units = (UnitRange(np.array([0, 1]), *range_mw),)
    return replace_generator_fields(network, curve_points={0: points.astype(float)}, unit_ranges=units)


def test_only_peak_within_the_range_of_the_unit_is_found():
    network = create_network_with_notch((60, 125))
    solution = solve_transmission(network).solution
    assert check_solution(network, solution).violations == []
    assert solution.generator_p_mw[:2].sum() == pytest.approx(125, abs=1e-3)


def test_case_that_only_the_convex_hull_admits_is_infeasible():
    with pytest.raises(InfeasibleError, match="reactive power balance has a deficit"):
        solve_transmission(create_network_with_notch((60, 100)))


def test_incomplete_search_gives_no_verdict():
    solve_network = partial(solve_two_stage, feeder_names=(), feeder_bus_numbers=(), pool=SerialPool(()))
    with pytest.raises(ConvergenceError, match="could not exclude all of their parts"):
        solve_with_curve_branching(solve_network, create_network_with_notch((60, 100)), node_limit=1)


def test_part_that_does_not_converge_gives_no_verdict():
    """The first run finds the case infeasible, and the run on the convex hull, which is the only node, fails."""
    network = create_network_with_notch((60, 100))

    def solve_network(candidate):
        if candidate is not network:
            raise ConvergenceError("did not converge")
        return solve_two_stage(network, (), (), SerialPool(()))

    with pytest.raises(InfeasibleError):
        solve_network(network)
    with pytest.raises(ConvergenceError, match="could not exclude all of their parts"):
        solve_with_curve_branching(solve_network, network)


def test_result_counts_the_stages_and_iterations_of_every_part():
    statistics = solve_transmission(create_network_with_notch((60, 125))).statistics
    entries = [entry.split(":") for entry in statistics.solve_path]
    assert entries[0][:2] == ["cold", "failed"]
    assert sum(stage == "cold" for stage, *_ in entries) > 1
    assert sum(int(count) for *_, count in entries) == statistics.master_iterations
