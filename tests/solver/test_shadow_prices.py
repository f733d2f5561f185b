"""Transmission prices against finite differences of the optimal cost."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.results.price_components import split_prices
from tdopf.results.shadow_prices import price_transmission_limits
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, replace_generator_fields, update_rows

# By limit: the network's table and field, the entries of a row that it covers, and the step in the limit's unit.
LIMIT_FIELDS = {
    "bus.voltage_{}": ("buses", "voltage_{}_pu", (), 2e-5),
    "gen.p_{}": ("generators", "p_{}_mw", (), 0.01),
    "gen.q_{}": ("generators", "q_{}_mvar", (), 0.01),
    "branch.apparent_power_{}": ("branches", "rating_mva", (), 0.01),
    "branch.angle_difference_{}": ("branches", "angle_{}_deg", (), 1e-3),
    "dcline.p_from_{}": ("dc_lines", "p_{}_mw", (), 0.01),
    "dcline.p_to_{}": ("dc_lines", "p_{}_mw", (), 0.01),
    "dcline.q_from_{}": ("dc_lines", "q_{}_mvar", (0,), 0.01),
    "dcline.q_to_{}": ("dc_lines", "q_{}_mvar", (1,), 0.01),
}
# The limits of a generator that has more of them at their bounds than it has degrees of freedom.
REDUNDANT_LIMIT_COUNTS = {"capability_of_fixed_generator": 3, "all_generator_features": 2}


def compute_cost(network):
    return solve_transmission(network).statistics.objective


def shift_rows(network, table_name, field, rows, step):
    return update_rows(network, table_name, rows, **{field: getattr(getattr(network, table_name), field)[rows] + step})


def solve_with_limits(network):
    solution, findings = solve_transmission(network).solution, Findings(None)
    check_transmission(findings, network, solution, np.empty(0, int))
    return solution, findings.get_binding_limits()


def list_priced_limits(network):
    solution, limits = solve_with_limits(network)
    price = price_transmission_limits(network, solution.prices, limits)["shadow_price"]
    return dict(zip(zip(limits["element"].astype(str), limits["limit"].astype(str), strict=True), price, strict=True))


def relax_voltage_dependent_limit(network, row, quantity, side):
    """Return the network in which the limit is 0.01 MVA wider at the solved voltage."""
    voltage_pu, generators, lines = (
        solve_transmission(network).solution.voltage_pu,
        network.generators,
        network.dc_lines,
    )
    if quantity == "q":
        step = 0.01 / voltage_pu[generators.bus_index[row]] ** generators.q_voltage_exponent[row]
        column, sign = (1, 1) if side == "max" else (0, -1)
        return shift_rows(network, "generators", "nominal_q_mvar", (row, column), sign * step)
    end = int(quantity == "apparent_power_to")
    step = 0.01 / voltage_pu[(lines.from_index, lines.to_index)[end][row]]
    return shift_rows(network, "dc_lines", "max_mva_per_pu", (row, end), step)


def relax_limit(network, element, limit):
    """Return the relaxed network, and the step."""
    (kind, number), (quantity, side) = element.split("."), limit.rsplit("_", 1)
    row, sign = int(number) - (101 if kind == "bus" else 1), 1 if side == "max" else -1
    if kind == "branch" and quantity == "apparent_power" and (branches := network.branches).max_mva_per_pu is not None:
        end_pu = solve_transmission(network).solution.voltage_pu[[branches.from_index[row], branches.to_index[row]]]
        network = shift_rows(network, "branches", "max_mva_per_pu", row, 0.01 / end_pu)
    generators = network.generators
    is_compensator = quantity == "q" and generators.nominal_q_mvar is not None and generators.q_voltage_exponent[row]
    if is_compensator or quantity in ("apparent_power_from", "apparent_power_to"):
        return relax_voltage_dependent_limit(network, row, quantity, side), 0.01
    if quantity == "p_from" and network.dc_lines.max_mva_per_pu is not None:  # Such a line's P must stay fixed.
        p_mw = network.dc_lines.p_max_mw[row] + sign * 0.01
        moved = update_rows(network, "dc_lines", row, p_min_mw=p_mw, p_max_mw=p_mw)
        return min(network, moved, key=compute_cost), 0.01
    if quantity == "unit_p":
        field = f"p_{side}_mw"
        units = [
            replace(unit, **{field: getattr(unit, field) + sign * 0.01 * (row in unit.generator_index)})
            for unit in generators.unit_ranges
        ]
        return replace_generator_fields(network, unit_ranges=tuple(units)), 0.01
    if quantity == "capability" and generators.curve_points:
        points = generators.curve_points[row] + sign * 0.01 * np.array([0, side == "min", side == "max"])
        return replace_generator_fields(network, curve_points=generators.curve_points | {row: points}), 0.01
    if quantity == "capability":
        columns = [3, 5] if side == "max" else [2, 4]
        return shift_rows(network, "generators", "capability_curve", (row, columns), sign * 0.01), 0.01
    table_name, field, entries, step = LIMIT_FIELDS[f"{kind}.{quantity}_{{}}"]
    if quantity == "p_from" and network.dc_lines.p_min_mw[row] == 0:
        step = -step  # A negative limit would apply to the other end.
    return shift_rows(network, table_name, field.format(side), (row, *entries), sign * step), step


@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS))
def test_transmission_shadow_price_is_the_saving_of_a_relaxation(variant):
    network = NETWORK_VARIANTS[variant](create_network())
    prices, cost = list_priced_limits(network), compute_cost(network)
    for (element, limit), price in prices.items():
        if not np.isnan(price):
            relaxed, step = relax_limit(network, element, limit)
            assert (cost - compute_cost(relaxed)) / step == pytest.approx(price, rel=0.02, abs=2e-4 / abs(step)), (
                element,
                limit,
            )
    assert np.isnan(list(prices.values())).sum() == REDUNDANT_LIMIT_COUNTS.get(variant, 0)


def test_identical_parallel_branches_have_no_shadow_price():
    network = create_network()
    values = {"resistance_pu": 0.01, "reactance_pu": 0.08, "charging_pu": 0, "tap_ratio": 1, "shift_deg": 0}
    prices = list_priced_limits(update_rows(network, "branches", [15, 16], rating_mva=20, **values))
    assert np.isnan([prices[f"branch.{row}", "apparent_power_max"] for row in (16, 17)]).all()
    assert np.isnan(list(prices.values())).sum() == 2


@pytest.mark.parametrize("variant", ["base", "dc_lines", "binding_angles"])
def test_reactive_price_is_the_cost_of_reactive_load(variant):
    network = NETWORK_VARIANTS[variant](create_network())
    expected = [
        np.diff([compute_cost(shift_rows(network, "buses", "load_mvar", bus, step)) for step in (-0.05, 0.05)])[0] / 0.1
        for bus in range(12)
    ]
    assert max(np.abs(expected)) > 0.05
    np.testing.assert_allclose(solve_transmission(network).solution.prices.price_per_mvarh, expected, 0.01, 2e-3)


def split_network_prices(network):
    solution, limits = solve_with_limits(network)
    return solution, split_prices(network, solution, network.buses.load_mw, limits)


def test_loss_factor_is_the_derivative_of_generation_by_load():
    """Only generator 1 can change P. Generators 3 and 4 hold a voltage, and generator 5 holds its Q."""
    network = NETWORK_VARIANTS["unlimited_branches"](create_network())
    network = update_rows(network, "generators", [1, 2, 3, 4], p_min_mw=70, p_max_mw=70)
    network = update_rows(network, "generators", 4, q_min_mvar=10, q_max_mvar=10)
    network = update_rows(network, "buses", ..., voltage_min_pu=0.8, voltage_max_pu=1.2)
    network = update_rows(network, "buses", [0, 3, 6], voltage_min_pu=1.03, voltage_max_pu=1.03)

    def compute_generation(bus, step):
        return solve_transmission(shift_rows(network, "buses", "load_mw", bus, step)).solution.generator_p_mw.sum()

    delivery = np.array([compute_generation(bus, 0.5) - compute_generation(bus, -0.5) for bus in range(12)])
    expected = delivery / np.average(delivery, weights=network.buses.load_mw) - 1
    columns = split_network_prices(network)[1]
    assert np.ptp(expected) > 0.01
    np.testing.assert_allclose(columns["loss_factor"], expected, atol=2e-5)
    np.testing.assert_allclose(columns["congestion_per_mwh"], 0, atol=1e-4)


@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS))
def test_components_add_up_and_do_not_depend_on_the_reference_bus(variant):
    network = NETWORK_VARIANTS[variant](create_network())
    solution, columns = split_network_prices(network)
    total = columns["energy_per_mwh"] + columns["loss_per_mwh"] + columns["congestion_per_mwh"]
    np.testing.assert_allclose(total, solution.price_per_mwh, atol=1e-9)
    assert np.nansum(columns["congestion_per_mwh"] * network.buses.load_mw) == pytest.approx(0, abs=1e-6)
    if variant == "leaf_reference":
        expected = split_network_prices(create_network())[1]
        assert np.ptp(expected["congestion_per_mwh"]) > 1
        np.testing.assert_allclose(columns["loss_per_mwh"], expected["loss_per_mwh"], atol=0.02)
