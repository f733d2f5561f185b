import numpy as np
import pytest

from tdopf.solver.master.device_recovery import find_failing_feeders, revise_device_policies
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import DevicePolicy, Reply

BUS_INDEX = np.array([0, 0, 1, 2])


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ({}, []),
        ({(0, Reply.PRIMAL_RESIDUAL): 5e-8}, []),
        ({(0, Reply.PRIMAL_RESIDUAL): 1e-3, (2, Reply.PRIMAL_RESIDUAL): 1e-5}, [0]),
        ({(0, Reply.PRIMAL_RESIDUAL): 1e-3, (3, Reply.DUAL_RESIDUAL): 1e-2}, [0, 3]),
        ({(1, Reply.VIOLATION): 1e-4}, [0, 1]),
        ({(0, Reply.ANCHOR_V): 1.001}, [0, 1]),
    ],
)
def test_largest_residuals_and_their_neighbors_at_a_disputed_voltage_fail(cells, expected):
    replies = np.zeros((len(BUS_INDEX), len(Reply)))
    replies[:, Reply.ANCHOR_V] = 1.0
    for cell, value in cells.items():
        replies[cell] = value
    assert np.flatnonzero(find_failing_feeders(replies, BUS_INDEX, np.ones(3), DEFAULT_OPTIONS)).tolist() == expected


def test_failing_feeder_is_rounded_again_then_held_then_freed():
    policies, history = [DevicePolicy.OPTIMIZE] * 2, []
    for _ in range(3):
        policies = revise_device_policies(policies, np.array([True, False]))
        history.append(policies[0])
    assert history == [DevicePolicy.MAXIMIZE_MARGIN, DevicePolicy.HOLD, DevicePolicy.MAXIMIZE_MARGIN]
    assert policies[1] == DevicePolicy.OPTIMIZE
