import numpy as np
import pytest
from numba import njit

from tdopf.solver.feeder.kernels.inequalities import _sum_logarithms
from tdopf.solver.linalg.norms import find_largest_magnitude
from tdopf.solver.linalg.primitives import add_complex, get_complex, multiply_complex, scale_complex, set_complex


def test_two_lane_arithmetic_matches_complex_arithmetic():
    @njit
    def update_values(values):
        first, second = get_complex(values, 0), get_complex(values, 2)
        set_complex(values, 0, multiply_complex(first, second))
        add_complex(values, 2, scale_complex(3.0, first))

    values = np.array([1 + 2j, 5 - 7j])
    update_values(values.view(float))
    assert values.tolist() == [19 + 3j, 8 - 1j]


@pytest.mark.parametrize("values", [np.empty(0), np.full(5000, 1.999), np.geomspace(1e-300, 1e200, 2003)])
def test_sum_of_logarithms_neither_overflows_nor_underflows(values):
    assert njit(lambda values: _sum_logarithms(values))(values) == pytest.approx(np.log(values).sum(), rel=1e-13)


def test_largest_magnitude_propagates_nan():
    values = np.linspace(-3.0, 2.0, 101)
    assert find_largest_magnitude(values) == 3.0
    values[50] = np.nan
    assert np.isnan(find_largest_magnitude(values))
