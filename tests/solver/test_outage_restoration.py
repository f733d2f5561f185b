"""The dispatch restores the power flow of an outage that has none, or abandons that outage at no cost."""

from dataclasses import astuple, replace

import numpy as np
import pytest

from benchmarks.security import read_case, scale_loads
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.model.contingency import OperatingPoint, list_outages
from tdopf.model.screening import ScreeningQuery, merge_findings
from tdopf.model.security import OVERLOAD_THRESHOLD, SecurityPolicy
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.master.security_margins import fit_margin_rows
from tdopf.solver.master.warm_start import decode_warm_start
from tdopf.solver.options import ContingencyOptions, RestorationOptions, SecurityOptions, SolverOptions
from tdopf.solver.transmission.constraints.margins import MARGIN_MIRROR_PU, list_margin_values
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission_only import solve_transmission
from testbed.grids import write_grid_directory
from testbed.oracle.outage_modes import OutageEquations
from testbed.security import NetworkScreening, evaluate_security, solve_secured
from tests.support.two_bus_grid import read_summary

POLICY = SecurityPolicy()
LARGE_NETWORK = SolverOptions(security=SecurityOptions(exact_bus_limit=0))
SIZES = pytest.mark.parametrize("options", [SolverOptions(), LARGE_NETWORK], ids=["small", "large"])
# Bus 2 imports over two lines, and its own generators are dearer. Bus 3 has only a load.
CASE = """mpc.version = '2'; mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 2 {load_mw} 40 0 0 1 1 0 115 1 1.06 0.94;
    3 1 {radial_mw} 0 0 0 1 1 0 115 1 1.06 0.8];
mpc.gen = [1 0 0 900 -900 1 100 1 900 0; 1 0 0 900 -900 1 100 1 900 0;
    2 0 0 {q_mvar} -{q_mvar} 1 100 1 150 0; 2 0 0 {q_mvar} -{q_mvar} 1 100 1 150 0];
mpc.branch = [1 2 0.04 0.4 0 {rating_mva} 0 0 0 0 1; 1 2 0.04 0.4 0 {rating_mva} 0 0 0 0 1;
    1 3 0.01 0.5 0 0 0 0 0 0 1; 1 3 0.01 0.5 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 20.5 0; 2 0 0 2 24 0; 2 0 0 2 25 0];
"""
VOLTAGE_COLLAPSE = {"load_mw": 200, "radial_mw": 10, "q_mvar": 40, "rating_mva": 120}
# Every bus holds its voltage and no line has a rating, so only the margin keeps the outages solvable.
ANGLE_COLLAPSE = {"load_mw": 330, "radial_mw": 10, "q_mvar": 900, "rating_mva": 0}


def create_network(values, **changes):
    return parse_matpower(CASE.format(**values | changes), "case.m")


def list_unsolvable_outages(network, solution):
    point = OperatingPoint(network, solution)
    solutions = {
        each.name: OutageEquations(point, each).iterate_solutions(point.compute_phasors())
        for each in list_outages(network)
    }
    return [name for name, states in solutions.items() if not any(0.7 < min(abs(each)) < 1.2 for each in states)]


@SIZES
@pytest.mark.parametrize("values", [VOLTAGE_COLLAPSE, ANGLE_COLLAPSE], ids=["voltage", "angle"])
def test_redispatch_restores_the_power_flow(values, options):
    network = create_network(values)
    plain, secured = solve_transmission(network), solve_secured(network, POLICY, options=options)[0]
    assert list_unsolvable_outages(network, plain.solution) == ["branch.1", "branch.2"]
    assert list_unsolvable_outages(network, secured.solution) == []
    assert evaluate_security(network, POLICY, secured.solution).collapse_count == 0
    assert secured.statistics.objective + secured.penalty < 1.08 * plain.statistics.objective


def test_price_behind_a_binding_margin_is_the_local_offer():
    solution = solve_secured(create_network(ANGLE_COLLAPSE), POLICY)[0].solution
    assert solution.security_rows.margin_price.sum() > 1
    np.testing.assert_allclose(solution.price_per_mwh[:2], [20, 24], rtol=0.02)


@SIZES
@pytest.mark.parametrize("shortage", [None, ShortagePolicy()])
def test_outage_that_no_dispatch_restores_costs_nothing(options, shortage):
    network = create_network(VOLTAGE_COLLAPSE, radial_mw=135)
    only_others = replace(POLICY, is_branch_selected=np.array([True, True, False, False]))
    result, expected = (
        solve_secured(network, each, options=options, shortage=shortage)[0] for each in (POLICY, only_others)
    )
    assert list_unsolvable_outages(network, result.solution) == ["branch.3", "branch.4"]
    assert result.statistics.objective + result.penalty == pytest.approx(expected.statistics.objective, rel=2e-3)
    np.testing.assert_allclose(result.solution.price_per_mwh, expected.solution.price_per_mwh, rtol=0.02)


@pytest.mark.parametrize(("exact_bus_limit", "expected_counts"), [(500, [2, 0, 0, 0]), (0, [2, 2, 2, 0])])
def test_abandoned_outage_is_tried_again(exact_bus_limit, expected_counts):
    """In the first forecast, the generators at bus 2 are too small."""
    restoration, warm_start, counts = RestorationOptions(solve_count=3), None, []
    options = SolverOptions(security=SecurityOptions(exact_bus_limit=exact_bus_limit, restoration=restoration))
    network, policy = create_network(ANGLE_COLLAPSE), replace(POLICY, reactive_reserve_fraction=0.0)
    derated = replace(network, generators=replace(network.generators, p_max_mw=np.array([900.0, 900, 5, 5])))
    for each in (derated, network, network, network):
        result = solve_secured(each, policy, warm_start, options=options)[0]
        warm_start, counts = (
            result.warm_start,
            [*counts, evaluate_security(each, policy, result.solution).collapse_count],
        )
    assert counts == expected_counts


def test_binding_margin_is_published(tmp_path):
    (tmp_path / "case.m").write_text(CASE.format(**ANGLE_COLLAPSE))
    write_grid_directory(tmp_path, "case.m", feeder_rows=[], security={})
    with LocalSolver(read_grid_directory(tmp_path, process_count=1), process_count=1) as solver:
        result = solver.solve_forecast(None)
    assert read_summary(result)["security"] == "secure"
    rows = decode_table(result["security_limits.parquet"]).to_pylist()
    assert {(row["outage"], row["limit"], row["value"]) for row in rows} == {
        (outage, "stability_margin_min", None) for outage in ("branch.1", "branch.2")
    }


def test_collapsed_outage_does_not_pay_for_the_overloads_of_others():
    network = read_case("3120sp_k")[0]
    result = solve_secured(network, POLICY)[0]
    task, rows = NetworkScreening(network, POLICY), result.solution.security_rows
    outages = OutageScreener(task.create_point(result.solution)).screen_outages(ScreeningQuery(task.outages)).outages
    assert not np.isin(rows.terminal_pairs[:, 0], outages.outage[~outages.is_converged]).any()
    assert evaluate_security(network, POLICY, result.solution).unpriced_excess < OVERLOAD_THRESHOLD


def measure_margins(network, outages, fraction):
    result, problem = solve_transmission(network), MasterProblem(network)
    screener = OutageScreener(
        OperatingPoint(network, result.solution),
        ContingencyOptions(1e-9, reactive_tolerance_pu=1e-8, setpoint_tolerance_pu=1e-8),
    )
    findings = screener.screen_outages(ScreeningQuery(margin_outages=np.array(outages), margin_fraction=fraction))
    return problem.evaluate_point(decode_warm_start(problem, result.warm_start)), findings, screener


@pytest.mark.parametrize("values", [VOLTAGE_COLLAPSE, ANGLE_COLLAPSE], ids=["voltage", "angle"])
def test_margin_row_predicts_the_margin_of_a_nearby_dispatch(values):
    network = create_network(values)
    lower, upper = 0.0, 1.0
    for _ in range(14):  # A margin is most accurate where it vanishes.
        master, findings, _ = measure_margins(network, [0], fraction := (lower + upper) / 2)
        lower, upper = (lower, fraction) if (findings.margins.margin < 0).any() else (fraction, upper)
    moved, moved_findings, _ = measure_margins(scale_loads(network, 0.995), [0], fraction)
    sums = list_margin_values(moved.formulation, fit_margin_rows(master, findings, 0.0))
    values = sums.compute_values(moved.state.x, moved.state.terminal_power[sums.part_terminal])
    assert moved_findings.margins.margin > 0.003
    assert MARGIN_MIRROR_PU - values.real == pytest.approx(moved_findings.margins.margin, rel=0.25)


def test_margins_do_not_depend_on_the_shards():
    _, findings, screener = measure_margins(create_network(VOLTAGE_COLLAPSE, radial_mw=135), range(8), 1.05)
    query = ScreeningQuery(margin_outages=np.arange(8), margin_fraction=1.05)
    parts = [screener.screen_outages(replace(query, margin_outages=np.arange(start, 8, 3))) for start in (2, 0, 1)]
    assert findings.margins.outage[findings.margins.margin < 0].tolist() == [0, 1, 2, 3]
    np.testing.assert_equal(astuple(merge_findings(query, parts)), astuple(findings))
