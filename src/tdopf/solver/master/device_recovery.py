"""Which feeders choose their discrete devices differently after a failed run, as pure functions."""

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import DevicePolicy, Reply

# A feeder that also fails with its devices held may need a move, so it is not held twice in a row.
_NEXT_POLICY = {
    DevicePolicy.OPTIMIZE: DevicePolicy.MAXIMIZE_MARGIN,
    DevicePolicy.MAXIMIZE_MARGIN: DevicePolicy.HOLD,
    DevicePolicy.HOLD: DevicePolicy.MAXIMIZE_MARGIN,
}


def find_failing_feeders(
    replies: FloatArray, bus_index: IntegerArray, bus_voltage: FloatArray, options: SolverOptions
) -> BoolArray:
    """Return whether each feeder has one of the largest residuals, or shares a bus whose voltage may be their cause."""
    mismatch = abs(bus_voltage[bus_index] - replies[:, Reply.ANCHOR_V])
    voltage_error = np.maximum(mismatch, replies[:, Reply.VIOLATION]) / options.primal_tolerance
    own_error = np.maximum(
        replies[:, Reply.PRIMAL_RESIDUAL] / options.primal_tolerance,
        replies[:, Reply.DUAL_RESIDUAL] / options.dual_tolerance,
    )
    threshold = max(1.0, options.significant_error_fraction * np.maximum(voltage_error, own_error).max(initial=0.0))
    return (own_error > threshold) | np.isin(bus_index, bus_index[voltage_error > threshold])


def revise_device_policies(policies: list[DevicePolicy], is_failing: BoolArray) -> list[DevicePolicy]:
    return [_NEXT_POLICY[each] if fails else each for each, fails in zip(policies, is_failing, strict=True)]
