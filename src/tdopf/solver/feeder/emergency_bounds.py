"""The constraints that a feeder's emergency limits become; docs/reference/degraded-results.md has the rules.

Each is its emergency limit, unless the feeder exceeds a limit of that kind by itself. Such an excess is bounded at a
short bus; elsewhere currents are widened, and voltages are priced.

Every bound is a function of the case's conditions, its warm start and an ``Allowance``, so the standalone solves
are only cached, and are no part of a checkpoint.
"""

from copy import copy
from functools import cached_property
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.emergency_limits import (
    ALLOWANCE_MARGIN_PU,
    ALLOWANCE_RELATIVE_MARGIN,
    EmergencyLimits,
    LimitValues,
    compute_ordinary_voltages,
)
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.devices import fix_devices
from tdopf.solver.feeder.excess_pricing import ExcessPricing, add_emergency_prices, build_pricing, set_emergency_bounds
from tdopf.solver.feeder.kernels.layout import Problem
from tdopf.solver.feeder.limited_phasors import measure_limit_values
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.standalone import StandaloneState, continue_minimum, minimize_excesses, solve_power_flow
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import apply_bounds

_UNLIMITED = (0.0, 100.0, 1e3)  # For a feeder without a power flow at the nominal voltage.
_TOLERANCE = 1e-5  # A limit that a standalone solve holds is met this accurately.
_CLEAR_EXCESS = 0.01  # In pu of a voltage, or as a part of a current limit.
# As an undervoltage deepens, currents peak where loads become impedances. A lower bound traps a run beyond that peak.
_UNDERVOLTAGE_CURRENT_FACTOR = 1.25
_REMOVABLE_EXCESS = 0.25  # In those units. Normal limits cannot be the cause of a larger excess.
_LOWEST_USABLE_VOLTAGE_PU = 0.5  # Below it, loads have their nominal impedance, and the engine may find no solution.
_SMALLEST_PENALIZED_MVA = 50.0  # In a diagnosis, a smaller feeder's violations have the slope of this size.
_LOWEST_BUS_VOLTAGE_PU = 0.75  # A bus's own minimum may be 0.
_HIGHEST_BUS_VOLTAGE_PU = 1.25


def _has_controls(formulation: Formulation) -> bool:
    return bool(formulation.compiled.devices or len(formulation.circuit.ders.name))


class Allowance(NamedTuple):
    """What applies in a run to a feeder that exceeds emergency limits by itself."""

    # If positive, no excess may be larger than the largest of its kind in the standalone solve at this bus voltage.
    # It is the supply voltage of a short bus, or the bus voltage at which controls could have lowered an overload.
    reference_voltage: float = 0.0


class EmergencyBounds:
    """Those of one feeder in one case. ``warm_start`` is an earlier case's ``get_warm_start``."""

    def __init__(
        self,
        formulation: Formulation,
        conditions: FeederConditions,
        limits: EmergencyLimits,
        bus_limits_pu: tuple[float, float],
        warm_start: FloatArray | None = None,
        *,
        may_shed: bool = False,
    ) -> None:
        self.warm_start, self._may_shed = warm_start, may_shed
        self._formulation, self._conditions, self._limits = formulation, conditions, limits
        self.bus_limits_pu, self._voltages = bus_limits_pu, compute_ordinary_voltages(*bus_limits_pu)
        self._states: dict[float, StandaloneState | None] = {}  # By bus voltage.
        self._constrained: dict[Allowance, tuple[Formulation, FeederConditions]] = {}

    def get_warm_start(self) -> FloatArray | None:
        """Return the iterate of the standalone solve at the nominal voltage, if this case has needed one."""
        state = self._states.get(self._voltages.nominal)
        return state.iterate if state else None

    @cached_property
    def _stated(self) -> LimitValues:
        (low, high), limits, formulation = compute_voltage_bounds(self._conditions), self._limits, self._formulation
        return LimitValues(
            np.broadcast_to(np.minimum(low, limits.voltage_min_pu), formulation.own_limit_count),
            np.broadcast_to(np.maximum(high, limits.voltage_max_pu), formulation.own_limit_count),
            np.full(len(formulation.limit_mva), limits.rating_scale),
        )

    @cached_property
    def _nominal_state(self) -> StandaloneState | None:
        """A power flow that meets the emergency limits, or else the one with the smallest excesses."""
        inputs, voltage, state = (self._formulation, self._conditions), self._voltages.nominal, None
        if self.warm_start is not None:
            state = continue_minimum(*inputs, self._limits, voltage, self.warm_start, self._meets_limits)
        # The idle power flow cannot meet a limit that the minimum exceeds by a clear margin.
        if not (state and state.values.find_exceeded_kinds(self._stated, _CLEAR_EXCESS).any()):
            if (idle := solve_power_flow(*inputs, voltage)) and self._meets_limits(idle):
                return idle
            state = state or minimize_excesses(*inputs, self._limits, voltage, idle, self._meets_limits)
        self._states[voltage] = state
        return self._release_normal_limits(state) if state else idle

    def _release_normal_limits(self, state: StandaloneState) -> StandaloneState:
        """Return a state that meets more kinds of emergency limit by exceeding normal limits, or else ``state``."""
        kinds = state.values.find_exceeded_kinds(self._stated, _TOLERANCE)
        is_near = kinds & ~state.values.find_exceeded_kinds(self._stated, _REMOVABLE_EXCESS)
        if not (is_near.any() and _has_controls(self._formulation)):
            return state
        inputs, other = (self._formulation, self._conditions, self._limits, self._voltages.nominal), None
        if state.iterate is not None:
            other = continue_minimum(*inputs, state.iterate, self._meets_limits, prices_normal_limits=False)
        if not (other := other or minimize_excesses(*inputs, state, self._meets_limits, prices_normal_limits=False)):
            return state
        remaining = other.values.find_exceeded_kinds(self._stated, _TOLERANCE)
        is_better = (kinds > remaining).any() and (kinds >= remaining).all()
        return other._replace(iterate=state.iterate) if is_better else state

    @cached_property
    def _unloaded(self) -> "EmergencyBounds | None":
        """The bounds of the feeder without its load, if it must shed some to have a usable power flow."""
        if not (self._may_shed and (self._conditions.load_kw > 0).any()):
            return None
        state = self._nominal_state
        if state and self._meets_limits(state):
            return None
        has_power_flow = state and self._ordinary_values
        if state and has_power_flow and state.values.voltage_min.min(initial=1.0) >= _LOWEST_USABLE_VOLTAGE_PU:
            return None
        unloaded = EmergencyBounds(self._formulation, self._conditions.shed_load(1.0), self._limits, self.bus_limits_pu)
        return None if has_power_flow and unloaded.exceeded_kinds[0] else unloaded

    @property
    def has_power_flow(self) -> bool:
        """Whether the standalone solves have found one at the nominal voltage, or at the bus's highest."""
        voltage = min(self.bus_limits_pu[1], _HIGHEST_BUS_VOLTAGE_PU)
        return bool(self._nominal_state or self._find_reference_state(voltage))

    @property
    def is_collapsed(self) -> bool:
        """Whether it sheds load to meet every emergency limit that it meets without load."""
        return self._unloaded is not None

    def _meets_limits(self, state: StandaloneState) -> bool:
        return not state.values.find_exceeded_kinds(self._stated, _TOLERANCE).any()

    @cached_property
    def exceeded_kinds(self) -> BoolArray:
        """Whether the feeder exceeds a lower voltage, an upper voltage and a current limit by itself."""
        if self._unloaded:
            return self._unloaded.exceeded_kinds
        state = self._nominal_state
        return state.values.find_exceeded_kinds(self._stated, _TOLERANCE) if state else np.ones(3, np.bool_)

    @cached_property
    def _ordinary_values(self) -> list[LimitValues] | None:
        """The values at each of the ordinary voltages, with the controls of the nominal one; None if one diverges."""
        if not (nominal := self._nominal_state):
            return None
        lowest, highest = (
            solve_power_flow(self._formulation, self._conditions, voltage, nominal)
            for voltage in (self._voltages.lowest, self._voltages.highest)
        )
        return [lowest.values, nominal.values, highest.values] if lowest and highest else None

    def _solve_standalone(self, voltage: float) -> StandaloneState | None:
        start = self._nominal_state
        if voltage not in self._states:
            inputs = (self._formulation, self._conditions, self._limits, voltage)
            state = continue_minimum(*inputs, start.iterate) if start and start.iterate is not None else None
            self._states[voltage] = state or minimize_excesses(*inputs, start)
        return self._states[voltage]

    def _find_reference_state(self, voltage: float) -> StandaloneState | None:
        """If the standalone solve fails, the controls are those of the nominal voltage."""
        return self._solve_standalone(voltage) or solve_power_flow(
            self._formulation, self._conditions, voltage, self._nominal_state
        )

    def _admit_values(self, *values: LimitValues) -> LimitValues:
        """Return the stated limits, with those of the exceeded kinds widened to admit ``values`` by a margin."""
        low, high, loading = (np.array(each) for each in zip(*values, strict=True))
        widened = (
            np.clip(low.min(axis=0) - ALLOWANCE_MARGIN_PU, 0.0, self._stated.voltage_min),
            np.maximum(high.max(axis=0) + ALLOWANCE_MARGIN_PU, self._stated.voltage_max),
            np.maximum(loading.max(axis=0) * (1 + ALLOWANCE_RELATIVE_MARGIN), self._stated.loading),
        )
        return LimitValues(*map(np.where, self.exceeded_kinds, widened, self._stated))

    def _admit_largest_excesses(self, values: LimitValues) -> LimitValues:
        """Return bounds that admit the largest excess of each kind at every limit.

        A bound for each limit would leave no interior, because the controls trade one limit against another.
        """
        low, high, _ = self._stated
        shortfall, rise = (low - values.voltage_min).max(initial=-1.0), (values.voltage_max - high).max(initial=-1.0)
        loading = np.full_like(values.loading, values.loading.max(initial=0.0))
        return self._admit_values(LimitValues(low - shortfall, high + rise, loading))

    def compute_bounds(self, allowance: Allowance) -> LimitValues:
        if self._unloaded:
            return self._unloaded.compute_bounds(allowance)
        if not self.exceeded_kinds.any():
            return self._stated
        if not self._ordinary_values:
            return LimitValues(*map(np.full_like, self._stated, _UNLIMITED))
        # A load's model can change within the range, so a current need not be largest at one of these voltages.
        (lowest, nominal, highest), values = self._voltages, self._ordinary_values[1]
        factor = max(nominal / lowest, highest / nominal, _UNDERVOLTAGE_CURRENT_FACTOR * self.exceeded_kinds[0])
        if allowance.reference_voltage and (state := self._find_reference_state(allowance.reference_voltage)):
            scaled = values._replace(loading=values.loading * factor)
            low, high, loading = self._admit_values(*self._ordinary_values, scaled, state.values)
            # Shedding can always meet the lower voltage bounds. The others also admit the nominal voltage.
            envelope = LimitValues(state.values.voltage_min, *map(np.maximum, state.values[1:], values[1:]))
            caps = self._admit_largest_excesses(envelope)
            return LimitValues(np.maximum(low, caps[0]), np.minimum(high, caps[1]), np.minimum(loading, caps[2]))
        factor *= max(lowest / max(self.bus_limits_pu[0], _LOWEST_BUS_VOLTAGE_PU), 1.0) ** 2
        low, high, _ = map(np.full_like, self._stated, _UNLIMITED)
        return self._admit_values(*self._ordinary_values, LimitValues(low, high, values.loading * factor))

    def build_pricing(
        self, allowance: Allowance | None, formulation: Formulation, problem: Problem, price_scale: float
    ) -> ExcessPricing:
        """Return the prices and bounds of a run. ``formulation`` may have confined loads."""
        feeder_mw, _ = affected_mw = formulation.affected_loads.compute_amounts(self._conditions.load_kw)
        pricing = build_pricing(formulation, problem, self._limits, price_scale, affected_mw)
        if not (allowance and self.exceeded_kinds.any()):
            return pricing
        bounds, is_priced = self.compute_bounds(allowance), self.exceeded_kinds[:2]
        if allowance.reference_voltage or not is_priced.any():
            set_emergency_bounds(pricing, formulation, problem, bounds)
            return pricing
        set_emergency_bounds(pricing, formulation, problem, self._stated._replace(loading=bounds.loading))
        return add_emergency_prices(pricing, is_priced, feeder_mw)

    def formulate_constraints(self, allowance: Allowance) -> tuple[Formulation, FeederConditions]:
        """Return the feeder with its bounds in place of its normal limits."""
        if allowance not in self._constrained:
            conditions = apply_bounds(self._formulation, self._conditions, self.compute_bounds(allowance))
            (formulation := copy(self._formulation)).update_network(conditions)
            self._constrained[allowance] = formulation, conditions
        return self._constrained[allowance]

    def stiffen_penalty(self, problem: Problem) -> Problem:
        """Return the diagnosis's ``problem`` with a penalty that the draws of larger neighbours cannot outweigh."""
        options = problem.options.copy()
        options["largest_limit_multiplier"] *= max(_SMALLEST_PENALIZED_MVA / self._formulation.size_mva, 1.0)
        options["gross_violation"] = np.inf
        return problem._replace(options=options)

    def revise_allowance(
        self, allowance: Allowance, formulation: Formulation, subproblem: Subproblem, *, is_rounding: bool
    ) -> Allowance:
        """Return the allowance that the linearized iterate of ``subproblem`` calls for.

        A reference voltage needs the bus voltage nearly final, and the devices not yet fixed.
        """
        is_final = subproblem.scalars["barrier"] <= subproblem.options.allowance_barrier
        is_due = is_rounding or (is_final and not formulation.compiled.devices)
        if not is_due or allowance.reference_voltage or self.exceeded_kinds.tolist() != [False, False, True]:
            return allowance
        voltage = self._find_avoidable_excess(formulation, subproblem, self.exceeded_kinds)
        return allowance._replace(reference_voltage=voltage)

    def correct_devices(self, allowance: Allowance, formulation: Formulation, subproblem: Subproblem) -> None:
        """Fix the rounded devices at their standalone positions, if those give a smaller voltage excess.

        That excess has only a price, and a step of the master can leave a far higher one on the draw during rounding.
        """
        kinds = self.exceeded_kinds & [True, True, False] & (not allowance.reference_voltage)
        voltage = self._find_avoidable_excess(formulation, subproblem, kinds) if kinds.any() else 0.0
        if voltage and (state := self._solve_standalone(voltage)):
            fix_devices(subproblem, state.control[subproblem.first_ratio :].tolist())

    def _find_avoidable_excess(self, formulation: Formulation, subproblem: Subproblem, kinds: BoolArray) -> float:
        """Return the rounded bus voltage if controls could reduce the largest excess of one of ``kinds``, else 0."""
        values, bus_voltage = measure_limit_values(formulation, subproblem), float(subproblem.scalars["voltage"])
        if self._unloaded or not self._ordinary_values or not np.isfinite(bus_voltage):  # An iterate can diverge.
            return 0.0
        voltage = ALLOWANCE_MARGIN_PU * round(bus_voltage / ALLOWANCE_MARGIN_PU)

        def is_avoidable(least: LimitValues) -> bool:
            is_larger = values.find_exceeded_kinds(self._admit_largest_excesses(least), _TOLERANCE)
            return bool((is_larger & kinds).any())

        # The estimate spares most feeders a second standalone solve.
        weights = [np.interp(bus_voltage, self._voltages, row) for row in np.eye(3)]
        estimate = LimitValues(*(np.dot(weights, each) for each in zip(*self._ordinary_values, strict=True)))
        if is_avoidable(estimate) and (state := self._solve_standalone(voltage)) and is_avoidable(state.values):
            return voltage
        return 0.0
