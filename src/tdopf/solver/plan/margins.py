"""What the advisory intervals leave unused, so that the plan's errors cannot make a later interval infeasible.

The binding interval has no margin. Each case can therefore make up for the last one's deviation from its plan.
See journal/decisions/followable-plan.md.
"""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import Horizon

# A binding setpoint follows an offer, and so misses the planned one by about the plan's tolerance.
_TOLERANCE_MW = 0.01
_RAMP_FRACTION, _LARGEST_RAMP_FRACTION = 1e-3, 0.02
_ENERGY_FRACTION, _LARGEST_ENERGY_FRACTION = 5e-4, 5e-3
_DRAW_FRACTION = 0.02  # Of a change of a reduced feeder's net load, by which its draw changes further.
# Of a change of a battery's output, which also moves the voltage and so the loads. Within this range, it is the
# fraction by which the feeder's calibrated draw differs from its nominal load.
_STORAGE_FRACTION_RANGE = (0.01, 0.08)


def compute_ramp_margin(horizon: Horizon, reach_mw: FloatArray) -> FloatArray:
    """Return the MW by which an advisory ramp is smaller than ``reach_mw``."""
    return horizon.has_margins * np.minimum(
        _TOLERANCE_MW + _RAMP_FRACTION * reach_mw, _LARGEST_RAMP_FRACTION * reach_mw
    )


def compute_energy_margin(horizon: Horizon, rated_mw: FloatArray) -> FloatArray:
    """Return the MWh [interval, battery] by which an advisory floor is higher than the battery's."""
    margin_mw = np.minimum(_TOLERANCE_MW + _ENERGY_FRACTION * rated_mw, _LARGEST_ENERGY_FRACTION * rated_mw)
    return horizon.has_margins * np.outer(horizon.duration_hours.cumsum() - horizon.duration_hours[0], margin_mw)


def narrow_battery_ranges(horizon: Horizon, range_mw: FloatArray, loss_fraction: FloatArray) -> FloatArray:
    """Return ``range_mw`` [(lowest, highest), interval, battery] with a margin for the feeders' losses.

    A battery's gain was calibrated at one output, so the margin grows with the distance from that. A duty remains.
    ``loss_fraction`` is per feeder.
    """
    if not (horizon.has_margins and horizon.calibration):
        return range_mw
    fraction = np.append(loss_fraction.clip(*_STORAGE_FRACTION_RANGE), 0.0)
    margin_mw = fraction[horizon.batteries.feeder_index] * np.nan_to_num(
        range_mw - horizon.calibration.battery_p_mw.clip(*range_mw)
    )
    margin_mw[:, 0] = 0.0
    lowest_mw, highest_mw = range_mw - margin_mw
    return np.array([np.minimum(lowest_mw, range_mw[0].clip(0)), np.maximum(highest_mw, range_mw[1].clip(max=0))])


def compute_draw_margin(horizon: Horizon, net_load_mw: FloatArray) -> FloatArray:
    """Return the MW to add to ``net_load_mw`` [interval, feeder]. They enlarge its change, in either direction."""
    margin_mw: FloatArray = horizon.has_margins * _DRAW_FRACTION * (net_load_mw - net_load_mw[0])
    return margin_mw
