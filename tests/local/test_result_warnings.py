"""The warnings of a result."""

from types import SimpleNamespace

import numpy as np

from tdopf.results.warnings import list_result_warnings


def test_null_price_has_a_warning(grid):
    network = grid.header.transmission
    solution = SimpleNamespace(price_per_mwh=np.where(network.buses.number == 3, np.nan, 30.0))
    assert list_result_warnings(network, solution) == [
        "price_per_mwh is null at bus 3, because the optimum does not determine it"
    ]
