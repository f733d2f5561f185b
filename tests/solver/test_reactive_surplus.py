"""A reactive surplus that only a large flow absorbs. It can have either sign, so the feasible set has two parts."""

import numpy as np
import pytest

from tdopf.formats.matpower.reader import read_matpower
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.master import diagnosis, failure, run
from tdopf.solver.transmission_only import solve_transmission
from tests.support.transmission_networks import add_island, update_rows


def create_surplus_network(directory, seed):
    """Return two buses, and the smallest flow in MW at which their line absorbs the Mvar of bus 2's capacitor.

    Bus 2 has the dearer generator, without a reactive range. Its load is less than that flow, so it must export.
    """
    rng = np.random.default_rng(seed)
    scale, half_range_pu, angle = 10 ** rng.uniform(-0.5, 1.5), rng.uniform(0.01, 0.06), rng.uniform(0.1, 0.4)
    reactance, high, low = 0.5 / scale, 1 + half_range_pu, 1 - half_range_pu
    shunt_mvar, flow_mw = 100 * (1 - low / high * np.cos(angle)) / reactance, 100 * np.sin(angle) / reactance
    load_mw = flow_mw * rng.uniform(0.2, 0.9)
    second_capacity_mw, first_capacity_mw = load_mw + flow_mw * rng.uniform(1.05, 2), flow_mw * rng.uniform(5, 9)
    (directory / "surplus.m").write_text(f"""function mpc = surplus
        mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 {3 * flow_mw} 0 0 0 1 1 0 138 1 {high} {low};
            2 2 {load_mw} 0 0 {shunt_mvar} 1 1 0 138 1 {high} {low}];
        mpc.gen = [1 0 0 {200 * scale} {-200 * scale} 1 100 1 {first_capacity_mw} 0;
            2 0 0 0 0 1 100 1 {second_capacity_mw} 0];
        mpc.branch = [1 2 0 {reactance} 0 0 0 0 0 0 1 -60 60];
        mpc.gencost = [2 0 0 3 0 20 0; 2 0 0 3 0 {rng.uniform(21, 40)} 0];
    """)
    return read_matpower(directory / "surplus.m"), high * low * flow_mw


def get_export_mw(network, result):
    return result.solution.generator_p_mw[1] - network.buses.load_mw[1]


@pytest.mark.parametrize("seed", range(40))
def test_surplus_that_needs_an_export_is_solved_although_costs_favour_an_import(tmp_path, seed):
    network, flow_mw = create_surplus_network(tmp_path, seed)
    assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


@pytest.mark.parametrize(
    ("angle_min_deg", "angle_max_deg", "expected"),
    [(-5, 3, b"angle_difference_min"), (-3, 5, b"angle_difference_max")],
)
def test_reason_has_the_smaller_surplus_if_both_directions_are_infeasible(
    tmp_path, angle_min_deg, angle_max_deg, expected
):
    network, flow_mw = create_surplus_network(tmp_path, 0)
    network = update_rows(network, "generators", 1, p_min_mw=-flow_mw)
    network = update_rows(network, "branches", 0, angle_min_deg=angle_min_deg, angle_max_deg=angle_max_deg)
    with pytest.raises(InfeasibleError, match="surplus") as raised:
        solve_transmission(network)
    assert expected in raised.value.violations[""].limit


def test_large_surplus_is_solved_if_the_export_is_near_its_maximum(tmp_path):
    network, flow_mw = create_surplus_network(tmp_path, 21381)
    network = update_rows(network, "generators", 1, p_max_mw=1746.72)
    assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


def test_surplus_is_solved_whichever_dispatch_the_diagnosis_starts_from(tmp_path, monkeypatch):
    monkeypatch.setattr(failure, "has_new_negative_prices", lambda *_: False)
    for seed in range(100):
        network, flow_mw = create_surplus_network(tmp_path, seed)
        assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


def create_two_surplus_islands(directory, seed):
    """Return an island that must export, one that must import, and the size of both flows in MW."""
    exporting, flow_mw = create_surplus_network(directory, seed)
    importing = update_rows(exporting, "buses", 1, load_mw=1.2 * flow_mw)
    importing = update_rows(importing, "generators", 1, p_max_mw=1.8 * flow_mw)
    return add_island(exporting, importing), flow_mw


def test_areas_that_need_opposite_flows_are_solved(tmp_path):
    """The mirrored dispatch of all generators reverses both flows, so only that of one area is feasible."""
    for seed in range(60):
        network, flow_mw = create_two_surplus_islands(tmp_path, seed)
        assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


def test_third_search_reverses_one_area(tmp_path, monkeypatch):
    """Without its regional dispatch, these networks are called infeasible."""
    monkeypatch.setattr(diagnosis, "_search_mirrored_dispatches", lambda *_: False)
    for seed in (1, 8, 17, 33):
        network, flow_mw = create_two_surplus_islands(tmp_path, seed)
        assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)


def test_second_start_finds_the_cheaper_minimum_with_the_reversed_flow(tmp_path, monkeypatch):
    network, flow_mw = create_surplus_network(tmp_path, 0)
    warm_start = solve_transmission(network).warm_start
    network = update_rows(network, "generators", 1, p_min_mw=network.buses.load_mw[1] - 1.5 * flow_mw)
    assert get_export_mw(network, solve_transmission(network, warm_start)) == pytest.approx(flow_mw, rel=1e-4)
    monkeypatch.setattr(run, "has_new_negative_prices", lambda *_: True)

    result = solve_transmission(network, warm_start)

    assert result.statistics.solve_path[1].startswith("second_start:converged")
    assert get_export_mw(network, result) == pytest.approx(-1.5 * flow_mw, rel=1e-4)
    assert not result.statistics.warm_started


def test_every_surplus_that_needs_an_export_is_solved(tmp_path):
    for seed in (178, 3923, *range(40, 300)):
        network, flow_mw = create_surplus_network(tmp_path, seed)
        assert get_export_mw(network, solve_transmission(network)) == pytest.approx(flow_mw, rel=1e-4)
