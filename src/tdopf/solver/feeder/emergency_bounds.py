"""The constraints that a feeder's emergency limits become; docs/degraded-results.md has the rules.

Each is its emergency limit, unless the feeder exceeds a limit of that kind by itself. Currents are then widened, and
voltages are priced. Every bound is a function of the case's conditions and an ``Allowance``, so the standalone solves
are only cached, and are no part of a checkpoint.
"""

from copy import copy
from functools import cached_property
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray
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
from tdopf.solver.feeder.standalone import StandaloneState, minimize_excesses, solve_power_flow
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import apply_bounds

_UNLIMITED = (0.0, 100.0, 1e3)  # For a feeder without a power flow at the nominal voltage.
_TOLERANCE = 1e-5  # A limit that a standalone solve holds is met this accurately.
# As an undervoltage deepens, currents peak where loads become impedances. A lower bound traps a run beyond that peak.
_UNDERVOLTAGE_CURRENT_FACTOR = 1.25
_SHORTAGE_PRICE_PER_MWH = 500.0  # At a lower price, a saving on the draws seldom pays for an emergency excess.


class Allowance(NamedTuple):
    """What applies in a run to a feeder that exceeds emergency limits by itself."""

    # If positive, no excess may be larger than the largest of its kind in the standalone solve at this bus voltage.
    reference_voltage: float = 0.0


def _has_shortage_price(subproblem: Subproblem) -> bool:
    return bool(abs(subproblem.scalars["marginal_p"]) >= subproblem.price_scale * _SHORTAGE_PRICE_PER_MWH)


class EmergencyBounds:
    """Those of one feeder in one case. Any method may overwrite the scratch memory of the thread's subproblems."""

    def __init__(
        self,
        formulation: Formulation,
        conditions: FeederConditions,
        limits: EmergencyLimits,
        bus_limits_pu: tuple[float, float],
    ) -> None:
        self._formulation, self._conditions, self._limits = formulation, conditions, limits
        self.bus_limits_pu, self._voltages = bus_limits_pu, compute_ordinary_voltages(*bus_limits_pu)
        self._states: dict[float, StandaloneState | None] = {}  # By bus voltage.
        self._constrained: dict[Allowance, tuple[Formulation, FeederConditions]] = {}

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
        idle = solve_power_flow(self._formulation, self._conditions, self._voltages.nominal)
        if idle and not idle.values.find_exceeded_kinds(self._stated, _TOLERANCE).any():
            return idle
        return self._solve_standalone(self._voltages.nominal) or idle

    @cached_property
    def exceeded_kinds(self) -> BoolArray:
        """Whether the feeder exceeds a lower voltage, an upper voltage and a current limit by itself."""
        state = self._nominal_state
        return state.values.find_exceeded_kinds(self._stated, _TOLERANCE) if state else np.ones(3, np.bool_)

    @cached_property
    def _ordinary_values(self) -> list[LimitValues] | None:
        """The values at each of the ordinary voltages, with the controls of the nominal one; None if one diverges."""
        if not (nominal := self._nominal_state):
            return None
        lowest, highest = (
            solve_power_flow(self._formulation, self._conditions, voltage, nominal.control)
            for voltage in (self._voltages.lowest, self._voltages.highest)
        )
        return [lowest.values, nominal.values, highest.values] if lowest and highest else None

    def _solve_standalone(self, voltage: float) -> StandaloneState | None:
        if voltage not in self._states:
            self._states[voltage] = minimize_excesses(self._formulation, self._conditions, self._limits, voltage)
        return self._states[voltage]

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
        shortfall, rise = (low - values.voltage_min).max(initial=0.0), (values.voltage_max - high).max(initial=0.0)
        loading = np.full_like(values.loading, values.loading.max(initial=0.0))
        return self._admit_values(LimitValues(low - shortfall, high + rise, loading))

    def compute_bounds(self, allowance: Allowance) -> LimitValues:
        if not self.exceeded_kinds.any():
            return self._stated
        if not self._ordinary_values:
            return LimitValues(*map(np.full_like, self._stated, _UNLIMITED))
        # A load's model can change within the range, so a current need not be largest at one of these voltages.
        (lowest, nominal, highest), values = self._voltages, self._ordinary_values[1]
        factor = max(nominal / lowest, highest / nominal, _UNDERVOLTAGE_CURRENT_FACTOR * self.exceeded_kinds[0])
        scaled = values._replace(loading=values.loading * factor)
        if not (allowance.reference_voltage and (state := self._solve_standalone(allowance.reference_voltage))):
            return self._admit_values(*self._ordinary_values, scaled)
        low, high, loading = self._admit_values(*self._ordinary_values, scaled, state.values)
        caps = self._admit_largest_excesses(state.values)
        return LimitValues(np.maximum(low, caps[0]), np.minimum(high, caps[1]), np.minimum(loading, caps[2]))

    def build_pricing(
        self, allowance: Allowance | None, formulation: Formulation, problem: Problem, prices: tuple[float, float]
    ) -> ExcessPricing:
        """Return the prices and bounds of a run. ``formulation`` may have confined loads.

        ``prices`` are the price scale, and the $/MWh of lost load, or 0 if none may be shed.
        """
        price_scale, lost_load_price = prices
        feeder_mw, limit_mw = formulation.affected_loads.compute_amounts(self._conditions.load_kw)
        is_priced = self.exceeded_kinds[:2] if allowance else np.zeros(2, np.bool_)
        if is_priced.any() and lost_load_price:  # Otherwise a shortage would buy the excess of a small lateral.
            limit_mw = np.full_like(limit_mw, feeder_mw)
        pricing = build_pricing(formulation, problem, self._limits, price_scale, (feeder_mw, limit_mw))
        if allowance and self.exceeded_kinds[2]:
            bounds = self._stated._replace(loading=self.compute_bounds(allowance).loading)
            set_emergency_bounds(pricing, formulation, problem, bounds)
        if not is_priced.any():
            return pricing
        return add_emergency_prices(pricing, is_priced, feeder_mw, lost_load_price * price_scale / problem.limit_weight)

    def formulate_constraints(self, allowance: Allowance) -> tuple[Formulation, FeederConditions]:
        """Return the feeder with its bounds in place of its normal limits."""
        if allowance not in self._constrained:
            conditions = apply_bounds(self._formulation, self._conditions, self.compute_bounds(allowance))
            (formulation := copy(self._formulation)).update_network(conditions)
            self._constrained[allowance] = formulation, conditions
        return self._constrained[allowance]

    def revise_allowance(
        self, allowance: Allowance, formulation: Formulation, subproblem: Subproblem, *, is_rounding: bool
    ) -> Allowance:
        """Return the allowance that the linearized iterate of ``subproblem`` calls for. That iterate is preserved.

        A reference voltage needs the bus voltage nearly final, and the devices not yet fixed.
        """
        is_final = subproblem.scalars["barrier"] <= subproblem.options.allowance_barrier
        is_due = is_rounding or (is_final and not formulation.compiled.devices)
        if not is_due or allowance.reference_voltage or self.exceeded_kinds.tolist() != [False, False, True]:
            return allowance
        voltage = self._find_avoidable_excess(formulation, subproblem, self.exceeded_kinds)
        return allowance._replace(reference_voltage=voltage)

    def correct_devices(self, formulation: Formulation, subproblem: Subproblem) -> None:
        """Fix the rounded devices at their standalone positions, if those give a smaller voltage excess.

        That excess has only a price, and a step of the master can leave a far higher one on the draw during rounding.
        """
        kinds = self.exceeded_kinds & [True, True, False]
        voltage = self._find_avoidable_excess(formulation, subproblem, kinds) if kinds.any() else 0.0
        if voltage and (state := self._solve_standalone(voltage)):
            fix_devices(subproblem, state.control[subproblem.first_ratio :].tolist())

    def choose_diagnosis_voltage(self, allowance: Allowance, subproblem: Subproblem) -> float:
        """A diagnosis has no prices, so after a shortage it asks for the most favourable ordinary voltage."""
        is_low, is_high, _ = self.exceeded_kinds
        if is_low == is_high or not _has_shortage_price(subproblem):
            return allowance.reference_voltage
        return self._voltages.highest if is_low else self._voltages.lowest

    def has_excess_in_shortage(self, formulation: Formulation, subproblem: Subproblem) -> bool:
        """Return whether a voltage is beyond its emergency limit, at a bus price that may have paid for that."""
        if not (self.exceeded_kinds[:2].any() and _has_shortage_price(subproblem)):
            return False
        values = measure_limit_values(formulation, subproblem)
        return bool(values.find_exceeded_kinds(self._stated, _TOLERANCE)[:2].any())

    def _find_avoidable_excess(self, formulation: Formulation, subproblem: Subproblem, kinds: BoolArray) -> float:
        """Return the rounded bus voltage if controls could reduce the largest excess of one of ``kinds``, else 0."""
        values, state = measure_limit_values(formulation, subproblem), subproblem.export_state()
        voltage = self._compare_with_standalone(values, float(subproblem.scalars["voltage"]), kinds)
        subproblem.import_state(state)  # The standalone solves have overwritten it.
        return voltage

    def _compare_with_standalone(self, values: LimitValues, bus_voltage: float, kinds: BoolArray) -> float:
        voltage = ALLOWANCE_MARGIN_PU * round(bus_voltage / ALLOWANCE_MARGIN_PU)
        if not self._ordinary_values:
            return 0.0

        def is_avoidable(least: LimitValues) -> bool:
            is_larger = values.find_exceeded_kinds(self._admit_largest_excesses(least), _TOLERANCE)
            return bool((is_larger & kinds).any())

        # The estimate spares most feeders a second standalone solve.
        weights = [np.interp(bus_voltage, self._voltages, row) for row in np.eye(3)]
        estimate = LimitValues(*(np.dot(weights, each) for each in zip(*self._ordinary_values, strict=True)))
        if is_avoidable(estimate) and (state := self._solve_standalone(voltage)) and is_avoidable(state.values):
            return voltage
        return 0.0
