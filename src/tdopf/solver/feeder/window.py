"""The range of boundary voltages in which a feeder can stay within its limits.

A limit's barrier weight is tiny beside the force with which the transmission network pushes a bus's voltage, so the
master cannot see the limit in the feeder's cost until it has crossed it. The window shows it in advance.
"""

from tdopf.model.arrays import FloatArray
from tdopf.solver.compilation import compile_kernel
from tdopf.solver.feeder.layout import BY_VOLTAGE, CHANGE, MULTIPLIER, VALUE
from tdopf.solver.feeder.subproblem import Subproblem

_LARGEST_DISTANCE_PU = 0.3
_ALLOWANCE_PU = 0.05  # For controls as large as the feeder.
_ALLOWANCE_RANGE_PU = (1e-4, 1e-2)
_SMALLEST_RESTORING_GAIN = 0.3  # A violated limit that depends less on the boundary voltage does not move the window.


@compile_kernel
def _find_distances(value: FloatArray, gain: FloatArray, allowance: float) -> tuple[float, float]:
    down = up = _LARGEST_DISTANCE_PU
    for index in range(len(value)):
        room = max(value[index], 0.0) + allowance if allowance else value[index]
        if room < 0 and abs(gain[index]) < _SMALLEST_RESTORING_GAIN:
            continue
        if gain[index] > 0 and room < down * gain[index]:
            down = room / gain[index]
        elif gain[index] < 0 and room < -up * gain[index]:
            up = -room / gain[index]
    return down, up


def estimate_voltage_window(subproblem: Subproblem) -> tuple[float, float]:
    """Return the boundary voltages at which a limit is first reached, to first order.

    For a feeder with controls, each limit is first widened by an allowance for them. Its window then always contains
    its present voltage strictly, so it limits the master's steps but can never bind at the solution.
    """
    work, rows = subproblem.work, slice(subproblem.hard_count, len(subproblem.iterate.slack))
    work.point_step[:MULTIPLIER] = subproblem.sensitivities.point[:MULTIPLIER, BY_VOLTAGE]
    subproblem.evaluate_limits()
    controls = subproblem.problem.controls
    share = float(controls["weight"] @ (controls["lower"] < controls["upper"])) / subproblem.size_mva
    allowance = min(max(_ALLOWANCE_PU * share, _ALLOWANCE_RANGE_PU[0]), _ALLOWANCE_RANGE_PU[1]) if share else 0.0
    down, up = _find_distances(work.terms[VALUE, rows], work.terms[CHANGE, rows], allowance)
    return subproblem.voltage - down, subproblem.voltage + up
