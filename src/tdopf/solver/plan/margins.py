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
_SMALLEST_MARGIN_FRACTION = 0.05  # Of a ramp's own margin, for a plan that would shed load with all of it.
_ENERGY_FRACTION, _LARGEST_ENERGY_FRACTION = 5e-4, 5e-3
# Of a change of a reduced feeder's net load. Within this range, it is like ``_STORAGE_FRACTION_RANGE``.
_DRAW_FRACTION_RANGE = (0.005, 0.04)
# A generator allows for this multiple of its share of that error, since most others may be at their bounds.
_SHARE_FACTOR, _LARGEST_DRAW_RAMP_FRACTION, _LARGEST_DRAW_ENERGY_FRACTION = 10.0, 0.2, 0.05
# Of a change of a battery's output, which also moves the voltage and so the loads. Within this range, it is the
# fraction by which the feeder's calibrated draw differs from its nominal load.
_STORAGE_FRACTION_RANGE = (0.01, 0.08)


def estimate_draw_errors(net_load_mw: FloatArray, loss_fraction: FloatArray) -> FloatArray:
    """Return the MW [(since the preceding interval, since the first), interval] by which the feeders' draws may err.

    ``net_load_mw`` is [interval, feeder], and ``loss_fraction`` is per feeder. The errors can have either sign.
    """
    changes_mw = np.array([np.diff(net_load_mw, axis=0, prepend=net_load_mw[:1]), net_load_mw - net_load_mw[0]])
    error_mw: FloatArray = abs(changes_mw) @ loss_fraction.clip(*_DRAW_FRACTION_RANGE)
    return error_mw


def compute_ramp_margin(horizon: Horizon, reach_mw: FloatArray, draw_error_mw: float) -> FloatArray:
    """Return the MW by which an advisory ramp is smaller than ``reach_mw``."""
    own_mw = np.minimum(_TOLERANCE_MW + _RAMP_FRACTION * reach_mw, _LARGEST_RAMP_FRACTION * reach_mw)
    if not horizon.has_margins:
        return horizon.has_setpoint_errors * _SMALLEST_MARGIN_FRACTION * own_mw
    share = (_SHARE_FACTOR * reach_mw / (reach_mw[np.isfinite(reach_mw)].sum() or 1.0)).clip(max=1)
    return own_mw + np.minimum(share * draw_error_mw, _LARGEST_DRAW_RAMP_FRACTION * reach_mw)


def compute_energy_margin(horizon: Horizon, rated_mw: FloatArray, draw_error_mw: FloatArray) -> FloatArray:
    """Return the MWh [interval, battery] by which an advisory floor is higher. ``draw_error_mw`` is per interval."""
    own_mw = np.minimum(_TOLERANCE_MW + _ENERGY_FRACTION * rated_mw, _LARGEST_ENERGY_FRACTION * rated_mw)
    fraction = (draw_error_mw / (rated_mw.sum() or 1.0)).clip(max=_LARGEST_DRAW_ENERGY_FRACTION)
    margin_mwh = horizon.duration_hours[:, None] * (own_mw + np.outer(fraction, rated_mw))
    return horizon.has_margins * (margin_mwh.cumsum(axis=0) - margin_mwh[0])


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
