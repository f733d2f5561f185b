"""The energy behind a battery's reserve in the advisory intervals.

An award needs its own energy and that of one step at the highest output, which meets ``limit_battery_reserve`` at any
setpoint. A first run ignores that rule. If its awards lack energy, there are two restrictions that meet it: floors for
those awards, or the awards that its energy permits. If the second leaves a shortfall, a third has floors for that.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.plan import Horizon
from tdopf.model.reserves import compute_shortfalls, compute_zone_maxima
from tdopf.solver.plan.storage import compute_highest_energy

_TOLERANCE_MW = 0.01


class _Rule(NamedTuple):
    """Arrays are [interval, transmission battery]."""

    battery: IntegerArray  # Per battery: its row of the horizon's ``Batteries``.
    idle_mwh: FloatArray  # The stored energy at which it can hold no reserve yet.
    mwh_per_mw: FloatArray  # Per battery.

    def compute_largest_awards(self, stored_mwh: FloatArray) -> FloatArray:
        """``stored_mwh`` is [interval, battery of the horizon], at the start. The binding limit is the case's."""
        award_mw: FloatArray = (stored_mwh[:, self.battery] - self.idle_mwh).clip(0) / self.mwh_per_mw
        award_mw[0] = np.inf
        return award_mw


def list_restrictions(horizon: Horizon, reserve_mw: FloatArray, stored_mwh: FloatArray) -> list[Horizon]:
    """Return no horizons if the awards ``reserve_mw`` [interval, generator] have their energy ``stored_mwh``."""
    if not (rule := _build_rule(horizon)):
        return []
    batteries, permitted_mw = horizon.batteries, rule.compute_largest_awards(stored_mwh)
    award_mw = reserve_mw[:, batteries.generator_index[rule.battery]]
    if (award_mw < permitted_mw + _TOLERANCE_MW).all():
        return []
    highest_mwh = compute_highest_energy(batteries, horizon.duration_hours)
    award_mw = np.minimum(award_mw + _TOLERANCE_MW, rule.compute_largest_awards(highest_mwh))
    return [_reserve_energy(horizon, rule, each * (each > 2 * _TOLERANCE_MW)) for each in (award_mw, permitted_mw)]


def cover_shortfalls(horizon: Horizon, reserve_mw: FloatArray, first_mw: FloatArray) -> list[Horizon]:
    """Return the horizon in which the batteries add to ``reserve_mw`` what its zones lack, if they lack any.

    ``first_mw`` has the awards of the first run, which limit theirs. Both are [interval, generator].
    """
    if not (rule := _build_rule(horizon)):
        return []
    tables = [each.reserves for each in horizon.networks if each.reserves]
    pairs = zip(tables, reserve_mw[:, : len(horizon.ramp_mw_per_hour)], strict=True)
    missing_mw = np.array(
        [compute_zone_maxima(each, compute_shortfalls(each, mw, _TOLERANCE_MW)) for each, mw in pairs]
    )
    rows = horizon.batteries.generator_index[rule.battery]
    award_mw = np.minimum(reserve_mw[:, rows] + missing_mw[:, rows], first_mw[:, rows])
    if not (missing_mw[1:, rows].any() and (award_mw < first_mw[:, rows] - _TOLERANCE_MW)[1:].any()):
        return []
    highest_mwh = compute_highest_energy(horizon.batteries, horizon.duration_hours)
    award_mw = np.minimum(award_mw + _TOLERANCE_MW, rule.compute_largest_awards(highest_mwh))
    return [_reserve_energy(horizon, rule, award_mw * (award_mw > 2 * _TOLERANCE_MW))]


def _build_rule(horizon: Horizon) -> _Rule | None:
    batteries, network = horizon.batteries, horizon.networks[0]
    if network.reserves is None or network.batteries is None:
        return None
    index = np.flatnonzero(batteries.generator_index >= 0)
    own = np.searchsorted(network.batteries.generator_index, batteries.generator_index[index])
    efficiency, step_hours = batteries.discharge_efficiency[index], network.batteries.interval_hours
    idle_mwh = batteries.floor_mwh[:, index] + step_hours * batteries.p_max_mw[:, index].clip(0) / efficiency
    return _Rule(index, idle_mwh, network.batteries.reserve_hours[own] / efficiency)


def _reserve_energy(horizon: Horizon, rule: _Rule, award_mw: FloatArray) -> Horizon:
    """Return ``horizon`` with advisory awards of at most ``award_mw``, and with their energy required before."""
    batteries, networks = horizon.batteries, list(horizon.networks)
    required_mwh, rows = np.zeros_like(batteries.floor_mwh), batteries.generator_index[rule.battery]
    needed_mwh = np.where(award_mw > 0, rule.idle_mwh + rule.mwh_per_mw * award_mw, 0.0)[1:]
    required_mwh[:-1, rule.battery] = needed_mwh
    for interval, network in enumerate(networks[1:], 1):
        assert network.reserves is not None
        max_mw = network.reserves.max_mw.copy()
        max_mw[rows] = np.minimum(max_mw[rows], award_mw[interval])
        networks[interval] = replace(network, reserves=replace(network.reserves, max_mw=max_mw))
    return replace(horizon, networks=tuple(networks), required_mwh=required_mwh)
