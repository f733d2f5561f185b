"""A verdict does not depend on whether a worker is lost during one of its searches."""

from dataclasses import replace
from functools import partial

import pytest

from tdopf.solver.interface import ConvergenceError, FeederStateLostError, InfeasibleError, Operation
from tdopf.solver.master import diagnosis, verdict
from tdopf.solver.transmission.power_base import convert_to_base
from tests.solver.test_verdicts import create_two_branch_grid
from tests.support.solving import RecordingPool, update_conditions
from tests.support.transmission_networks import update_rows


def get_reason(pool):
    with pytest.raises(InfeasibleError) as raised:
        pool.solve_grid()
    return str(raised.value)


def assert_reason_survives_state_loss(grid, network):
    """Lose the feeders' state once, at the beginning of each run or search in turn. Return the reason."""

    def lose_state(start_index, index, _):
        if index == start_index + 1:
            raise FeederStateLostError

    grid = replace(grid, header=replace(grid.header, transmission=network))
    expected = get_reason(pool := RecordingPool(grid))
    for index, (command, *_) in enumerate(pool.exchanges):
        if command.operation is Operation.START:
            assert get_reason(RecordingPool(grid, partial(lose_state, index))) == expected
    return expected


@pytest.mark.parametrize("base_mva", [100, 1])
def test_state_loss_in_any_search_keeps_the_causes_and_their_sizes(tmp_path, base_mva):
    grid = create_two_branch_grid(tmp_path)
    network = update_rows(grid.header.transmission, "buses", [1, 2], load_mw=[150, 52])
    assert "bus.3" in assert_reason_survives_state_loss(grid, convert_to_base(network, base_mva))


@pytest.mark.parametrize("search", ["backtracking", "collapse"])
def test_state_loss_in_a_last_search_keeps_the_verdict(tmp_path, monkeypatch, search):
    """Every diagnosis before ``search`` fails."""

    def diagnose_case(iterate, *arguments, **options):
        has_backtracking = iterate.options.search_rejection_limit == iterate.options.rejection_limit
        if not (has_backtracking if search == "backtracking" else iterate.assumes_collapse):
            raise ConvergenceError("did not converge: injected")
        return diagnosis.diagnose_case(iterate, *arguments, **options)

    monkeypatch.setattr(verdict, "diagnose_case", diagnose_case)
    grid = update_conditions(create_two_branch_grid(tmp_path), "f", voltage_min_pu=1.3, voltage_max_pu=1.4)
    assert "feeder f" in assert_reason_survives_state_loss(grid, grid.header.transmission)
