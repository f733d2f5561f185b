"""The voltage, current and DER limits of one feeder.

Kernels compute the limited quantities and drop those that are well within their limits. ``Findings`` judges the rest,
which include every NaN.
"""

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, IntegerArray
from tdopf.model.circuit import Circuit
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import FeederConditions
from tdopf.model.ratings import describe_rating, list_rating_names, scale_ratings
from tdopf.model.solution import FeederSolution
from tdopf.verification.emergency_limits import ExcessRecorder
from tdopf.verification.findings import BINDING_TOLERANCE_FACTOR, RELATIVE_TOLERANCE, TOLERANCE_PU, Elements, Findings
from tdopf.verification.loads import compute_port_voltages
from tdopf.verification.power_flow import PowerFlow

_VOLTAGE_RANGE_PU = 2 * BINDING_TOLERANCE_FACTOR * TOLERANCE_PU
_MIN_LOADING = 1 - 2 * BINDING_TOLERANCE_FACTOR * RELATIVE_TOLERANCE
_SMALLEST_DER_BASE_KVA = 1e-3  # Gives a DER with all limits at zero a tolerance above rounding error.

_compile = compile_cached(nogil=True, error_model="numpy")


@_compile
def _select_voltages(
    across: ComplexArray, nominal_pu: FloatArray, bounds: FloatArray, range_pu: float
) -> tuple[IntegerArray, FloatArray, FloatArray, FloatArray]:
    """Return the index, magnitude and bounds of each port that is not ``range_pu`` inside of them."""
    index, rows, count = np.empty(len(across), np.int64), np.empty((3, len(across))), 0
    for k in range(len(across)):
        magnitude = np.sqrt(across[k].real ** 2 + across[k].imag ** 2) / nominal_pu[k]
        column = min(k, bounds.shape[1] - 1)
        lower, upper = bounds[0, column], bounds[1, column]
        if not lower + range_pu < magnitude < upper - range_pu:
            index[count], rows[0, count], rows[1, count], rows[2, count] = k, magnitude, lower, upper
            count += 1
    return index[:count], rows[0, :count], rows[1, :count], rows[2, :count]


def check_voltage_limits(
    findings: Findings,
    circuit: Circuit,
    conditions: FeederConditions,
    voltage_pu: ComplexArray,
    recorder: ExcessRecorder | None,
) -> None:
    limits = circuit.voltage_limits
    across, all_bounds = compute_port_voltages(limits.port, voltage_pu), compute_voltage_bounds(conditions)
    index, magnitude, lower, upper = _select_voltages(across, limits.nominal_pu, all_bounds, _VOLTAGE_RANGE_PU)
    if len(index):
        ports = Elements(circuit.nodes.name, "node.", limits.port[index])
        bounds = recorder.record_voltages(ports, magnitude, lower, upper) if recorder else (lower, upper)
        findings.check_bounds(ports, "voltage", magnitude, bounds, "pu")


@_compile
def _select_currents(
    lines: tuple[IndexArray, IndexArray, IndexArray, FloatArray, ComplexArray],
    rated: tuple[IndexArray, FloatArray, ComplexArray],
    base_kv: FloatArray,
    ampacity_scale: float,
    min_loading: float,
) -> tuple[IntegerArray, FloatArray, FloatArray]:
    """Return the rating index, amperes and limit of each element's most loaded conductor, from ``min_loading`` on."""
    (offset, from_node, to_node, current_max_pu, terminal_current), (element, max_amps, rated_amps) = lines, rated
    line_count, count = len(current_max_pu), 0
    rating, rows = np.empty(line_count + len(element), np.int64), np.empty((2, line_count + len(element)))
    for line in range(line_count):
        from_scale, to_scale = 1e3 / base_kv[from_node[offset[line]]], 1e3 / base_kv[to_node[offset[line]]]
        largest = total = 0.0
        for k in range(offset[line], offset[line + 1]):
            near, far = terminal_current[k], terminal_current[len(from_node) + k]
            squares = (near.real**2 + near.imag**2) * from_scale**2, (far.real**2 + far.imag**2) * to_scale**2
            largest, total = max(largest, squares[0], squares[1]), total + squares[0] + squares[1]
        amps, limit = total if np.isnan(total) else np.sqrt(largest), current_max_pu[line] * from_scale * ampacity_scale
        if not amps < min_loading * limit:
            rating[count], rows[0, count], rows[1, count] = line, amps, limit
            count += 1
    last_element = -1
    for k in range(len(element)):
        amps, limit = np.sqrt(rated_amps[k].real ** 2 + rated_amps[k].imag ** 2), max_amps[k] * ampacity_scale
        if amps < min_loading * limit:
            continue
        if element[k] != last_element:
            last_element, count = element[k], count + 1
        elif np.isnan(rows[0, count - 1]) or amps / limit <= rows[0, count - 1] / rows[1, count - 1]:
            continue
        rating[count - 1], rows[0, count - 1], rows[1, count - 1] = line_count + k, amps, limit
    return rating[:count], rows[0, :count], rows[1, :count]


def check_currents(
    findings: Findings, circuit: Circuit, conditions: FeederConditions, flow: PowerFlow, recorder: ExcessRecorder | None
) -> None:
    derated = circuit if conditions.rating_scale is None else scale_ratings(circuit, conditions.rating_scale)
    lines, rated = derated.lines, derated.elements.rated
    rating_index, current_a, limit_a = _select_currents(
        (lines.offset, lines.from_node, lines.to_node, lines.current_max_pu, flow.terminal_current_pu),
        (rated.element_index, rated.max_amps, flow.rated_current_amps),
        circuit.nodes.base_kv,
        float(conditions.ampacity_scale),
        _MIN_LOADING,
    )
    if not len(rating_index):
        return
    elements = Elements(list_rating_names(circuit), key_index=rating_index)
    findings.check_bounds(
        elements,
        "current",
        current_a,
        (None, recorder.record_currents(elements, current_a, limit_a) if recorder else limit_a),
        "A",
        base=limit_a,
        tolerance=RELATIVE_TOLERANCE,
        describe_bound=lambda index: describe_rating(circuit, rating_index[index], conditions.rating_scale),
    )


@_compile
def _select_ders(p: FloatArray, q: FloatArray, bounds: tuple[FloatArray, ...], rating_kva: FloatArray) -> IntegerArray:
    """Return the DERs that exceed any of their limits. A result lists no binding limit of a DER."""
    index, count = np.empty(len(p), np.int64), 0
    for k in range(len(p)):
        is_within_bounds = bounds[0][k] <= p[k] <= bounds[1][k] and bounds[2][k] <= q[k] <= bounds[3][k]
        if not (is_within_bounds and np.hypot(p[k], q[k]) <= rating_kva[k]):
            index[count] = k
            count += 1
    return index[:count]


def check_ders(findings: Findings, circuit: Circuit, conditions: FeederConditions, solution: FeederSolution) -> None:
    """Check DER limits relative to the DER's size: its kVA rating, or a generator's largest finite limit."""
    ders, p, q = circuit.ders, solution.der_p_kw, solution.der_q_kvar
    limits = (conditions.der_p_min_kw, conditions.der_p_max_kw, conditions.der_q_min_kvar, conditions.der_q_max_kvar)
    if not len(index := _select_ders(p.copy(), q.copy(), limits, ders.rating_kva)):  # Copies have one array type.
        return
    columns = (p, q, ders.rating_kva, *limits, ders.nominal_kw, limits[1], ders.q_min_kvar, ders.q_max_kvar)
    p, q, rating_kva, p_min, p_max, q_min, q_max, *sizes = np.array(columns)[:, index]
    largest_limit = np.abs(sizes).max(axis=0, where=np.isfinite(sizes), initial=0.0)
    base = np.maximum(np.where(np.isfinite(rating_kva), rating_kva, largest_limit), _SMALLEST_DER_BASE_KVA)
    names = Elements(ders.name, key_index=index)
    for quantity, value, bounds, unit in (
        ("p", p, (p_min, p_max), "kW"),
        ("q", q, (q_min, q_max), "kvar"),
        ("apparent_power", np.hypot(p, q), (None, rating_kva), "kVA"),
    ):
        findings.check_bounds(
            names, quantity, value, bounds, unit, base=base, tolerance=RELATIVE_TOLERANCE, list_binding=False
        )
