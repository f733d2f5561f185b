"""The equations and limits of the network after an outage, evaluated at a given state. Nothing is solved."""

from typing import NamedTuple

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.verification.outages.sources import Sources, Units

# The errors of a state, in per unit, and the largest that a power flow may have.
ERROR_NAMES = ("energised_buses", "p_balance", "q_balance", "island_p_balance")
ERROR_TOLERANCES_PU = np.array([0.0, 1e-3, 2e-3, 2e-2])
_ENERGISED, _P_BALANCE, _Q_BALANCE, _ISLAND_BALANCE = range(len(ERROR_NAMES))
_SETPOINT_TOLERANCE_PU = 2e-4
_SURPLUS_TOLERANCE_MW = 1e-6  # Within it, an outage loses as much load as generation.

FLOW, VOLTAGE_MIN, VOLTAGE_MAX, GENERATION_MIN, GENERATION_MAX = range(5)  # The kinds of limits.

_compile_kernel = compile_cached(nogil=True, error_model="numpy", fastmath={"contract"})


class Network(NamedTuple):
    """Admittances are in MVA per squared pu, so currents are in MVA per pu."""

    base_mva: float
    island_count: int
    ends: IntegerArray  # [branch, (from, to)]
    admittance: ComplexArray  # [branch, end, end]; 0 out of service.
    limit_mva: FloatArray  # [branch, (apparent power, current at the from end, current at the to end)]
    base_flow_mva: FloatArray  # Before the outage.
    branch_load_mva: ComplexArray  # [branch, end]: the load and the shunt of the bus that end with the branch.
    branch_shunt_mva: ComplexArray
    in_service: BoolArray  # Per bus, like the rest.
    island: IntegerArray
    load_mva: ComplexArray
    shunt_mva: ComplexArray  # Consumed at 1 pu.
    setpoint_pu: FloatArray
    voltage_min_pu: FloatArray
    voltage_max_pu: FloatArray
    source_buses: IntegerArray  # The distinct buses of the sources.
    source_group: IntegerArray  # Per source, the index of its bus among those.


class Thresholds(NamedTuple):
    """A limit is listed if its excess is above its threshold."""

    overload: float
    voltage_pu: float
    generation_mw: float
    min_headroom_mw: float


@_compile_kernel
def evaluate_states(
    network: Network,
    sources: Sources,
    units: Units,
    thresholds: Thresholds,
    outages: IntegerArray,
    voltage: ComplexArray,
    is_energised: BoolArray,
    is_running: BoolArray,
    watched_pairs: IntegerArray,
) -> tuple[FloatArray, IntegerArray, FloatArray]:
    """Return ``errors_pu``, each state's count of ``limits``, and ``limits``, as ``StateFindings`` defines them.

    ``watched_pairs`` is [pair, (outage, a branch or the count of branches plus a bus)].
    """
    errors, row_counts = np.empty((len(outages), len(ERROR_NAMES))), np.full(len(outages), 0)
    is_watched = np.empty(len(network.ends) + len(network.island), np.bool_)
    max_row_count = len(network.ends) + 2 * len(network.island) + network.island_count  # Of one state.
    rows, end = np.empty((2 * max_row_count, 5)), 0
    for index, outage in enumerate(outages):
        is_watched[:] = False
        for pair in range(len(watched_pairs)):
            if watched_pairs[pair, 0] == outage:
                is_watched[watched_pairs[pair, 1]] = True
        if end + max_row_count > len(rows):
            rows = np.concatenate((rows, rows))
        state = voltage[index], is_energised[index], is_running[index], is_watched
        row_count = _evaluate_state(network, sources, units, thresholds, outage, *state, rows[end:], errors[index])
        row_counts[index] = row_count * (errors[index] <= ERROR_TOLERANCES_PU).all()
        end += row_counts[index]
    return errors, row_counts, rows[:end].copy()


@_compile_kernel
def _evaluate_state(
    network: Network,
    sources: Sources,
    units: Units,
    thresholds: Thresholds,
    outage: int,
    voltage: ComplexArray,
    is_energised: BoolArray,
    is_running: BoolArray,
    is_watched: BoolArray,
    rows: FloatArray,
    errors: FloatArray,
) -> int:
    """Fill ``errors``, and return the count of ``rows`` that it fills."""
    errors[:] = 0.0
    demand, square = np.zeros(len(voltage), np.complex128), np.empty(len(voltage))
    wrong_count, lost_count = 0, 0
    for bus in range(len(voltage)):
        square[bus] = voltage[bus].real ** 2 + voltage[bus].imag ** 2
        wrong_count += ((square[bus] > 0) != is_energised[bus]) | (not square[bus] < np.inf)
        lost_count += network.in_service[bus] != is_energised[bus]
    if wrong_count:
        errors[_ENERGISED] = 1.0
        return 0
    row_count = _add_branch_currents(network, thresholds.overload, outage, voltage, square, is_watched, demand, rows)
    for bus in range(len(voltage)):
        own_mva = network.load_mva[bus] * is_energised[bus] + square[bus] * network.shunt_mva[bus]
        demand[bus] = voltage[bus] * demand[bus].conjugate() + own_mva
    surplus_mw = np.zeros(network.island_count)  # Per island: the lost load less the lost generation.
    for bus in range(len(voltage) if lost_count else 0):
        if network.in_service[bus] != is_energised[bus]:
            surplus_mw[network.island[bus]] += network.load_mva[bus].real
    for end in range(2 if 0 <= outage < len(network.ends) else 0):
        bus = network.ends[outage, end]
        if is_energised[bus]:
            demand[bus] -= network.branch_load_mva[outage, end] + square[bus] * network.branch_shunt_mva[outage, end]
            surplus_mw[network.island[bus]] += network.branch_load_mva[outage, end].real
    for source, bus in enumerate(sources.bus):
        if is_running[source]:
            demand[bus] -= sources.p_mw[source]
        elif sources.in_service[source]:
            surplus_mw[network.island[bus]] -= sources.p_mw[source]

    headroom_mw = _compute_headroom(network.island, sources, units, is_running, thresholds.min_headroom_mw)
    slack_mw = _subtract_slack(network, sources, is_running, headroom_mw, surplus_mw, demand)
    lowest_pu = _subtract_reactive_generation(network, sources, is_running, square, demand)
    _measure_imbalances(network, demand, errors)
    row_count = _list_voltages(
        network, thresholds.voltage_pu, square, lowest_pu, is_watched[len(network.ends) :], rows, row_count
    )
    totals_mw = np.zeros((len(slack_mw), 2))  # Per island: the scheduled generation, and its headroom for the slack.
    for source, bus in enumerate(sources.bus):
        if is_running[source]:
            island = network.island[bus]
            totals_mw[island, 0] += sources.p_mw[source]
            totals_mw[island, 1] += headroom_mw[source, int(slack_mw[island] < 0)]
    for island, slack in enumerate(slack_mw):
        scheduled, headroom = totals_mw[island, 0], totals_mw[island, 1]
        if abs(slack) > headroom + thresholds.generation_mw:
            kind, bound = (
                (GENERATION_MAX, scheduled + headroom) if slack > 0 else (GENERATION_MIN, scheduled - headroom)
            )
            row_count = _add_row(rows, row_count, kind, island, scheduled + slack, bound, scheduled)
    return row_count


@_compile_kernel
def _measure_imbalances(network: Network, demand: ComplexArray, errors: FloatArray) -> None:
    island_mw, p_error_mw, q_error_mvar, total_mw = np.zeros(network.island_count), 0.0, 0.0, 0.0
    for bus in range(len(demand)):
        p_error_mw, q_error_mvar = max(p_error_mw, abs(demand[bus].real)), max(q_error_mvar, abs(demand[bus].imag))
        total_mw += demand[bus].real
        if bus + 1 == len(demand) or network.island[bus + 1] != network.island[bus]:
            island_mw[network.island[bus]] += total_mw
            total_mw = 0.0
    errors[_P_BALANCE], errors[_Q_BALANCE] = p_error_mw / network.base_mva, q_error_mvar / network.base_mva
    errors[_ISLAND_BALANCE] = np.abs(island_mw).sum() / network.base_mva  # The sum also keeps a NaN.


@_compile_kernel
def _list_voltages(
    network: Network,
    threshold_pu: float,
    square: FloatArray,
    lowest_pu: FloatArray,
    is_watched: BoolArray,
    rows: FloatArray,
    row_count: int,
) -> int:
    for bus in range(len(square)):
        lowest, highest = lowest_pu[bus], network.voltage_max_pu[bus]
        is_low = is_watched[bus] | (square[bus] < max(lowest - threshold_pu, 0.0) ** 2)
        is_high = is_watched[bus] | (square[bus] > (highest + threshold_pu) ** 2)
        if (is_low | is_high) and square[bus] > 0:
            value, base = np.sqrt(square[bus]), network.setpoint_pu[bus]
            if is_low:
                row_count = _add_row(rows, row_count, VOLTAGE_MIN, bus, value, lowest, base)
            if is_high:
                row_count = _add_row(rows, row_count, VOLTAGE_MAX, bus, value, highest, base)
    return row_count


@_compile_kernel
def _add_row(rows: FloatArray, row_count: int, kind: int, index: int, value: float, bound: float, base: float) -> int:
    rows[row_count, 0], rows[row_count, 1] = kind, index
    rows[row_count, 2], rows[row_count, 3], rows[row_count, 4] = value, bound, base
    return row_count + 1


@_compile_kernel
def _add_branch_currents(
    network: Network,
    threshold: float,
    outage: int,
    voltage: ComplexArray,
    square: FloatArray,
    is_watched: BoolArray,
    current: ComplexArray,
    rows: FloatArray,
) -> int:
    """Add each closed branch's currents to its buses. A flow is listed at the end with the higher loading."""
    row_count, admittance, limit, factor = 0, network.admittance, network.limit_mva, (1 + threshold) ** -2
    for branch in range(len(network.ends)):
        near, far = np.uint64(network.ends[branch, 0]), np.uint64(network.ends[branch, 1])
        if branch == outage:
            continue
        near_current = admittance[branch, 0, 0] * voltage[near] + admittance[branch, 0, 1] * voltage[far]
        far_current = admittance[branch, 1, 0] * voltage[near] + admittance[branch, 1, 1] * voltage[far]
        current[near] += near_current
        current[far] += far_current
        near_square = near_current.real**2 + near_current.imag**2
        far_square = far_current.real**2 + far_current.imag**2
        is_listed = factor * max(near_square * square[near], far_square * square[far]) > limit[branch, 0] ** 2
        is_listed |= (factor * near_square > limit[branch, 1] ** 2) | (factor * far_square > limit[branch, 2] ** 2)
        if (is_listed | is_watched[branch]) and square[near] > 0:
            near_mva, far_mva = np.sqrt(near_square * square[near]), np.sqrt(far_square * square[far])
            near_limit = min(limit[branch, 0], limit[branch, 1] * np.sqrt(square[near]))
            far_limit = min(limit[branch, 0], limit[branch, 2] * np.sqrt(square[far]))
            value, bound = (
                (far_mva, far_limit) if far_mva / far_limit > near_mva / near_limit else (near_mva, near_limit)
            )
            row_count = _add_row(rows, row_count, FLOW, branch, value, bound, network.base_flow_mva[branch])
    return row_count


@_compile_kernel
def _compute_headroom(
    island: IntegerArray, sources: Sources, units: Units, is_running: BoolArray, min_headroom_mw: float
) -> FloatArray:
    """Scale down the headroom of a unit's running machines in each island to what its range leaves."""
    headroom_mw = sources.headroom_mw.copy()
    for unit in range(len(units.range_mw)):
        machines = units.machine[units.start[unit] : units.start[unit + 1]]
        for machine in machines:
            for side in range(2):
                output_mw, total_mw, own_mw = 0.0, 0.0, sources.headroom_mw[machine, side]
                for other in machines:
                    is_in_island = island[sources.bus[other]] == island[sources.bus[machine]]
                    output_mw += sources.p_mw[other] * (is_running[other] or not is_in_island)
                    total_mw += sources.headroom_mw[other, side] * (is_running[other] and is_in_island)
                available_mw = max((1 - 2 * side) * (units.range_mw[unit, side] - output_mw), 0.0)
                if total_mw > available_mw:
                    headroom_mw[machine, side] = max(own_mw * available_mw / total_mw, min(own_mw, min_headroom_mw))
    return headroom_mw


@_compile_kernel
def _subtract_slack(
    network: Network,
    sources: Sources,
    is_running: BoolArray,
    headroom_mw: FloatArray,
    surplus_mw: FloatArray,
    demand: ComplexArray,
) -> FloatArray:
    """Return each island's slack that best explains ``demand`` by its sources' shares, and subtract those shares."""
    # The columns are the upward headroom, the downward headroom, and equal shares for an island without headroom.
    weight, island_count = np.zeros((len(network.source_buses), 3)), len(surplus_mw)
    for source, group in enumerate(network.source_group):
        if is_running[source]:
            weight[group, 0] += headroom_mw[source, 0]
            weight[group, 1] += headroom_mw[source, 1]
            weight[group, 2] += not sources.is_fixed[source]
    sums = np.zeros((island_count, 3, 3))  # Of each column's weights, their squares and their products with demand.
    for group, bus in enumerate(network.source_buses):
        for column in range(3):
            sums[network.island[bus], column, 0] += weight[group, column]
            sums[network.island[bus], column, 1] += weight[group, column] ** 2
            sums[network.island[bus], column, 2] += weight[group, column] * demand[bus].real
    columns, scale, slack_mw = np.full(island_count, 0), np.zeros(island_count), np.zeros(island_count)
    for island, surplus in enumerate(surplus_mw):
        column = int(surplus > 0)
        if sums[island, 0, 0] == 0:
            column = 2
        elif 0 < abs(surplus) < _SURPLUS_TOLERANCE_MW:  # Rounding decides the direction, so the better fit applies.
            column = int(sums[island, 1, 2] ** 2 / sums[island, 1, 1] > sums[island, 0, 2] ** 2 / sums[island, 0, 1])
        if sums[island, column, 0] > 0:
            columns[island], scale[island] = column, sums[island, column, 2] / sums[island, column, 1]
            slack_mw[island] = scale[island] * sums[island, column, 0]
    for group, bus in enumerate(network.source_buses):
        demand[bus] -= scale[network.island[bus]] * weight[group, columns[network.island[bus]]]
    return slack_mw


@_compile_kernel
def _subtract_reactive_generation(
    network: Network, sources: Sources, is_running: BoolArray, square: FloatArray, demand: ComplexArray
) -> FloatArray:
    """Subtract the Q nearest to ``demand`` that each bus's sources can have, and return the buses' lowest voltages.

    A bus holds its setpoint within its range of Q, is below it at its maximum, or is above it at its minimum.
    """
    range_mvar, lowest_pu = np.zeros((len(network.source_buses), 2)), network.voltage_min_pu.copy()
    for source, bus in enumerate(sources.bus):
        if not is_running[source]:
            continue
        group, own_min, own_max = network.source_group[source], sources.q_mvar[source, 0], sources.q_mvar[source, 1]
        lower, upper, p_mw, current = own_min, own_max, sources.p_mw[source], sources.mva_per_pu[source]
        if sources.q_exponent[source] > 0:
            factor = square[bus] ** (sources.q_exponent[source] / 2)
            lower, upper = factor * sources.nominal_q_mvar[source, 0], factor * sources.nominal_q_mvar[source, 1]
        elif current < np.inf:
            upper = np.sqrt(max(current**2 * square[bus] - p_mw**2, 0.0))
            lower = -upper
            lowest_pu[bus] = max(lowest_pu[bus], np.hypot(p_mw, min(max(0.0, own_min), own_max)) / current)
        range_mvar[group, 0] += min(max(lower, own_min), own_max)
        range_mvar[group, 1] += min(max(upper, own_min), own_max)
    for group, bus in enumerate(network.source_buses):
        rise = np.sqrt(square[bus]) - network.setpoint_pu[bus]
        lower = range_mvar[group, int(rise < -_SETPOINT_TOLERANCE_PU)]
        upper = range_mvar[group, int(rise <= _SETPOINT_TOLERANCE_PU)]
        demand[bus] = complex(demand[bus].real, demand[bus].imag - min(max(demand[bus].imag, lower), upper))
    return lowest_pu
