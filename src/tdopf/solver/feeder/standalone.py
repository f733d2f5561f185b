"""A feeder by itself: at a given bus voltage, with no price on its draw, and with controls that cost nothing."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import islice
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits, LimitValues
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.devices import DeviceRange, fix_devices, hold_devices, list_device_ranges
from tdopf.solver.feeder.excess_pricing import build_standalone_pricing
from tdopf.solver.feeder.kernels.excesses import KIND_COUNT, Revision
from tdopf.solver.feeder.kernels.layout import CURRENT, RATIO_GRADIENT
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.limited_phasors import measure_limit_values
from tdopf.solver.feeder.master_step import follow_master
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.rounding import round_devices
from tdopf.solver.feeder.state import get_iterate_length
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import Action, AdvanceParameters, DevicePolicy, Request

_PRICE_SCALE = 0.01
_TOLERANCE_PU = 1e-4  # Of the residuals and the bus voltage; far within the margins of emergency_bounds.py.
_POWER_FLOW_STEP_LIMIT, _ROUND_LIMIT, _CONTINUATION_ROUND_LIMIT = 28, 40, 8
_NEGLIGIBLE_EXCESS_FRACTION = 0.03
_NEGLIGIBLE_PRICE_FACTOR = 1e-4
_FIXED_VOLTAGE_COMPLIANCE = 1e-15


class StandaloneState(NamedTuple):
    control: FloatArray
    currents: FloatArray | float  # ``Iterate.point[CURRENT]``, from which another solve can start.
    values: LimitValues
    iterate: FloatArray | None  # For ``continue_minimum``. A mere power flow has none.


def solve_power_flow(
    formulation: Formulation, conditions: FeederConditions, voltage: float, start: StandaloneState | None = None
) -> StandaloneState | None:
    """Return the power flow at the controls of ``start``, or with idle DERs and held devices; None if it diverges."""
    problem = formulation.build_problem(conditions, 0.0)
    subproblem, controls = Subproblem(formulation, problem, 0.0, is_standalone=True), problem.controls
    if start:
        control = start.control
    else:
        hold_devices(subproblem, list_device_ranges(formulation, conditions))
        control = np.clip(0.0, controls["lower"], controls["upper"])
    controls["lower"] = controls["upper"] = control
    subproblem.reset_iterate(voltage, 0j, start.currents if start else 0.0)
    for _ in range(_POWER_FLOW_STEP_LIMIT):
        subproblem.step_power_flow(voltage)
        if subproblem.scalars["primal_residual"] < _TOLERANCE_PU:
            return _measure_state(formulation, subproblem)
    return None


def _measure_state(
    formulation: Formulation, subproblem: Subproblem, iterate: FloatArray | None = None
) -> StandaloneState:
    currents = subproblem.iterate.point[CURRENT].copy()
    return StandaloneState(subproblem.control.copy(), currents, measure_limit_values(formulation, subproblem), iterate)


def minimize_excesses(
    formulation: Formulation,
    conditions: FeederConditions,
    limits: EmergencyLimits,
    voltage: float,
    start: StandaloneState | None,
    is_sufficient: Callable[[StandaloneState], bool] | None = None,
    *,
    prices_normal_limits: bool = True,
) -> StandaloneState | None:
    """Return the minimum of the cost of the excesses alone, with whole device positions; None if it is not found.

    The search starts at the currents of ``start``. It ends early with any such power flow that ``is_sufficient``.
    """
    subproblem, options = _create_subproblem(formulation, conditions, limits, prices_normal_limits), formulation.options
    subproblem.start_cold(voltage, 0j, options.standalone_barrier, start.currents if start else 0.0)
    revise_pricing(subproblem.arrays, Revision.START.value)
    linearize_iterate(subproblem.arrays)
    ranges, is_solved = list_device_ranges(formulation, conditions), False
    for round_index, is_solved in enumerate(follow_central_path(subproblem, voltage)):
        if is_sufficient and (is_solved or not round_index):
            iterate = _measure_state(formulation, subproblem)
            if not is_sufficient(iterate):
                continue
            state, ratios = subproblem.export_state(), iterate.control[subproblem.first_ratio :]
            ratios[:] = [each.values[each.find_nearest_position(x)] for each, x in zip(ranges, ratios, strict=True)]
            if (flow := solve_power_flow(formulation, conditions, voltage, iterate)) and is_sufficient(flow):
                return flow._replace(iterate=state[: get_iterate_length(state)].copy())
            subproblem.import_state(state)  # The power flow has used the same scratch memory.
    if is_solved and ranges:
        round_devices(subproblem, ranges, 0.0, DevicePolicy.OPTIMIZE, None)
        recenter_iterate(subproblem.arrays, options.rounding_barrier)
        revise_pricing(subproblem.arrays, Revision.RAISE.value)
        linearize_iterate(subproblem.arrays)
        is_solved = any(follow_central_path(subproblem, voltage))
    return _measure_state(formulation, subproblem, subproblem.export_iterate()) if is_solved else None


def continue_minimum(
    formulation: Formulation,
    conditions: FeederConditions,
    limits: EmergencyLimits,
    voltage: float,
    iterate: FloatArray,
    is_sufficient: Callable[[StandaloneState], bool] | None = None,
    *,
    prices_normal_limits: bool = True,
) -> StandaloneState | None:
    """Like ``minimize_excesses``, from the ``iterate`` of other conditions or another voltage, and at its positions.

    Return None unless the result ``is_sufficient``, or other positions promise to change no emergency excess.
    """
    subproblem = _create_subproblem(formulation, conditions, limits, prices_normal_limits)
    if not subproblem.import_iterate(iterate):
        return None
    ranges, ratios = list_device_ranges(formulation, conditions), subproblem.control[subproblem.first_ratio :].tolist()
    positions = list(map(DeviceRange.find_nearest_position, ranges, ratios))
    fix_devices(subproblem, [each.values[position] for each, position in zip(ranges, positions, strict=True)])
    subproblem.scalars["voltage"] = voltage
    subproblem.select_limits()
    recenter_iterate(subproblem.arrays, formulation.options.rounding_barrier)
    revise_pricing(subproblem.arrays, Revision.START.value)
    linearize_iterate(subproblem.arrays)
    if not any(islice(follow_central_path(subproblem, voltage), _CONTINUATION_ROUND_LIMIT)):
        return None
    state = _measure_state(formulation, subproblem, subproblem.export_iterate())
    is_final = (is_sufficient and is_sufficient(state)) or _are_positions_stationary(subproblem, ranges, positions)
    return state if is_final else None


def _are_positions_stationary(subproblem: Subproblem, ranges: list[DeviceRange], positions: list[int]) -> bool:
    """Return whether a step of every device would gain less than a small part of any emergency excess costs."""
    gradient, gain = subproblem.work.pivots[subproblem.first_ratio :, RATIO_GRADIENT].tolist(), 0.0
    for each, position, slope in zip(ranges, positions, gradient, strict=True):
        neighbours = each.values[max(position - 1, 0) : position + 2]
        gain += max(slope * (each.values[position] - value) for value in neighbours)
    emergency = subproblem.pricing.groups[KIND_COUNT:]
    exceeded = emergency[emergency["band"] > 0]
    # An excess times its marginal price; see kernels/excesses.py.
    costs = exceeded["unit_cost"] * np.clip(exceeded["band"] / exceeded["largest_discount"] ** 2, 1.0, None)
    costs *= exceeded["band"].clip(max=1.0) * subproblem.problem.limit_weight
    return gain <= _NEGLIGIBLE_EXCESS_FRACTION * min(costs, default=0.0)


def _create_subproblem(
    formulation: Formulation, conditions: FeederConditions, limits: EmergencyLimits, prices_normal_limits: bool
) -> Subproblem:
    no_cost = np.zeros_like(conditions.der_cost_per_mwh)
    conditions = replace(
        conditions,
        der_cost_per_mwh=no_cost,
        der_cost_per_mw2h=no_cost,
        der_discharge_premium_per_mwh=None,
        der_secondary_costs=None,
        device_operation_cost=0.0,
    )
    problem = formulation.build_problem(conditions, _PRICE_SCALE)
    # The duals are per MVA, and the damping limits how fast they can grow.
    pricing = build_standalone_pricing(formulation, problem, limits, _PRICE_SCALE * min(formulation.size_mva, 1.0))
    if not prices_normal_limits:
        pricing.groups["unit_cost"][:KIND_COUNT] *= _NEGLIGIBLE_PRICE_FACTOR
    return Subproblem(formulation, problem, _PRICE_SCALE, pricing, is_standalone=True)


def follow_central_path(subproblem: Subproblem, voltage: float) -> Iterator[bool]:
    """Lower the barrier to ``rounding_barrier``. After each round, yield whether that level has been solved."""
    options, scalars, request = subproblem.options, subproblem.scalars, np.zeros(len(Request))
    request[[Request.STEP_V, Request.BOUNDARY_V]] = voltage
    request[Request.NETWORK_COMPLIANCE] = _FIXED_VOLTAGE_COMPLIANCE
    parameters = np.array(AdvanceParameters(Action.STEP, 1.0, 0.0, options.overshoot, options.feeder_step_limit), float)
    barrier = float(scalars["barrier"])
    for _ in range(_ROUND_LIMIT):
        follow_master(subproblem.arrays, barrier, parameters, request)
        error = max(scalars["primal_residual"], scalars["violation"], abs(scalars["voltage"] - voltage))
        if not np.isfinite(error):
            return
        is_solved = barrier <= options.rounding_barrier and error < _TOLERANCE_PU and scalars["dual_residual"] < 1e-2
        if max(error, scalars["dual_residual"]) < options.level_tolerance * barrier:
            barrier = max(options.barrier_ratio * barrier, options.rounding_barrier)
        yield is_solved
        if is_solved:
            return
