from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.minimal import build_minimal_feeder
from tdopf.model.result import build_feeder_tables
from tdopf.model.solution import FeederSolution
from tdopf.verification.feeder import verify_feeder
from tdopf.verification.loads import compute_port_powers, compute_port_voltages
from testbed.grids import FEEDER_FIXTURES


def run_check(feeder, solution, bus_voltage_pu, base_mva=100, **condition_changes):
    tables = build_feeder_tables(feeder.circuit, solution)
    return verify_feeder(feeder, replace(feeder.conditions, **condition_changes), tables, bus_voltage_pu, base_mva)


def find_violations(*arguments, **options):
    return {(item.element, item.limit): item for item in run_check(*arguments, **options)[0].violations}


def find_index(elements, name):
    return elements.name.tolist().index(name.encode())


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_voltage_error_at_any_node_is_rejected(solved, name):
    feeder, solution, bus_voltage_pu = solved.get_feeder(name)
    assert find_violations(feeder, solution, bus_voltage_pu) == {}
    for index, node in enumerate(feeder.circuit.nodes.name):
        for direction in (1, 1j, -1, -1j):
            voltage = solution.voltage_pu.copy()
            voltage[index] += 2e-6 * direction
            violations = find_violations(feeder, replace(solution, voltage_pu=voltage), bus_voltage_pu)
            violation = violations[f"node.{node.decode()}", "power_flow_voltage"]
            assert (violation.feeder, violation.amount) == (name, pytest.approx(2e-6, rel=0.1))


@pytest.mark.parametrize("name", FEEDER_FIXTURES)
def test_common_mode_error_of_any_bus_and_rotation_of_all_are_rejected(solved, name):
    feeder, solution, bus_voltage_pu = solved.get_feeder(name)
    bus_index = feeder.circuit.nodes.bus_index
    for error in [2e-6j * solution.voltage_pu, *(2e-6 * (bus_index == bus) for bus in set(bus_index))]:
        violations = find_violations(feeder, replace(solution, voltage_pu=solution.voltage_pu + error), bus_voltage_pu)
        assert "power_flow_voltage" in {limit for _, limit in violations}


def test_solver_noise_across_stiff_switches_is_accepted(solved):
    feeder, solution, bus_voltage_pu = solved.get_feeder("switches")
    expected = run_check(feeder, solution, bus_voltage_pu)[0].totals
    solution.voltage_pu[:] += np.random.default_rng(1).uniform(-1e-8, 1e-8, len(solution.voltage_pu))
    check, _ = run_check(feeder, solution, bus_voltage_pu)
    assert check.violations == ()
    assert check.totals.draw_mw == pytest.approx(expected.draw_mw, abs=1e-9)


@pytest.mark.parametrize(("field", "limit"), [("load_kw", "p_balance"), ("load_kvar", "q_balance")])
def test_power_mismatch_too_small_to_move_voltages_is_rejected(solved, field, limit):
    feeder, solution, bus_voltage_pu = solved.get_feeder("radial")
    getattr(feeder.conditions, field)[find_index(feeder.circuit.loads, "load.d")] += 2e-3
    violations = find_violations(feeder, solution, bus_voltage_pu, base_mva=1)
    assert violations["node.d.2", limit].amount == pytest.approx(2e-6, rel=0.01)
    assert ("node.d.2", "power_flow_voltage") not in violations


@pytest.mark.parametrize("name", ["radial", "open_delta", "neutrals"])
@pytest.mark.parametrize(("limit", "sign"), [("voltage_min", -1), ("voltage_max", 1)])
def test_voltage_limits(solved, name, limit, sign):
    feeder, solution, bus_voltage_pu = solved.get_feeder(name)
    limits = feeder.circuit.voltage_limits
    magnitude = np.abs(compute_port_voltages(limits.port, solution.voltage_pu)) / limits.nominal_pu
    extreme = sign * np.max(sign * magnitude)
    accepted, binding = run_check(feeder, solution, bus_voltage_pu, **{f"{limit}_pu": extreme - sign * 5e-7})
    rejected, _ = run_check(feeder, solution, bus_voltage_pu, **{f"{limit}_pu": extreme - sign * 2e-6})
    assert accepted.violations == ()
    assert (rejected.violations[0].limit, rejected.violations[0].amount) == (limit, pytest.approx(2e-6))
    assert rejected.violations[0].element.encode() in binding["element"][binding["limit"] == limit.encode()]


@pytest.mark.parametrize("line", ["line.breaker", "line.stiff", "line.b_c"])
def test_line_current_limits(solved, line):
    feeder, solution, bus_voltage_pu = solved.get_feeder("switches")
    lines, index = feeder.circuit.lines, find_index(feeder.circuit.lines, line)
    conductors, start = slice(*lines.offset[index : index + 2]), np.sum(np.diff(lines.offset)[:index] ** 2)
    impedance, shunt = (
        matrices[start : start + 9].reshape(3, 3) for matrices in (lines.impedance, lines.end_admittance)
    )
    near, far = solution.voltage_pu[lines.from_node[conductors]], solution.voltage_pu[lines.to_node[conductors]]
    series = np.linalg.solve(impedance, near - far)
    lines.current_max_pu[:] = feeder.circuit.elements.rated.max_amps[:] = np.inf
    lines.current_max_pu[index] = np.abs([shunt @ near + series, shunt @ far - series]).max()

    assert find_violations(feeder, solution, bus_voltage_pu, ampacity_scale=1 - 5e-6) == {}
    assert list(find_violations(feeder, solution, bus_voltage_pu, ampacity_scale=1 - 2e-5)) == [(line, "current_max")]


def test_current_limit_of_a_line_with_an_open_conductor_is_reported_in_amperes(solved):
    violation = find_violations(*solved.get_feeder("switches"), ampacity_scale=0.01)["line.cutout", "current_max"]
    assert (violation.amount, violation.unit) == (pytest.approx(np.hypot(150, 40) / 7.2 - 4, rel=0.1), "A")


@pytest.mark.parametrize("limit", ["p_min", "p_max", "q_min", "q_max", "apparent_power_max"])
@pytest.mark.parametrize("relative_excess", [5e-6, 2e-5])
def test_der_limits(solved, limit, relative_excess):
    feeder, solution, bus_voltage_pu = solved.get_feeder("radial")
    ders, p, q = feeder.circuit.ders, solution.der_p_kw, solution.der_q_kvar
    index = find_index(ders, "pvsystem.roof")
    bound, value, sign = {
        "p_min": (feeder.conditions.der_p_min_kw, p, -1),
        "p_max": (feeder.conditions.der_p_max_kw, p, 1),
        "q_min": (feeder.conditions.der_q_min_kvar, q, -1),
        "q_max": (feeder.conditions.der_q_max_kvar, q, 1),
        "apparent_power_max": (ders.rating_kva, np.hypot(p, q), 1),
    }[limit]
    bound[index] = value[index] - sign * relative_excess * ders.rating_kva[index]
    expected = [("pvsystem.roof", limit)] if relative_excess > 1e-5 else []
    assert list(find_violations(feeder, solution, bus_voltage_pu)) == expected


@pytest.mark.parametrize(
    ("index", "change", "allowed_move", "expected"),
    [
        (1, 0.00625, 0, ("transformer.reg1", "move_limit")),
        (1, -0.01875, 0.0125, ("transformer.reg1", "move_limit")),
        (1, 2e-6, 0.0125, ("transformer.reg1", "whole_position")),
        (1, 0.00625, 0.0125, ("node.r.1", "power_flow_voltage")),
        (4, 7, 1, ("capacitor.stepped", "move_limit")),
        (4, -0.5, 1, ("capacitor.stepped", "whole_position")),
        (4, -1, 1, ("node.b.1", "q_balance")),
    ],
)
def test_device_settings(solved, index, change, allowed_move, expected):
    feeder, solution, bus_voltage_pu = solved.get_feeder("regulators")
    present = feeder.conditions.device_setting
    bounds = {"device_setting_min": present - allowed_move, "device_setting_max": present + allowed_move}
    assert find_violations(feeder, solution, bus_voltage_pu, **bounds) == {}
    solution.device_setting[index] += change
    assert expected in find_violations(feeder, solution, bus_voltage_pu, **bounds)


@pytest.mark.parametrize(
    ("name", "load"),
    [("radial", "load.d"), ("switches", "load.d1"), ("neutrals", "load.b2"), ("load_models", "load.above1")],
)
@pytest.mark.parametrize(
    ("edge_distance", "p_fraction", "q_fraction", "is_accepted"),
    [
        (1e-9, 0, 0, True),
        (-1e-9, 1, 1, True),
        (1e-9, 1, 1, False),
        (-1e-9, 0, 0, False),
        (9e-5, 0.3, 0.9, False),
        (-9e-5, 0.99, 0.01, False),
        (1.1e-4, 0.3, 0.9, False),
        (-1.1e-4, 0.3, 0.9, False),
        (5e-5, 1.05, 0.5, False),
        (5e-5, 0.5, -0.1, False),
    ],
)
def test_load_on_an_edge_must_draw_the_power_of_its_own_side(
    solved, name, load, edge_distance, p_fraction, q_fraction, is_accepted
):
    feeder, solution, bus_voltage_pu = solved.get_feeder(name)
    loads, conditions = feeder.circuit.loads, feeder.conditions
    index = find_index(loads, load)
    port = loads.offset[index]
    power_kva = 1e3 * compute_port_powers(loads, conditions.load_kw, conditions.load_kvar, solution.voltage_pu)[port]
    # At vmin = 0.95, this model 4 load jumps from 0.95 ** 2 to 1 times its nominal power.
    loads.model[index], loads.parameters[index, :2] = 4, 2
    magnitude = abs(compute_port_voltages(loads.port, solution.voltage_pu)[port])
    loads.rated_voltage_pu[index] = magnitude / (0.95 + edge_distance)
    conditions.load_kw[index] = power_kva.real / (0.9025 + 0.0975 * p_fraction)
    conditions.load_kvar[index] = power_kva.imag / (0.9025 + 0.0975 * q_fraction)
    assert (find_violations(feeder, solution, bus_voltage_pu) == {}) == is_accepted


def test_edge_load_at_a_stiff_source_draws_the_power_of_its_own_side():
    feeder, empty = build_minimal_feeder(), np.empty(0)
    feeder.circuit.source.impedance[:] = 1e-9j
    check, _ = run_check(feeder, FeederSolution(np.ones(1, complex), empty, empty, empty), 1 + 1e-9)
    assert check.violations == ()
    assert (check.totals.draw_mw, check.totals.draw_mvar) == pytest.approx((1e-3, 1e-3))


@pytest.mark.parametrize("voltage", [0, 1e200, np.nan, np.inf])
def test_degenerate_voltages_are_rejected(solved, voltage):
    feeder, solution, bus_voltage_pu = solved.get_feeder("radial")
    solution.voltage_pu[:] = voltage
    limits = {limit for _, limit in find_violations(feeder, solution, bus_voltage_pu)}
    assert limits & {"power_flow_voltage", "non_finite_value"}


@pytest.mark.parametrize(
    ("field", "limit"),
    [("voltage_max_pu", "voltage_max"), ("ampacity_scale", "current_max"), ("der_q_min_kvar", "q_min")],
)
def test_limit_of_nan_is_violated(solved, field, limit):
    feeder, solution, bus_voltage_pu = solved.get_feeder("radial")
    changes = {field: getattr(feeder.conditions, field) * np.nan}
    assert {found for _, found in find_violations(feeder, solution, bus_voltage_pu, **changes)} == {limit}
