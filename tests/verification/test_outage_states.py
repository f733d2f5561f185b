"""The check of the states after outages: it accepts the screening's power flows, and rejects planted errors."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.model.contingency import OperatingPoint, get_outage, list_outage_indices
from tdopf.model.errors import InputError
from tdopf.model.islands import resolve_islands
from tdopf.model.screening import OutageStates, ScreeningQuery
from tdopf.results.screening import PointScreener, merge_screenings
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.interface import SolveError
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.outages.equations import ERROR_NAMES, ERROR_TOLERANCES_PU, FLOW
from tdopf.verification.outages.states import OutageVerifier, compute_point_digest
from testbed.oracle.outages import solve_outage
from tests.support.transmission_networks import LEAF_BRANCH, LEAF_BUS, NETWORK_VARIANTS, create_network, update_rows

BRANCH_OUTAGE = 1


def solve_point(network):
    return OperatingPoint(network, solve_transmission(network).solution)


@pytest.fixture(scope="module")
def point():
    return solve_point(create_network())


def solve_state(point, outage):
    states = []
    OutageScreener(point).screen_outages(
        ScreeningQuery(np.array([outage])), lambda each: states.append(each.voltage_pu)
    )
    return states[0][0]


def list_errors(point, outage, voltage_pu):
    check = OutageVerifier(point).start_check(ScreeningQuery(np.array([outage])))
    check.check_states(OutageStates.from_phasors(np.array([outage]), voltage_pu[None]))
    result = check.get_result()
    is_passed = result.errors_pu[0] <= ERROR_TOLERANCES_PU
    assert result.is_power_flow[0] == is_passed.all() and (is_passed.all() or not len(result.limits))
    return {name for name, has_passed in zip(ERROR_NAMES, is_passed, strict=True) if not has_passed}


@pytest.mark.parametrize("variant", NETWORK_VARIANTS)
def test_verifier_and_screening_agree_on_every_outage(variant):
    assert_agreement(solve_point(NETWORK_VARIANTS[variant](create_network())))


@pytest.mark.parametrize("variant", ["dc_lines", "dc_island", "two_islands", "units_with_polygons"])
def test_verifier_and_screening_agree_on_random_topologies(variant):
    """Elements are out of service, buses have no load, and generators depend on branches."""
    rng, network, solved_count = np.random.default_rng(0), NETWORK_VARIANTS[variant](create_network()), 0
    buses, branches, generators = network.buses, network.branches, network.generators
    bus_count, branch_count, generator_count = (len(each.in_service) for each in (buses, branches, generators))
    for _ in range(12):
        scale, own_branch = (
            0.4 * (rng.random(bus_count) < 0.8),
            rng.integers(-2 * branch_count, branch_count, generator_count),
        )
        changed = replace(
            network,
            buses=replace(buses, load_mw=scale * buses.load_mw, load_mvar=scale * buses.load_mvar),
            branches=replace(branches, in_service=branches.in_service & (rng.random(branch_count) < 0.8)),
            generators=replace(
                generators,
                in_service=generators.in_service & (rng.random(generator_count) < 0.8),
                p_min_mw=generators.p_min_mw.clip(max=0),
                branch_index=own_branch.clip(min=-1).astype(np.int32),
            ),
        )
        try:
            point = solve_point(resolve_islands(changed, "random"))
        except (InputError, SolveError):
            continue
        assert_agreement(point)
        solved_count += 1
    assert solved_count >= 2


def assert_agreement(point):
    findings, states = PointScreener(point).screen_outages(ScreeningQuery(list_outage_indices(point.network)), True)
    solved = findings.outages.select_rows(findings.outages.is_converged)
    assert states.outage.tolist() == solved.outage.tolist() and states.is_power_flow.all()
    losses = np.column_stack([solved.lost_bus_count, solved.lost_load_mw, solved.lost_generation_mw])
    assert states.losses == pytest.approx(losses, abs=1e-6)
    expected = np.concatenate(
        [np.abs(findings.flows.power_mva), findings.voltages.voltage_pu, findings.shortages.required_mw]
    )
    assert np.sort(states.limits[:, 2]) == pytest.approx(np.sort(expected), rel=1e-3)


def test_listed_overloads_are_those_of_lightsim2grid(point):
    outages, rating_mva = list_outage_indices(point.network), point.network.branches.rating_mva
    states = PointScreener(point).screen_outages(ScreeningQuery(outages, np.inf, np.inf), True).states
    assert (states.limits[:, 0] == FLOW).any()
    for outage in outages.tolist():
        flow_mva = solve_outage(point, get_outage(point.network, outage))[1]
        rows = states.limits[(states.limit_outage == outage) & (states.limits[:, 0] == FLOW)]
        expected = np.flatnonzero(flow_mva > 1.01 * rating_mva)
        assert rows[:, 1].tolist() == expected.tolist()
        assert rows[:, 2] == pytest.approx(flow_mva[expected], abs=0.5)


def test_shards_give_the_same_findings(point):
    query, screener = ScreeningQuery(list_outage_indices(point.network)), PointScreener(point)
    parts = [screener.screen_outages(query.select_outages(query.outages[start::3]), True) for start in (2, 0, 1)]
    assert encode_value(merge_screenings(query, parts).states) == encode_value(
        screener.screen_outages(query, True).states
    )


def test_digest_survives_encoding_and_covers_the_setpoints_and_limits(point):
    assert compute_point_digest(decode_value(encode_value(point), OperatingPoint)) == compute_point_digest(point)
    moved = replace(point.solution, generator_p_mw=np.nextafter(point.solution.generator_p_mw, np.inf))
    others = (
        replace(point, solution=moved),
        replace(point, network=update_rows(point.network, "branches", 0, rating_mva=1)),
    )
    assert len({compute_point_digest(each) for each in (point, *others)}) == 3


@pytest.mark.parametrize(
    ("factor", "expected"),
    [
        (1, None),
        (1.001, "q_balance"),
        (np.exp(1e-3j), "p_balance"),
        (0, "energised_buses"),
        (np.nan, "energised_buses"),
    ],
)
def test_wrong_voltage_at_one_bus_is_rejected(point, factor, expected):
    voltage_pu = solve_state(point, BRANCH_OUTAGE)
    voltage_pu[4] *= factor
    errors = list_errors(point, BRANCH_OUTAGE, voltage_pu)
    assert expected in errors if expected else not errors


def test_findings_do_not_depend_on_the_lanes_or_on_the_order_of_buses(point):
    outages, verifier = np.array([BRANCH_OUTAGE, LEAF_BRANCH]), OutageVerifier(point)
    states = OutageStates.from_phasors(outages, np.array([solve_state(point, outage) for outage in outages]))
    order, pairs = np.random.default_rng(0).permutation(states.bus), np.array([[BRANCH_OUTAGE, 3]])
    voltage_lanes = np.full_like(states.voltage_lanes, np.nan)
    voltage_lanes[..., [15, 2]] = states.voltage_lanes[order, :, :2]
    moved = OutageStates(outages, np.array([15, 2]), order, voltage_lanes)
    expected, actual = (verifier.evaluate_states(each, pairs) for each in (states, moved))
    assert np.array_equal(moved.voltage_pu, states.voltage_pu) and actual.is_power_flow.all()
    assert len(expected.limits) and np.array_equal(actual.limits, expected.limits)
    with pytest.raises(ValueError, match="no permutation"):
        verifier.evaluate_states(replace(moved, bus=order.clip(1)), pairs)
    with pytest.raises(ValueError, match="distinct lanes"):
        verifier.evaluate_states(replace(moved, lane=np.array([2, 2])), pairs)


def test_state_of_another_outage_is_rejected(point):
    assert "p_balance" in list_errors(point, BRANCH_OUTAGE, solve_state(point, BRANCH_OUTAGE + 1))


def test_separated_bus_must_be_de_energised(point):
    voltage_pu = solve_state(point, LEAF_BRANCH)
    voltage_pu[LEAF_BUS] = 1
    assert list_errors(point, LEAF_BRANCH, voltage_pu) == {"energised_buses"}


def test_power_flow_with_other_slack_shares_is_rejected(point):
    outage = len(point.network.branches.in_service) + int(point.solution.generator_p_mw.argmax())
    other = update_rows(point.network, "generators", ..., p_max_mw=point.solution.generator_p_mw + 500)
    assert "p_balance" in list_errors(point, outage, solve_state(replace(point, network=other), outage))


@pytest.mark.parametrize("is_state_limited", [False, True])
def test_power_flow_with_other_reactive_limits_is_rejected(point, is_state_limited):
    """Either Q is beyond its limit, or a bus leaves its setpoint although its Q is within its limits."""
    bus = point.network.generators.bus_index
    row, wide = bus == bus[1], update_rows(point.network, "generators", ..., q_min_mvar=-1e3, q_max_mvar=1e3)
    q_mvar = point.solution.generator_q_mvar[row]
    points = [
        replace(point, network=each)
        for each in (wide, update_rows(wide, "generators", row, q_min_mvar=q_mvar - 0.01, q_max_mvar=q_mvar + 0.01))
    ]
    voltage_pu = solve_state(points[is_state_limited], BRANCH_OUTAGE)
    assert list_errors(points[is_state_limited], BRANCH_OUTAGE, voltage_pu) == set()
    assert list_errors(points[not is_state_limited], BRANCH_OUTAGE, voltage_pu) == {"q_balance"}


def test_idle_island_is_lost_with_the_far_end_of_its_dc_line():
    """Its converter rectifies a rounding error, so nothing supplies the island before the outage either."""
    case = """function mpc = idle
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 9 0 0 0 1 1 0 115 1 1.1 0.9; 2 1 5 0 0 0 1 1 0 115 1 1.1 0.9; 3 3 0 0 0 0 1 1 0 115 1 1.1 0.9];
mpc.gen = [1 0 0 50 -50 1 100 1 50 0];
mpc.branch = [1 2 0.01 0.1 0 0 0 0 0 0 1 -60 60];
mpc.gencost = [2 0 0 2 20 0];
mpc.dcline = [3 2 1 0 0 0 0 1 1 -10 10 -5 5 -5 5 0 0];
"""
    point = solve_point(parse_matpower(case, "idle"))
    point.solution.dc_line_power[0, :2] = 3e-12
    assert_agreement(point)


def test_short_circuit_at_a_bus_without_load_is_no_power_flow():
    """Bus 2 is at 0 pu, so its balance of power holds, and the generator supplies the fault's reactive power."""
    buses = ";".join(f"{number} {kind} 0 0 0 0 1 1 0 138 1 1.05 0.95" for number, kind in ((1, 3), (2, 1)))
    network = parse_matpower(
        f"mpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [{buses}];\nmpc.gen = [1 0 0 900 -900 1 100 1 100 -100];\n"
        f"mpc.branch = [{'1 2 0 0.2 0 0 0 0 0 0 1 -60 60;' * 2}];\nmpc.gencost = [2 0 0 2 20 0];\n",
        "case.m",
    )
    point = solve_point(network)
    state = solve_state(point, 0)
    assert not list_errors(point, 0, state)
    assert list_errors(point, 0, state * [1, 1e-9]) == {"q_balance"}
