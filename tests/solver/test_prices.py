"""Prices at degenerate optima."""

import numpy as np
import pytest

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.solver.transmission_only import solve_transmission
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network

# Buses 1 and 2 are an ordinary island. Each test defines the second island, of buses 3 and 4.
CASE = """mpc.version = '2'; mpc.baseMVA = 100;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 40 10 0 0 1 1 0 110 1 1.1 0.9;
 3 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 4 1 {load} 0 0 0 1 1 0 110 1 1.1 0.9;
];
mpc.gen = [1 0 0 99 -99 1 100 1 200 0; 3 0 0 99 -99 1 100 1 {cheap}; 4 0 0 99 -99 1 100 1 {expensive}];
mpc.branch = [1 2 0 0.08 0 0 0 0 0 0 1; 3 4 0 0.08 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 30 0; 2 0 0 2 50 0];
"""


@pytest.mark.parametrize(
    ("load", "cheap", "expensive", "expected"),
    [
        (0, "60 0", "60 0", np.nan),
        (120, "60 0", "60 0", np.nan),
        (60, "60 0", "60 0", np.nan),
        (50, "20 20", "30 30", np.nan),
        (0.1, "60 0", "60 0", 30),
        (59.9, "60 0", "60 0", 30),
        (60.1, "60 0", "60 0", 50),
    ],
    ids=["all_at_minimum", "all_at_maximum", "between_offers", "all_fixed", "small_load", "below_step", "above_step"],
)
def test_price_is_the_marginal_cost_or_absent(load, cheap, expensive, expected):
    network = parse_matpower(CASE.format(load=load, cheap=cheap, expensive=expensive), "case.m")
    price = solve_transmission(network).solution.price_per_mwh
    np.testing.assert_allclose(price, [20, 20, expected, expected], atol=1e-2)


@pytest.mark.parametrize("variant", sorted(NETWORK_VARIANTS))
def test_only_a_bus_without_any_supply_lacks_a_price(variant):
    price = solve_transmission(NETWORK_VARIANTS[variant](create_network())).solution.price_per_mwh
    assert np.isnan(price).sum() == (variant == "isolated_bus")
