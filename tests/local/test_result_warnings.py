"""The warnings of a result."""

from types import SimpleNamespace

import numpy as np

from tdopf.results.warnings import describe_shedding, list_result_warnings


def test_null_price_has_a_warning(grid):
    network = grid.header.transmission
    solution = SimpleNamespace(price_per_mwh=np.where(network.buses.number == 3, np.nan, 30.0))
    assert list_result_warnings(network, solution) == [
        "price_per_mwh is null at bus 3, because the optimum does not determine it"
    ]


def test_shedding_warning_keeps_large_amounts_and_omits_the_solvers_noise():
    shedding = {
        "bus": np.arange(1, 9),
        "feeder": np.full(8, b""),
        "p_mw": np.array([10368.76, 0.002, *[5e-5] * 6]),
        "cause": np.array([*[b"ramp_limits"] * 7, b"voltage"]),
    }
    assert list(describe_shedding(shedding)) == [
        "10368.8 MW of load are shed (cause: ramp limits): 10369 MW at bus 1, 0.002 MW at bus 2",
        "5e-05 MW of load are shed (cause: voltage): 5e-05 MW at bus 8",
    ]
