"""A reduced feeder is a load at its bus, and a generator for each group of DERs and each direction of a battery.

The calibration gives its losses, the gain from a DER's output to its draw, its curtailment and its voltage window.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.plan import FeederCalibration, Horizon
from tdopf.model.transmission import Buses
from tdopf.solver.plan.margins import estimate_draw_errors

_GAIN_RANGE = (0.85, 1.15)  # A ratio of a DER's price to its bus's that is outside it is due to a limit, not to losses.
_SMALLEST_PRICE_PER_MWH = 5.0  # At a smaller bus price, the secondary costs distort that ratio.
_CURTAILMENT_MARGIN_PER_MWH = 1.0  # DERs that are curtailed at a bus price this far above their offer meet a limit.
_LARGEST_LOAD_RATIO = 3.0  # Losses follow the load up to this multiple of the calibration's.
# By this much the whole range of a feeder's Q moves an edge of its window, and so do its taps, which may be at an end.
_REACTIVE_REACH_PU, _TAP_REACH_PU = 0.01, 0.005
_WINDOW_HOURS = 1.0  # Windows of the last solution say nothing about intervals that start later.


class ReducedFeeders:
    """Arrays are [interval, feeder] or [interval, group] unless their comment says otherwise."""

    def __init__(self, horizon: Horizon) -> None:
        totals, groups, batteries = horizon.feeders, horizon.der_groups, horizon.batteries
        self._horizon, self._calibration = horizon, horizon.calibration or _create_unknown_calibration(horizon)
        calibration, count = self._calibration, len(totals.bus_index)
        self.in_service = totals.in_service & [each.buses.in_service[totals.bus_index] for each in horizon.networks]
        bus_price = np.append(calibration.bus_price_per_mwh, np.nan)  # The last is that of a transmission generator.
        # Per group, and per battery: the fall of the feeder's draw per MW of its output.
        self.group_gain = _compute_gains(calibration.group_price_per_mwh, bus_price[groups.feeder_index])
        self.battery_gain = _compute_gains(calibration.battery_price_per_mwh, bus_price[batteries.feeder_index])

        is_der = batteries.feeder_index >= 0
        output_mw = _sum_by_feeder(groups.feeder_index, self.group_gain * calibration.group_p_mw, count)
        battery_mw = (self.battery_gain * calibration.battery_p_mw)[is_der]
        output_mw += _sum_by_feeder(batteries.feeder_index[is_der], battery_mw, count)
        loss_mva = calibration.boundary_mva + output_mw + 1j * calibration.der_q_mvar - calibration.load_mva
        loss_mva, load_mw = np.where(np.isfinite(loss_mva), loss_mva, 0), calibration.load_mva.real
        # Per feeder.
        self.loss_fraction = np.divide(abs(loss_mva.real), load_mw, out=np.zeros(count), where=load_mw > 0)
        ratio = np.divide(totals.load_mva.real, load_mw, out=np.ones(self.in_service.shape), where=load_mw > 0)
        # Losses are quadratic. A negative part is due to loads that follow the voltage, or to capacitors.
        ratio, loss_mw, loss_mvar = ratio.clip(0, _LARGEST_LOAD_RATIO), loss_mva.real, loss_mva.imag
        loss_mva = loss_mw * np.where(loss_mw > 0, ratio**2, ratio) + 1j * loss_mvar * np.where(
            loss_mvar > 0, ratio**2, 1
        )
        available_mw = np.array([_sum_by_feeder(groups.feeder_index, each, count) for each in groups.p_max_mw])
        net_load_mw = np.where(self.in_service, totals.load_mva.real - available_mw, 0.0)
        self.step_error_mw, self.draw_error_mw = estimate_draw_errors(net_load_mw, self.loss_fraction)  # Per interval.
        self.load_mva: ComplexArray = self.in_service * (totals.load_mva + loss_mva)  # The draw with idle DERs.
        self.q_range_mvar = self.in_service * np.array([totals.q_min_mvar, totals.q_max_mvar])
        self.q_reference_mvar = np.nan_to_num(calibration.der_q_mvar).clip(*self.q_range_mvar)

        # At a DER that only its offer curtails, the price is near that of the bus.
        price = np.fmax(groups.cost_per_mwh[0], calibration.group_price_per_mwh / _GAIN_RANGE[0])
        is_limited = bus_price[groups.feeder_index] > price + _CURTAILMENT_MARGIN_PER_MWH
        is_limited &= (calibration.group_p_mw < calibration.group_p_max_mw) & (groups.cost_per_mw2h[0] == 0)
        used = np.divide(
            calibration.group_p_mw, calibration.group_p_max_mw, out=np.ones(len(is_limited)), where=is_limited
        )
        p_max_mw = np.maximum(groups.p_max_mw * used.clip(0, 1), groups.p_min_mw)
        self.group_range_mw = self.in_service[:, groups.feeder_index] * np.array([groups.p_min_mw, p_max_mw])

    def attach_feeders(self, interval: int) -> Buses:
        """Return the buses of ``interval`` with the feeders' loads."""
        buses, bus_index = self._horizon.networks[interval].buses, self._horizon.feeders.bus_index
        return replace(
            buses,
            load_mw=buses.load_mw + np.bincount(bus_index, self.load_mva[interval].real, len(buses.number)),
            load_mvar=buses.load_mvar + np.bincount(bus_index, self.load_mva[interval].imag, len(buses.number)),
        )

    def compute_windows(self, interval: int) -> FloatArray:
        """Return the voltages [bus, (lowest, highest)] that the feeders admit; NaN beyond the bus's own limit."""
        horizon, calibration, totals = self._horizon, self._calibration, self._horizon.feeders
        buses, start_hours = horizon.networks[interval].buses, horizon.duration_hours[:interval].sum()
        window_pu = np.full((2, len(buses.number)), np.nan)
        if start_hours >= _WINDOW_HOURS:
            return window_pu.T
        q_range, q_mvar = self.q_range_mvar[:, interval], self.q_reference_mvar[interval]
        unused = abs(q_range - q_mvar)[::-1] / np.maximum(q_range[1] - q_range[0], np.finfo(float).tiny)
        reach_pu = _REACTIVE_REACH_PU * unused + _TAP_REACH_PU * totals.has_regulator
        edge_pu = np.where(self.in_service[interval], calibration.window_pu + [[-1], [1]] * reach_pu, np.nan)
        np.fmax.at(window_pu[0], totals.bus_index, edge_pu[0])
        np.fmin.at(window_pu[1], totals.bus_index, edge_pu[1])
        is_nearer = [window_pu[0] > buses.voltage_min_pu, window_pu[1] < buses.voltage_max_pu]
        return np.where(is_nearer, window_pu, np.nan).T


def _sum_by_feeder(feeder_index: IntegerArray, values: FloatArray, count: int) -> FloatArray:
    return np.bincount(feeder_index, values, count).astype(float)


def _compute_gains(own_price: FloatArray, bus_price: FloatArray) -> FloatArray:
    is_significant = abs(bus_price) > _SMALLEST_PRICE_PER_MWH
    ratio = np.divide(own_price, bus_price, out=np.ones(len(own_price)), where=is_significant)
    return np.where((ratio > _GAIN_RANGE[0]) & (ratio < _GAIN_RANGE[1]), ratio, 1.0)


def _create_unknown_calibration(horizon: Horizon) -> FeederCalibration:
    feeder, group, battery = (
        np.full(len(rows), np.nan)
        for rows in (horizon.feeders.bus_index, horizon.der_groups.feeder_index, horizon.batteries.feeder_index)
    )
    power, window = feeder.astype(complex), np.array([feeder, feeder])
    return FeederCalibration(power, power, feeder, feeder, feeder, window, group, group, group, battery, battery)
