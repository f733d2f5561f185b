"""A feeder by itself: at a given bus voltage, with no price on its draw, and with controls that cost nothing."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits, LimitValues
from tdopf.model.grid import FeederConditions
from tdopf.solver.feeder.devices import hold_devices, list_device_ranges
from tdopf.solver.feeder.excess_pricing import build_standalone_pricing
from tdopf.solver.feeder.kernels.excesses import Revision
from tdopf.solver.feeder.kernels.linearization import linearize_iterate
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.kernels.selection import revise_pricing
from tdopf.solver.feeder.limited_phasors import measure_limit_values
from tdopf.solver.feeder.master_step import follow_master
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.rounding import round_devices
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import Action, AdvanceParameters, DevicePolicy, Request

_PRICE_SCALE = 0.01
_TOLERANCE_PU = 1e-4  # Of the residuals and the bus voltage; far within the margins of emergency_bounds.py.
_POWER_FLOW_STEP_LIMIT, _ROUND_LIMIT = 20, 40
_FIXED_VOLTAGE_COMPLIANCE = 1e-15


class StandaloneState(NamedTuple):
    control: FloatArray
    values: LimitValues


def solve_power_flow(
    formulation: Formulation, conditions: FeederConditions, voltage: float, control: FloatArray | None = None
) -> StandaloneState | None:
    """Return the power flow at ``control``, or with idle DERs and the present device settings; None if it diverges."""
    problem = formulation.build_problem(conditions, 0.0)
    subproblem, controls = Subproblem(formulation, problem, 0.0, is_standalone=True), problem.controls
    if control is None:
        hold_devices(subproblem, list_device_ranges(formulation, conditions))
        control = np.clip(0.0, controls["lower"], controls["upper"])
    controls["lower"] = controls["upper"] = control
    subproblem.start_cold(voltage, 0j, formulation.options.cold_barrier)
    for _ in range(_POWER_FLOW_STEP_LIMIT):
        if subproblem.scalars["primal_residual"] < _TOLERANCE_PU:
            return StandaloneState(control, measure_limit_values(formulation, subproblem))
        subproblem.step_power_flow(voltage)
    return None


def minimize_excesses(
    formulation: Formulation, conditions: FeederConditions, limits: EmergencyLimits, voltage: float
) -> StandaloneState | None:
    """Return the minimum of the cost of the excesses alone, with whole device positions; None if it is not found."""
    no_cost, options = np.zeros_like(conditions.der_cost_per_mwh), formulation.options
    conditions = replace(
        conditions,
        der_cost_per_mwh=no_cost,
        der_cost_per_mw2h=no_cost,
        der_secondary_costs=None,
        device_operation_cost=0.0,
    )
    problem = formulation.build_problem(conditions, _PRICE_SCALE)
    # The duals are per MVA, and the damping limits how fast they can grow.
    pricing = build_standalone_pricing(formulation, problem, limits, _PRICE_SCALE * min(formulation.size_mva, 1.0))
    subproblem = Subproblem(formulation, problem, _PRICE_SCALE, pricing, is_standalone=True)
    subproblem.start_cold(voltage, 0j, options.standalone_barrier)
    revise_pricing(subproblem.arrays, Revision.START.value)
    linearize_iterate(subproblem.arrays)
    if not _follow_central_path(subproblem, voltage):
        return None
    if ranges := list_device_ranges(formulation, conditions):
        round_devices(subproblem, ranges, 0.0, DevicePolicy.OPTIMIZE, None)
        recenter_iterate(subproblem.arrays, options.rounding_barrier)
        revise_pricing(subproblem.arrays, Revision.RAISE.value)
        linearize_iterate(subproblem.arrays)
        if not _follow_central_path(subproblem, voltage):
            return None
    return StandaloneState(subproblem.control.copy(), measure_limit_values(formulation, subproblem))


def _follow_central_path(subproblem: Subproblem, voltage: float) -> bool:
    """Lower the barrier to ``rounding_barrier``, and return whether that level has been solved."""
    options, scalars, request = subproblem.options, subproblem.scalars, np.zeros(len(Request))
    request[[Request.STEP_V, Request.BOUNDARY_V]] = voltage
    request[Request.NETWORK_COMPLIANCE] = _FIXED_VOLTAGE_COMPLIANCE
    parameters = np.array(AdvanceParameters(Action.STEP, 1.0, 0.0, options.overshoot, options.feeder_step_limit), float)
    barrier = float(scalars["barrier"])
    for _ in range(_ROUND_LIMIT):
        follow_master(subproblem.arrays, barrier, parameters, request)
        error = max(scalars["primal_residual"], scalars["violation"], abs(scalars["voltage"] - voltage))
        if not np.isfinite(error):
            return False
        if barrier <= options.rounding_barrier and error < _TOLERANCE_PU and scalars["dual_residual"] < 1e-2:
            return True
        if max(error, scalars["dual_residual"]) < options.level_tolerance * barrier:
            barrier = max(options.barrier_ratio * barrier, options.rounding_barrier)
    return False
