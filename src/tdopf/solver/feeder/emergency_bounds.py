"""The constraints that a feeder's emergency limits become; docs/degraded-results.md has the rules.

Each is its emergency limit, unless the feeder exceeds a limit of that kind by itself. Every bound is a function of the
case's conditions and an ``Allowance``, so the standalone solves are only cached, and are no part of a checkpoint.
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
from tdopf.solver.feeder.excess_pricing import ExcessPricing, set_emergency_bounds
from tdopf.solver.feeder.kernels.layout import BY_VOLTAGE, Problem
from tdopf.solver.feeder.limited_phasors import measure_limit_values
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.standalone import StandaloneState, minimize_excesses, solve_power_flow
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.feeder.violations import apply_bounds

_UNLIMITED = (0.0, 100.0, 1e3)  # For a feeder without a power flow at the nominal voltage.
_TOLERANCE = 1e-5  # A limit that a standalone solve holds is met this accurately.
_SMALLEST_PULL_RATIO = 4.0  # Of the gradient of an excess's cost over that of the draw's, by the bus voltage.
_LARGEST_PRICE_FACTOR = 4.0**10
_SHORTAGE_PRICE_PER_MWH = 2000.0


class Allowance(NamedTuple):
    """What a run has decided about a feeder that exceeds emergency limits by itself."""

    # If positive, no excess may be larger than the largest of its kind in the standalone solve at this bus voltage.
    reference_voltage: float = 0.0
    price_factor: float = 1.0  # Of the excesses of the voltage limits of those kinds.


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
        scaled = values._replace(loading=values.loading * max(nominal / lowest, highest / nominal))
        if not (allowance.reference_voltage and (state := self._solve_standalone(allowance.reference_voltage))):
            return self._admit_values(*self._ordinary_values, scaled)
        low, high, loading = self._admit_values(*self._ordinary_values, scaled, state.values)
        caps = self._admit_largest_excesses(state.values)
        return LimitValues(np.maximum(low, caps[0]), np.minimum(high, caps[1]), np.minimum(loading, caps[2]))

    def choose_shortage_allowance(self) -> Allowance | None:
        """In a shortage the network gains from a lower bus voltage, so a voltage excess stays at the nominal one's."""
        return Allowance(self._voltages.nominal) if self.exceeded_kinds[:2].any() else None

    def apply_allowance(
        self, allowance: Allowance, pricing: ExcessPricing, formulation: Formulation, problem: Problem
    ) -> None:
        """Change ``pricing``, whose ``formulation`` may have confined loads, before a subproblem is built on it."""
        if self.exceeded_kinds.any():
            set_emergency_bounds(pricing, formulation, problem, self.compute_bounds(allowance))
            pricing.groups["unit_cost"][:2][self.exceeded_kinds[:2]] *= allowance.price_factor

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
        options, barrier = subproblem.options, subproblem.scalars["barrier"]
        if not self.exceeded_kinds.any() or barrier > options.rounding_barrier:
            return allowance
        kind = None if is_rounding else self._find_underpriced_kind(subproblem)
        if kind is not None and self._find_excesses(formulation, subproblem)[kind]:
            factor = min(_SMALLEST_PULL_RATIO * allowance.price_factor, _LARGEST_PRICE_FACTOR)
            allowance = allowance._replace(price_factor=factor)
        if is_rounding or (barrier <= options.allowance_barrier and not formulation.compiled.devices):
            values, state = measure_limit_values(formulation, subproblem), subproblem.export_state()
            voltage = self._choose_reference_voltage(allowance, values, float(subproblem.scalars["voltage"]))
            allowance = allowance._replace(reference_voltage=voltage)
            subproblem.import_state(state)
        return allowance

    def choose_diagnosis_voltage(self, allowance: Allowance, subproblem: Subproblem) -> float:
        """A diagnosis has no price to raise, so after a shortage it asks for the most favourable ordinary voltage."""
        is_low, is_high, _ = self.exceeded_kinds
        price = abs(subproblem.scalars["marginal_p"]) / subproblem.price_scale
        if is_low == is_high or (allowance.price_factor == 1 and price < _SHORTAGE_PRICE_PER_MWH):
            return allowance.reference_voltage
        return self._voltages.highest if is_low else self._voltages.lowest

    def _find_excesses(self, formulation: Formulation, subproblem: Subproblem) -> BoolArray:
        return measure_limit_values(formulation, subproblem).find_exceeded_kinds(self._stated, _TOLERANCE)

    def _find_underpriced_kind(self, subproblem: Subproblem) -> int | None:
        """Return the exceeded kind of voltage limit whose price is small beside what its excess saves on the draw."""
        if not self.exceeded_kinds[:2].any():
            return None
        scalars, (_, p, q) = subproblem.scalars, subproblem.work.response[:3, BY_VOLTAGE]
        draw_gradient = float(scalars["marginal_p"] * p + scalars["marginal_q"] * q)
        group = subproblem.pricing.groups[kind := int(draw_gradient < 0)]
        pull = subproblem.problem.limit_weight * subproblem.iterate.dual[group["start"] : group["end"]].sum()
        return kind if self.exceeded_kinds[kind] and pull < _SMALLEST_PULL_RATIO * abs(draw_gradient) else None

    def _choose_reference_voltage(self, allowance: Allowance, values: LimitValues, bus_voltage: float) -> float:
        """Return ``bus_voltage``, rounded, if the controls could give smaller excesses than ``values`` there."""
        voltage = ALLOWANCE_MARGIN_PU * round(bus_voltage / ALLOWANCE_MARGIN_PU)
        if allowance.reference_voltage or not self._ordinary_values:
            return allowance.reference_voltage

        def is_avoidable(least: LimitValues) -> bool:
            is_larger = values.find_exceeded_kinds(self._admit_largest_excesses(least), _TOLERANCE)
            return bool((is_larger & self.exceeded_kinds).any())

        # The estimate spares most feeders a second standalone solve.
        weights = [np.interp(bus_voltage, self._voltages, row) for row in np.eye(3)]
        estimate = LimitValues(*(np.dot(weights, each) for each in zip(*self._ordinary_values, strict=True)))
        if is_avoidable(estimate) and (state := self._solve_standalone(voltage)) and is_avoidable(state.values):
            return voltage
        return allowance.reference_voltage
