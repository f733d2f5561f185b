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
_INTERIOR_FRACTION = 1e-4  # An energy limit that only full power can meet is moved by this for one interval.
_DUTY_FRACTION = 0.99  # A duty may use this part of the energy that can be available for it.


@dataclass(frozen=True)
class StorageChain(Chain):
    """Its members are all discharging ones, and then all charging ones. Other groups may follow the energy's."""

    smoothing_pu: FloatArray  # [device, 1]

    def linearize_rows(self, p_pu: FloatArray) -> tuple[Self, FloatArray]:
        """The rounded corner underestimates the room. Its curvature is negative, and the Hessian omits it."""
        floor, capacity = self.groups[FLOOR_GROUP], self.groups[CAPACITY_GROUP]
        count = len(capacity.pattern)
        charging = floor.coefficient[:, count:]
        difference = floor.coefficient[:, :count] - charging
        share = np.clip((p_pu[:, :count] + p_pu[:, count:]) / self.smoothing_pu, 0.0, 1.0)
        capacity = capacity._replace(coefficient=np.tile(charging + share * difference, 2))
        chain = replace(self, groups=(floor, capacity, *self.groups[CAPACITY_GROUP + 1 :]))
        values = chain.multiply_jacobian(p_pu)
        values[:, count : 2 * count] -= (difference * share**2 * self.smoothing_pu / 2) @ capacity.pattern[:, :count].T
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


def resolve_energy_limits(
    batteries: Batteries, duration_hours: FloatArray, required_mwh: FloatArray | None
) -> Batteries:
    """Return ``batteries`` with duties and energy limits that some schedule meets. One that cannot bind is infinite.

    A battery below its first floor need not charge. It does for a later floor that is higher, and for ``required_mwh``.
    """
    floor_mwh, capacity_mwh = batteries.floor_mwh.copy(), batteries.capacity_mwh.copy()
    floor_mwh = np.where(floor_mwh > floor_mwh[0], floor_mwh, np.minimum(floor_mwh, batteries.stored_mwh))
    floor_mwh = floor_mwh if required_mwh is None else np.maximum(floor_mwh, required_mwh)
    p_min_mw, p_max_mw, rated_mw = batteries.p_min_mw.copy(), batteries.p_max_mw.copy(), compute_rated_power(batteries)
    least = most = batteries.stored_mwh
    for hours, floor, capacity, p_min, p_max in zip(
        duration_hours, floor_mwh, capacity_mwh, p_min_mw, p_max_mw, strict=True
    ):
        available_mw = ((most - floor) / hours - batteries.idle_mw).clip(0) * batteries.discharge_efficiency
        room_mw = ((capacity - least) / hours + batteries.idle_mw).clip(0) / batteries.charge_efficiency
        p_min[:], p_max[:] = (
            np.minimum(p_min, _DUTY_FRACTION * available_mw),
            np.maximum(p_max, -_DUTY_FRACTION * room_mw),
        )
        most = most - hours * compute_withdrawal(batteries, p_min)
        least = least - hours * compute_withdrawal(batteries, p_max)
        margin = hours * _INTERIOR_FRACTION * rated_mw
        floor[:], capacity[:] = np.minimum(floor, most - margin), np.maximum(capacity, least + margin)
        capacity[:] = np.maximum(capacity, floor + margin)
        floor[least >= floor], capacity[most <= capacity] = -np.inf, np.inf
        least, most = np.maximum(least, floor), np.minimum(most, capacity)
    return replace(batteries, floor_mwh=floor_mwh, capacity_mwh=capacity_mwh, p_min_mw=p_min_mw, p_max_mw=p_max_mw)


def build_storage_chain(
    batteries: Batteries, members: IntegerArray, gain: FloatArray, duration_hours: FloatArray, base_mva: float
) -> StorageChain:
    """A row is the energy withdrawn up to an interval's end, over the mean duration.

    ``batteries`` is the result of ``resolve_energy_limits``. A member's output is ``gain`` times the battery's.
    """
    count, unit_mwh = len(duration_hours), base_mva * duration_hours.mean()
    pattern = np.tile(np.tri(count) * duration_hours / duration_hours.mean(), 2)
    factors = np.column_stack([1 / batteries.discharge_efficiency, batteries.charge_efficiency]) / gain[:, None]
    coefficient = factors.repeat(count, axis=1)
    idle_mwh = batteries.stored_mwh[:, None] - batteries.idle_mw[:, None] * duration_hours.cumsum()
    unlimited = np.full(idle_mwh.shape, np.inf)
    floor = RowGroup(pattern, coefficient, -unlimited, (idle_mwh - batteries.floor_mwh.T) / unit_mwh)
    capacity = RowGroup(pattern, coefficient, (idle_mwh - batteries.capacity_mwh.T) / unit_mwh, unlimited)
    smoothing_pu = _SMOOTHING_FRACTION * gain * compute_rated_power(batteries) / base_mva
    return StorageChain(members, (floor, capacity), smoothing_pu[:, None])


def compute_stored_energy(batteries: Batteries, p_mw: FloatArray, duration_hours: FloatArray) -> FloatArray:
    """Return the MWh [interval, battery] at the start of each interval of the schedule ``p_mw``."""
    withdrawn_mwh = duration_hours[:, None] * compute_withdrawal(batteries, p_mw)
    stored_mwh = batteries.stored_mwh - (withdrawn_mwh.cumsum(axis=0) - withdrawn_mwh)
    return stored_mwh.clip(0, np.maximum(batteries.capacity_mwh.max(axis=0), batteries.stored_mwh))
