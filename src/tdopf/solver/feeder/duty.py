"""The batteries' duty in their own feeder: the lowest output at which it stays within its limits.

A negative duty limits charging, and the highest such output limits export.
The feeder is solved exactly, at a fixed bus voltage and with relaxed devices.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import groupby
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.emergency_limits import EmergencyLimits, LimitValues
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import DER_BOUND_FIELDS, FeederConditions
from tdopf.solver.feeder.devices import list_device_ranges
from tdopf.solver.feeder.excess_pricing import build_standalone_pricing
from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.layout import CURRENT
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.standalone import StandaloneState, follow_central_path, solve_power_flow
from tdopf.solver.feeder.subproblem import Subproblem

# Relieving a priced excess is a duty if it is worth this much. See journal/decisions/local-duty.md.
DUTY_PRICE_PER_MWH = 300.0
_PRICE_SCALE = 1 / DUTY_PRICE_PER_MWH
# Hard limits are priced too, since the batteries may be unable to meet them.
_HARD_LIMITS = EmergencyLimits(0.5, 1.5, 10.0, voltage_price_per_pu_h=2e6, overload_price_per_mvah=3e4)
_WARM_BARRIER = 3e-3
_INACTIVE_FRACTION = 0.01  # Of a battery's range: the barrier keeps it this far from its lower bound.
# Of its range. The bus voltage may change, and a binding setpoint may deviate from the plan.
_MARGIN_FRACTION = 0.025


def _list_limits(conditions: FeederConditions) -> list[object]:
    """Return the limits and the held devices' settings, in a form that ``==`` compares."""
    is_held = conditions.device_setting_min == conditions.device_setting_max
    arrays = is_held, conditions.device_setting, conditions.rating_scale, compute_voltage_bounds(conditions)
    return [conditions.ampacity_scale, *(None if each is None else each.tobytes() for each in arrays)]


def _combine_worst_conditions(intervals: Sequence[FeederConditions]) -> FeederConditions:
    """Return the first of ``intervals`` with each load's largest demand and each DER's lowest bounds.

    If these conditions have no low voltage and no overload, no interval has a duty. A solve of them would not show
    that, because a deeper excess has a lower marginal price.
    """
    fields: dict[str, Any] = {
        name: select([getattr(each, name) for each in intervals], axis=0)
        for select, names in ((np.max, ("load_kw", "load_kvar")), (np.min, DER_BOUND_FIELDS))
        for name in names
    }
    return replace(intervals[0], **fields)


class DutyFinder:
    """Finds the duties of one feeder in consecutive intervals. Each solve starts from the previous one."""

    def __init__(self, is_battery: BoolArray, limits: EmergencyLimits | None, voltage: float) -> None:
        self._is_battery, self._limits, self._voltage = is_battery, limits, voltage
        self._network: object = None  # The compiled network of the following two.
        self._currents: FloatArray | float = 0.0
        self._iterate: FloatArray | None = None

    def find_lowest_outputs(self, intervals: Sequence[tuple[Formulation, FeederConditions]]) -> list[FloatArray]:
        """Return each DER's lowest kW per interval: its own bound, unless it is a battery with a higher duty."""
        outputs_kw = []
        for (formulation, _), members in groupby(intervals, lambda each: (each[0], _list_limits(each[1]))):
            group = [conditions for _, conditions in members]
            if len(group) > 1 and self._is_free_of_duties(formulation, _combine_worst_conditions(group)):
                outputs_kw += [conditions.der_p_min_kw for conditions in group]
            else:
                outputs_kw += [self._raise_bounds(each, self._find_output(formulation, each)) for each in group]
        return outputs_kw

    def find_highest_outputs(self, intervals: Sequence[tuple[Formulation, FeederConditions]]) -> list[FloatArray]:
        """Return each DER's highest kW per interval: its own bound, unless it is a battery that cannot export that.

        The other DERs take precedence, since a battery that displaces them adds nothing.
        """
        outputs_kw = []
        for formulation, conditions in intervals:
            self._update_network(formulation, conditions)
            lowest_kw, highest_kw = conditions.der_p_min_kw, conditions.der_p_max_kw
            exceeded = self._find_exceeded_kinds(formulation, conditions, highest_kw)
            if exceeded is None or exceeded[1:].any():
                self._iterate = None
                output_kw = self._minimize_cost(formulation, conditions, np.where(self._is_battery, -1.0, -2.0))
                if output_kw is not None:
                    range_kw = highest_kw - lowest_kw
                    is_lowered = self._is_battery & (highest_kw - output_kw > _INACTIVE_FRACTION * range_kw)
                    bound_kw = np.clip((output_kw - _MARGIN_FRACTION * range_kw).clip(0), lowest_kw, highest_kw)
                    highest_kw = np.where(is_lowered, bound_kw, highest_kw)
            outputs_kw.append(highest_kw)
        return outputs_kw

    def _is_free_of_duties(self, formulation: Formulation, conditions: FeederConditions) -> bool:
        self._update_network(formulation, conditions)
        return self._admits_full_charging(formulation, conditions)

    def _update_network(self, formulation: Formulation, conditions: FeederConditions) -> None:
        formulation.update_network(conditions)
        if formulation.compiled is not self._network:
            self._currents, self._iterate = 0.0, None
        self._network = formulation.compiled

    def _find_output(self, formulation: Formulation, conditions: FeederConditions) -> FloatArray | None:
        """Return each DER's kW at the batteries' lowest output, or None if the solve fails."""
        self._update_network(formulation, conditions)
        if self._iterate is None and self._admits_full_charging(formulation, conditions):
            return conditions.der_p_min_kw
        output_kw = self._minimize_output(formulation, conditions)
        if output_kw is None and self._iterate is not None:
            self._iterate = None
            output_kw = self._minimize_output(formulation, conditions)
        return output_kw

    def _raise_bounds(self, conditions: FeederConditions, output_kw: FloatArray | None) -> FloatArray:
        lowest_kw = conditions.der_p_min_kw
        if output_kw is None:
            return lowest_kw
        range_kw = conditions.der_p_max_kw - lowest_kw
        is_raised = self._is_battery & (output_kw - lowest_kw > _INACTIVE_FRACTION * range_kw)
        return np.where(
            is_raised, np.minimum(output_kw + _MARGIN_FRACTION * range_kw, conditions.der_p_max_kw), lowest_kw
        )

    def _admits_full_charging(self, formulation: Formulation, conditions: FeederConditions) -> bool:
        """Return whether no lower voltage limit and no current limit is exceeded, with the other DERs at full power."""
        p_kw = np.where(self._is_battery, conditions.der_p_min_kw, conditions.der_p_max_kw)
        exceeded = self._find_exceeded_kinds(formulation, conditions, p_kw)
        return exceeded is not None and not exceeded[::2].any()

    def _find_exceeded_kinds(
        self, formulation: Formulation, conditions: FeederConditions, p_kw: FloatArray
    ) -> BoolArray | None:
        """Return whether the power flow exceeds (lowest voltages, highest voltages, currents), or None without one."""
        p_mw = p_kw / 1e3
        ratios = [each.values[each.present] for each in list_device_ranges(formulation, conditions)]
        control = np.concatenate([np.column_stack([p_mw, 0 * p_mw]).ravel(), [0.0], ratios])
        lowest_pu, highest_pu = compute_voltage_bounds(conditions)
        bounds = LimitValues(lowest_pu, highest_pu, np.ones(1))
        flow = solve_power_flow(
            formulation, conditions, self._voltage, StandaloneState(control, self._currents, bounds, None)
        )
        if flow is None:
            return None
        self._currents = flow.currents
        return flow.values.find_exceeded_kinds(bounds, 0.0)

    def _minimize_output(self, formulation: Formulation, conditions: FeederConditions) -> FloatArray | None:
        return self._minimize_cost(formulation, conditions, self._is_battery.astype(np.float64))

    def _minimize_cost(
        self, formulation: Formulation, conditions: FeederConditions, cost_factor: FloatArray
    ) -> FloatArray | None:
        """Return each DER's kW at an offer of ``cost_factor`` times the duty's price, or None if the solve fails."""
        conditions = replace(
            conditions,
            der_cost_per_mwh=DUTY_PRICE_PER_MWH * cost_factor,
            der_cost_per_mw2h=np.zeros(len(self._is_battery)),
            der_secondary_costs=None,
            der_discharge_premium_per_mwh=None,
            device_operation_cost=0.0,
        )
        problem = formulation.build_problem(conditions, _PRICE_SCALE)
        affected_mw = formulation.affected_loads.compute_amounts(conditions.load_kw) if self._limits else None
        pricing = build_standalone_pricing(
            formulation, problem, self._limits or _HARD_LIMITS, _PRICE_SCALE, affected_mw
        )
        subproblem = Subproblem(formulation, problem, _PRICE_SCALE, pricing, is_standalone=True)
        if self._iterate is not None and subproblem.import_iterate(self._iterate):
            subproblem.select_limits()
            recenter_iterate(subproblem.arrays, _WARM_BARRIER)
        else:
            subproblem.start_cold(self._voltage, 0j, formulation.options.standalone_barrier, self._currents)
        revise_pricing(subproblem.arrays, Revision.START.value)
        linearize_iterate(subproblem.arrays)
        if not any(follow_central_path(subproblem, self._voltage)):
            return None
        self._iterate, self._currents = subproblem.export_iterate(), subproblem.iterate.point[CURRENT].copy()
        return 1e3 * subproblem.control[: subproblem.shed_index : 2]
