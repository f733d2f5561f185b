"""A feeder's violated limits, in the operator's terms."""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray, encode_names
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.conditions import get_device_names
from tdopf.model.emergency_limits import LimitValues
from tdopf.model.grid import FeederConditions
from tdopf.model.ratings import describe_rating, get_rated_element, get_rating_amps, list_rating_names
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.feeder.devices import find_held_devices, find_move_limited_devices
from tdopf.solver.feeder.kernels.layout import Problem
from tdopf.solver.feeder.kernels.limits import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.limited_phasors import compute_limited_voltages, compute_loadings
from tdopf.solver.feeder.model.collapse import COLLAPSE_VOLTAGE_PU
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.restrictions import list_displaced_neutrals, list_relaxed_ders
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import DevicePolicy

_VOLTAGE_MARGIN_PU, _CURRENT_MARGIN = 1e-3, 1e-2
_VOLTAGE_RELAXATION_PU = 0.2  # More than the range of a bus voltage's usual limits.
_COLLAPSE_STEP_LIMIT = 50  # At the loadability limit, each Newton step still halves the error.


def measure_limits(formulation: Formulation, subproblem: Subproblem) -> tuple[FloatArray, FloatArray]:
    """Return each limited voltage in pu, and each limited current over its scaled rating."""
    return np.abs(compute_limited_voltages(formulation, subproblem)), np.abs(compute_loadings(subproblem))


def _compute_excess(
    problem: Problem, voltages: FloatArray, loadings: FloatArray, *, is_lesser_kind: bool = False
) -> FloatArray:
    """Return the excess of each voltage and then each current, or minus infinity for the kind that is not selected.

    The default is the kind with the larger penalty. Minimizing its violations can cause smaller ones of the other.
    """
    voltage_excess = np.maximum(problem.voltage_bounds[0] - voltages, voltages - problem.voltage_bounds[1])
    current_violation = CURRENT_LIMIT_SCALE * np.maximum(loadings**2 - 1, 0.0) / 2
    is_current = np.linalg.norm(current_violation) > np.linalg.norm(np.maximum(voltage_excess, 0.0))
    is_current ^= is_lesser_kind
    return np.append(np.where(is_current, -np.inf, voltage_excess), np.where(is_current, loadings - 1, -np.inf))


def list_violated_limits(
    formulation: Formulation, subproblem: Subproblem, conditions: FeederConditions
) -> ViolatedLimits:
    """Return every violated limit of the kind with the larger penalty, or the nearest limit if there is none."""
    voltages, loadings = measure_limits(formulation, subproblem)
    excess = _compute_excess(subproblem.problem, voltages, loadings)
    count = max(1, np.count_nonzero(excess > subproblem.options.feasibility_tolerance))
    rows = np.argsort(-excess, kind="stable")[:count]
    limits, circuit = _list_rows(formulation, subproblem, conditions, rows), formulation.circuit
    is_held = find_held_devices(formulation.compiled.devices, conditions, DevicePolicy.OPTIMIZE)
    is_move_limited = find_move_limited_devices(subproblem, formulation.compiled.devices, conditions)
    names = get_device_names(circuit)
    held_names, limited_names = (tuple(name.decode() for name in names[mask]) for mask in (is_held, is_move_limited))
    relaxed_ders = list_relaxed_ders(circuit.ders, subproblem, conditions)
    if rows[0] < len(voltages) and loadings.max(initial=0.0) <= 1:
        ports = circuit.voltage_limits.port[formulation.compiled.voltage_order[rows]]
        held_names += tuple(list_displaced_neutrals(circuit, ports))
    return replace(limits, held_devices=held_names, move_limited_devices=limited_names, relaxed_ders=relaxed_ders)


def list_lesser_violations(
    formulation: Formulation, subproblem: Subproblem, conditions: FeederConditions
) -> tuple[ViolatedLimits, FeederConditions, FeederConditions] | None:
    """Return the violated limits of the kind with the smaller penalty, then conditions with only it and without it.

    Voltage limits are widened and not removed, because a voltage near zero would meet every current limit.
    """
    voltages, loadings = measure_limits(formulation, subproblem)
    excess = _compute_excess(subproblem.problem, voltages, loadings, is_lesser_kind=True)
    if not (count := np.count_nonzero(excess > subproblem.options.feasibility_tolerance)):
        return None
    rows = np.argsort(-excess, kind="stable")[:count]
    low, high = max(voltages.min() - _VOLTAGE_RELAXATION_PU, 0.0), voltages.max() + _VOLTAGE_RELAXATION_PU
    with_voltages = replace(conditions, ampacity_scale=math.inf)
    with_currents = replace(conditions, voltage_min_pu=low, voltage_max_pu=high, port_voltage_limits_pu=None)
    limits = _list_rows(formulation, subproblem, conditions, rows)
    return (limits, with_voltages, with_currents) if rows[0] < len(voltages) else (limits, with_currents, with_voltages)


def _list_rows(
    formulation: Formulation, subproblem: Subproblem, conditions: FeederConditions, rows: IntegerArray
) -> ViolatedLimits:
    """``rows`` are indices of ``_compute_excess``, all of one kind."""
    voltages, loadings = measure_limits(formulation, subproblem)
    if rows[0] < len(voltages):
        return _list_voltages(formulation, subproblem.problem, conditions, voltages, rows)
    return _list_currents(formulation, subproblem, conditions, loadings, rows - len(voltages))


def _list_voltages(
    formulation: Formulation, problem: Problem, conditions: FeederConditions, voltages: FloatArray, rows: IntegerArray
) -> ViolatedLimits:
    circuit, value, margin = formulation.circuit, voltages[rows], conditions.voltage_margin_pu
    ports = circuit.voltage_limits.port[formulation.compiled.voltage_order[rows]]
    low, high = np.broadcast_to(problem.voltage_bounds, (2, len(voltages)))[:, rows]
    is_low = value < (low + high) / 2
    bound = np.where(is_low, low, high)
    limit = f"below voltage_min_pu {low[0] - margin:g}" if is_low[0] else f"above voltage_max_pu {high[0] + margin:g}"
    limit += f" {'plus' if is_low[0] else 'minus'} voltage_margin_pu {margin:g}" if margin else ""
    excess = max(low[0] - value[0], value[0] - high[0], 0.0)
    return ViolatedLimits(
        f"node {_format_port(circuit, ports[0], ' to ')} is at {value[0]:.6g} pu, {excess:.3g} pu {limit}",
        encode_names([f"node.{_format_port(circuit, port, '-')}" for port in ports]),
        np.where(is_low, b"voltage_min", b"voltage_max"),
        value,
        bound,
        np.full(len(rows), b"pu"),
    )


def _format_port(circuit: Circuit, port: IntegerArray, separator: str) -> str:
    return separator.join(circuit.nodes.name[node].decode() for node in port if node != GROUND)


def _list_currents(
    formulation: Formulation,
    subproblem: Subproblem,
    conditions: FeederConditions,
    loadings: FloatArray,
    rows: IntegerArray,
) -> ViolatedLimits:
    """An element is listed once, with its most loaded conductor."""
    circuit, scale = formulation.circuit, subproblem.problem.ampacity_scale
    ratings = formulation.compiled.limit_rating[rows]
    names = encode_names([get_rated_element(circuit, rating) for rating in ratings])
    first = np.sort(np.unique(names, return_index=True)[1])
    names, ratings, loading = names[first], ratings[first], loadings[rows[first]]
    bound = scale * np.array([get_rating_amps(circuit, rating) for rating in ratings])
    if conditions.rating_scale is not None:
        bound *= conditions.rating_scale[ratings]
    limit = f"its rating x ampacity_scale {scale:g} ({describe_rating(circuit, ratings[0], conditions.rating_scale)})"
    return ViolatedLimits(
        f"{names[0].decode()} carries a current {100 * (loading[0] - 1):.5g}% above {limit}",
        names,
        np.full(len(names), b"current_max"),
        loading * bound,
        bound,
        np.full(len(names), b"A"),
    )


def apply_bounds(formulation: Formulation, conditions: FeederConditions, bounds: LimitValues) -> FeederConditions:
    """Return ``conditions`` with ``bounds`` as its limits. Each rating takes the widest bound of its conductors."""
    least = float(bounds.loading.min()) if len(bounds.loading) else 1.0
    rating_scale = conditions.rating_scale
    if (bounds.loading > least).any():
        widening = np.ones(len(list_rating_names(formulation.circuit)))
        np.maximum.at(widening, formulation.compiled.limit_rating, bounds.loading / least)
        rating_scale = widening if rating_scale is None else widening * rating_scale
    return replace(
        conditions,
        port_voltage_limits_pu=np.array(bounds[:2]) if len(bounds.voltage_min) else None,
        voltage_margin_pu=0.0,
        ampacity_scale=least * conditions.ampacity_scale,
        rating_scale=rating_scale,
    )


def is_power_flow_divergent(formulation: Formulation, subproblem: Subproblem) -> bool:
    """Return whether Newton's method takes a voltage below ``COLLAPSE_VOLTAGE_PU`` and does not converge.

    From an iterate with smaller loads, it descends to the highest power flow if there is one. The boundary voltage is
    raised by ``gross_violation``, because the search has maximized it only approximately. The iterate is overwritten.
    """
    options, scalars, has_low_voltage = subproblem.options, subproblem.scalars, False
    voltage = float(scalars["voltage"]) + options.gross_violation
    for step in range(_COLLAPSE_STEP_LIMIT):
        subproblem.step_power_flow(voltage)
        if step and scalars["primal_residual"] < options.monitored_distance_pu:
            return False
        has_low_voltage |= bool(measure_limits(formulation, subproblem)[0].min() < COLLAPSE_VOLTAGE_PU)
    return has_low_voltage


def remove_limits(conditions: FeederConditions) -> FeederConditions:
    """Return ``conditions`` with voltage and current limits that no power flow reaches."""
    return replace(
        conditions,
        voltage_min_pu=0.0,
        voltage_max_pu=100.0,
        port_voltage_limits_pu=None,
        voltage_margin_pu=0.0,
        ampacity_scale=math.inf,
    )


def compute_admitting_limits(
    formulation: Formulation, subproblem: Subproblem, margin_pu: float
) -> tuple[float, float, float]:
    """Return ``voltage_min_pu``, ``voltage_max_pu`` and ``ampacity_scale``, or NaN for one that need not change.

    The most violated kind is widened to round values that leave the iterate strictly inside, at every voltage level.
    """
    problem, (voltages, loadings) = subproblem.problem, measure_limits(formulation, subproblem)
    if _compute_excess(problem, voltages, loadings).argmax() >= len(voltages):
        return (
            math.nan,
            math.nan,
            math.ceil(100 * (1 + _CURRENT_MARGIN) * problem.ampacity_scale * loadings.max()) / 100,
        )
    low, high = problem.voltage_bounds
    lowest = min(voltages.min() - _VOLTAGE_MARGIN_PU, low.min()) - margin_pu
    highest = max(voltages.max() + _VOLTAGE_MARGIN_PU, high.max()) + margin_pu
    return (
        math.floor(round(1000 * lowest, 6)) / 1000 if (voltages < low).any() else math.nan,
        math.ceil(round(1000 * highest, 6)) / 1000 if (voltages > high).any() else math.nan,
        math.nan,
    )
