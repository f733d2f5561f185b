"""The stopping test at a bus whose voltage an active limit of its feeder pins."""

from types import SimpleNamespace

import numpy as np
import pytest

from tdopf.solver.master.residuals import _compute_gradient_error
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Reply


@pytest.mark.parametrize(("limit_error_pu", "is_accepted"), [(7e-15, True), (1e-11, False)])
def test_only_rounding_of_the_limit_is_accepted(limit_error_pu, is_accepted):
    curvature, replies = np.array([7e12]), np.zeros((1, len(Reply)))
    step = limit_error_pu * curvature[0]
    replies[0, [Reply.SIZE, Reply.GRADIENT_V, Reply.GRADIENT_V_STEP]] = 2.0, 89.0 + step, step
    models = SimpleNamespace(replies=replies, attachment=SimpleNamespace(sum_by_bus=np.array, bus_index=np.array([0])))
    error = _compute_gradient_error(SimpleNamespace(dual_scale=1.0, scaled_stationarity=np.zeros(2)), models, curvature)
    assert (error <= DEFAULT_OPTIONS.extreme_cost_weight * DEFAULT_OPTIONS.worst_dual_tolerance) == is_accepted
