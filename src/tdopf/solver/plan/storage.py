"""The limits of stored energy. A battery has two members in each interval: one discharges, and the other charges.

The withdrawn energy is a convex function of the net power. The floor's rows state it by the two members, so charging
and discharging at once only wastes energy. The capacity's rows state it by the net power, so that waste frees no room.
A battery therefore gains nothing by doing both, even at negative prices, and no integer decision is needed.
"""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.plan import Batteries
from tdopf.solver.plan.chains import Chain, RowGroup

FLOOR_GROUP, CAPACITY_GROUP = 0, 1
# Parts of a battery's rated power.
_SMOOTHING_FRACTION = 0.01  # Up to this discharge, the capacity's rows change from one efficiency to the other.
_INTERIOR_FRACTION = 1e-4  # By this much, a limit is beyond the schedule that shows it can be met.
_DUTY_INTERIOR_FRACTION = 2e-3  # The same for the duties of a battery that needs all its energy for them.


@dataclass(frozen=True)
class StorageChain(Chain):
    """Its members are all discharging ones, and then all charging ones. Other groups may follow the energy's."""

    smoothing_pu: FloatArray  # [device, 1]

    def linearize_rows(self, p_pu: FloatArray) -> tuple[Self, FloatArray]:
        """The rounded corner underestimates the room. Its curvature is negative, and the Hessian omits it."""
        floor, capacity = self.groups[FLOOR_GROUP], self.groups[CAPACITY_GROUP]
        count = capacity.lower.shape[1]
        charging = floor.coefficient[:, count:]
        difference = floor.coefficient[:, :count] - charging
        share = np.clip((p_pu[:, :count] + p_pu[:, count:]) / self.smoothing_pu, 0.0, 1.0)
        capacity = capacity._replace(coefficient=np.tile(charging + share * difference, 2))
        chain = replace(self, groups=(floor, capacity, *self.groups[CAPACITY_GROUP + 1 :]))
        values = chain.multiply_jacobian(p_pu)
        values[:, count : 2 * count] -= (difference * share**2 * self.smoothing_pu / 2).cumsum(axis=1)
        return chain, values

    def select_devices(self, is_selected: BoolArray) -> Self:
        return replace(super().select_devices(is_selected), smoothing_pu=self.smoothing_pu[is_selected])


def compute_rated_power(batteries: Batteries) -> FloatArray:
    """Return each battery's largest MW in any interval, or 1 if that is 0."""
    rated_mw = np.maximum(batteries.p_max_mw, -batteries.p_min_mw).max(axis=0)
    return np.where(rated_mw > 0, rated_mw, 1.0)


def compute_withdrawal(batteries: Batteries, p_mw: FloatArray) -> FloatArray:
    """Return the MW by which the stored energy falls at the output ``p_mw``."""
    return np.maximum(p_mw / batteries.discharge_efficiency, p_mw * batteries.charge_efficiency) + batteries.idle_mw


def compute_highest_energy(batteries: Batteries, duration_hours: FloatArray) -> FloatArray:
    """Return the most MWh [interval, battery] that each can have at an interval's start."""
    stored_mwh = [batteries.stored_mwh]
    for hours, p_min_mw, capacity_mwh in zip(duration_hours, batteries.p_min_mw, batteries.capacity_mwh, strict=True):
        stored_mwh.append(np.minimum(stored_mwh[-1] - hours * compute_withdrawal(batteries, p_min_mw), capacity_mwh))
    return np.array(stored_mwh[:-1])


def compute_output(batteries: Batteries, withdrawal_mw: FloatArray) -> FloatArray:
    """Undo ``compute_withdrawal``."""
    net_mw = withdrawal_mw - batteries.idle_mw
    return np.minimum(net_mw * batteries.discharge_efficiency, net_mw / batteries.charge_efficiency)


def compute_required_energy(batteries: Batteries, duration_hours: FloatArray, lowest_mw: FloatArray) -> FloatArray:
    """Return the least MWh [interval, battery] at an interval's end that keeps all later floors at ``lowest_mw``."""
    required_mwh = batteries.floor_mwh.copy()
    for index in range(len(required_mwh) - 1, 0, -1):
        needed_mwh = required_mwh[index] + duration_hours[index] * compute_withdrawal(batteries, lowest_mw[index])
        required_mwh[index - 1] = np.maximum(required_mwh[index - 1], needed_mwh)
    return required_mwh


def compute_floors(batteries: Batteries, duration_hours: FloatArray, setpoint_hours: float) -> FloatArray:
    """Return the MWh [interval, battery] to have at an interval's end, which is the next one's start.

    A battery below its first floor need not charge. It does for a later floor that is higher. That can begin as early
    as ``setpoint_hours`` after the preceding offset, and the battery would no longer charge for it then.
    """
    floor_mwh = batteries.floor_mwh
    floor_mwh = np.where(floor_mwh > floor_mwh[0], floor_mwh, np.minimum(floor_mwh, batteries.stored_mwh))
    result_mwh, is_long = floor_mwh.copy(), duration_hours[1:-1, None] > setpoint_hours * (1 + 1e-9)
    result_mwh[:-1] = np.maximum(floor_mwh[:-1], floor_mwh[1:])
    gain_mwh = -np.minimum(duration_hours, setpoint_hours)[:, None] * compute_withdrawal(batteries, batteries.p_min_mw)
    np.maximum(result_mwh[:-2], floor_mwh[2:] - gain_mwh[1:-1].clip(0), out=result_mwh[:-2], where=is_long)
    return result_mwh


def trace_safest_schedule(
    batteries: Batteries, duration_hours: FloatArray, target_mwh: FloatArray, reach_mw: FloatArray | None = None
) -> FloatArray:
    """Return the MW [interval, battery] that charge early for the floors ``target_mwh`` and for the later duties.

    As in a binding interval, the energy takes precedence over a range, and over a ramp limit in ``reach_mw``
    [(down, up), interval - 1, battery].
    """
    required_mwh = compute_required_energy(replace(batteries, floor_mwh=target_mwh), duration_hours, batteries.p_min_mw)
    target_mwh = np.maximum.accumulate(required_mwh[::-1])[::-1]
    target_mwh += _DUTY_INTERIOR_FRACTION * compute_rated_power(batteries) * duration_hours.sum()
    stored_mwh, p_mw = batteries.stored_mwh, np.empty_like(target_mwh)
    reach_mw = np.full((2, *p_mw[1:].shape), np.inf) if reach_mw is None else reach_mw
    up_mw_per_hour = (reach_mw[1] / duration_hours[:-1, None]).min(axis=0)
    for index, hours in enumerate(duration_hours):
        floor_mwh, capacity_mwh = batteries.floor_mwh[index], batteries.capacity_mwh[index]
        missing_mwh = (np.minimum(target_mwh[index], capacity_mwh) - stored_mwh).clip(0)
        braking_hours = (hours + np.sqrt(hours**2 + 2 * missing_mwh / batteries.charge_efficiency / up_mw_per_hour)) / 2
        desired_mw = compute_output(batteries, -missing_mwh / braking_hours)
        if index:
            desired_mw = desired_mw.clip(
                p_mw[index - 1] - reach_mw[0, index - 1], p_mw[index - 1] + reach_mw[1, index - 1]
            )
        lowest_mw, highest_mw = (
            compute_output(batteries, each / hours)
            for each in ((stored_mwh - capacity_mwh).clip(max=0), (stored_mwh - floor_mwh).clip(0))
        )
        p_mw[index] = desired_mw.clip(batteries.p_min_mw[index], batteries.p_max_mw[index])
        p_mw[index] = p_mw[index].clip(lowest_mw.clip(max=0), highest_mw.clip(0))
        stored_mwh = stored_mwh - hours * compute_withdrawal(batteries, p_mw[index])
    return p_mw


def resolve_energy_limits(
    batteries: Batteries, duration_hours: FloatArray, floor_mwh: FloatArray, reach_mw: FloatArray
) -> tuple[Batteries, FloatArray]:
    """Return ``batteries`` with the floors ``floor_mwh``, and ``reach_mw`` [(down, up), interval - 1, battery].

    Duties, energy limits and ramp limits are widened until the schedule of ``trace_safest_schedule`` is strictly within
    them, so no battery can make a plan infeasible. An energy limit that cannot bind is infinite.
    """
    p_mw, rated_mw = (
        trace_safest_schedule(batteries, duration_hours, floor_mwh, reach_mw),
        compute_rated_power(batteries),
    )
    p_min_mw, p_max_mw = np.minimum(batteries.p_min_mw, p_mw), np.maximum(batteries.p_max_mw, p_mw)
    reach_mw = np.maximum(reach_mw, np.diff(p_mw, axis=0) * [[[-1]], [[1]]] + _INTERIOR_FRACTION * rated_mw)

    hours = duration_hours[:, None]
    stored_mwh = batteries.stored_mwh - (hours * compute_withdrawal(batteries, p_mw)).cumsum(axis=0)
    margin_mwh, duty_margin_mw = hours * _INTERIOR_FRACTION * rated_mw, _DUTY_INTERIOR_FRACTION * rated_mw
    is_duty = (batteries.p_min_mw > 0) & (batteries.feeder_index >= 0)
    p_min_mw -= duty_margin_mw * is_duty * (is_duty & (stored_mwh < floor_mwh + hours * duty_margin_mw)).any(axis=0)
    # By at most this much, the rounded corner of ``StorageChain`` underestimates the room.
    corner_mw = p_mw.clip(0, _SMOOTHING_FRACTION * rated_mw / 2)
    corner_mwh = (hours * corner_mw).cumsum(axis=0) * (1 / batteries.discharge_efficiency - batteries.charge_efficiency)
    floor_mwh = np.minimum(floor_mwh, stored_mwh - margin_mwh)
    capacity_mwh = np.maximum(batteries.capacity_mwh, stored_mwh + corner_mwh + margin_mwh)
    least = most = batteries.stored_mwh
    for duration, floor, capacity, p_min, p_max in zip(hours, floor_mwh, capacity_mwh, p_min_mw, p_max_mw, strict=True):
        most = most - duration * compute_withdrawal(batteries, p_min)
        least = least - duration * compute_withdrawal(batteries, p_max)
        floor[least >= floor], capacity[most <= capacity] = -np.inf, np.inf
        least, most = np.maximum(least, floor), np.minimum(most, capacity)
    batteries = replace(batteries, floor_mwh=floor_mwh, capacity_mwh=capacity_mwh, p_min_mw=p_min_mw, p_max_mw=p_max_mw)
    return batteries, reach_mw


def build_storage_chain(
    batteries: Batteries, members: IntegerArray, gain: FloatArray, duration_hours: FloatArray, base_mva: float
) -> StorageChain:
    """A row is the energy withdrawn up to an interval's end, over the mean duration.

    ``batteries`` is the result of ``resolve_energy_limits``. A member's output is ``gain`` times the battery's.
    """
    count, unit_mwh = len(duration_hours), base_mva * duration_hours.mean()
    factors = np.column_stack([1 / batteries.discharge_efficiency, batteries.charge_efficiency]) / gain[:, None]
    coefficient = factors.repeat(count, axis=1) * np.tile(duration_hours / duration_hours.mean(), 2)
    idle_mwh = batteries.stored_mwh[:, None] - batteries.idle_mw[:, None] * duration_hours.cumsum()
    unlimited = np.full(idle_mwh.shape, np.inf)
    floor = RowGroup(True, coefficient, -unlimited, (idle_mwh - batteries.floor_mwh.T) / unit_mwh)
    capacity = RowGroup(True, coefficient, (idle_mwh - batteries.capacity_mwh.T) / unit_mwh, unlimited)
    smoothing_pu = _SMOOTHING_FRACTION * gain * compute_rated_power(batteries) / base_mva
    return StorageChain(members, (floor, capacity), smoothing_pu[:, None])


def compute_stored_energy(batteries: Batteries, p_mw: FloatArray, duration_hours: FloatArray) -> FloatArray:
    """Return the MWh [interval, battery] at the start of each interval of the schedule ``p_mw``."""
    withdrawn_mwh = duration_hours[:, None] * compute_withdrawal(batteries, p_mw)
    stored_mwh = batteries.stored_mwh - (withdrawn_mwh.cumsum(axis=0) - withdrawn_mwh)
    return stored_mwh.clip(0, np.maximum(batteries.capacity_mwh.max(axis=0), batteries.stored_mwh))
