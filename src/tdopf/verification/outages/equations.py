"""The equations and limits of the network after an outage, evaluated at a given state. Nothing is solved."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.verification.outages.balances import Batch, LaneBits, Network, compile_kernel, load_outages, sum_balances
from tdopf.verification.outages.sources import Sources, Units

# The errors of a state, in per unit, and the largest that a power flow may have.
ERROR_NAMES = ("energised_buses", "p_balance", "q_balance", "island_p_balance")
ERROR_TOLERANCES_PU = np.array([0.0, 1e-3, 2e-3, 2e-2])
_ENERGISED, _P_BALANCE, _Q_BALANCE, _ISLAND_BALANCE = range(len(ERROR_NAMES))
_SETPOINT_TOLERANCE_PU = 2e-4
_SURPLUS_TOLERANCE_MW = 1e-6  # Within it, an outage loses as much load as generation.

FLOW, VOLTAGE_MIN, VOLTAGE_MAX, GENERATION_MIN, GENERATION_MAX = range(5)  # The kinds of limits.
MARGIN = 5  # A further kind, which constrains a dispatch, but has no value in a state.


class Thresholds(NamedTuple):
    """A limit is listed if its excess is above its threshold."""

    overload: float
    voltage_pu: float
    generation_mw: float
    min_headroom_mw: float


@compile_kernel
def evaluate_states(
    network: Network,
    sources: Sources,
    units: Units,
    thresholds: Thresholds,
    batch: Batch,
    outages: IntegerArray,
    lanes: IntegerArray,
    voltage: FloatArray,
    is_energised: BoolArray,
    is_running: BoolArray,
    watched_pairs: IntegerArray,
) -> tuple[FloatArray, IntegerArray, FloatArray]:
    """Return ``errors_pu``, each state's count of ``limits``, and ``limits``, as ``StateFindings`` defines them.

    ``watched_pairs`` is [pair, (outage, a *monitor*: a branch, or the count of branches plus a bus)].
    """
    errors, row_counts = np.zeros((len(outages), len(ERROR_NAMES))), np.full(len(outages), 0)
    rows, end = np.empty((0, 5)), 0
    load_outages(batch, outages, lanes, is_energised)
    # With half of the thresholds, rounding cannot hide a limit from the exact tests that follow.
    wrong_bits = sum_balances(network, batch, voltage, thresholds.overload / 2, thresholds.voltage_pu / 2)
    watched_bits, used_bits = np.zeros_like(batch.suspect_bits), 0
    for index, outage in enumerate(outages):
        used_bits |= 1 << lanes[index]
        for pair in range(len(watched_pairs)):
            if watched_pairs[pair, 0] == outage:
                watched_bits[watched_pairs[pair, 1]] |= 1 << lanes[index]
    candidates = np.flatnonzero(batch.suspect_bits & np.uint16(used_bits) | watched_bits)
    for index, outage in enumerate(outages):
        lane = lanes[index]
        if (wrong_bits >> lane) & 1:
            errors[index, _ENERGISED] = 1.0
            continue
        capacity = end + 2 * len(candidates) + network.island_count
        if len(rows) < capacity:
            rows = np.concatenate((rows, np.empty((capacity, 5))))
        state = outage, voltage, is_energised[index], is_running[index], candidates, watched_bits
        count = _evaluate_state(network, sources, units, thresholds, batch, lane, *state, rows[end:], errors[index])
        row_counts[index] = count * (errors[index] <= ERROR_TOLERANCES_PU).all()
        end += row_counts[index]
    return errors, row_counts, rows[:end].copy()


@compile_kernel
def _evaluate_state(
    network: Network,
    sources: Sources,
    units: Units,
    thresholds: Thresholds,
    batch: Batch,
    lane: int,
    outage: int,
    voltage: FloatArray,
    is_energised: BoolArray,
    is_running: BoolArray,
    candidates: IntegerArray,
    watched_bits: LaneBits,
    rows: FloatArray,
    errors: FloatArray,
) -> int:
    """Fill ``errors``, and return the count of ``rows`` that it fills. ``candidates`` are the monitors to test."""
    demand, square = np.empty(len(network.source_buses), np.complex128), np.empty(len(network.source_buses))
    for group in range(len(demand)):
        demand[group] = complex(batch.source_demand_mva[group, 0, lane], batch.source_demand_mva[group, 1, lane])
        square[group] = batch.source_square[group, lane]
    for source, group in enumerate(network.source_group):
        if is_running[source]:
            demand[group] -= sources.p_mw[source]
    surplus_mw = _sum_surpluses(network, sources, outage, is_energised, is_running)
    headroom_mw = _compute_headroom(network.island, sources, units, is_running, thresholds.min_headroom_mw)
    slack_mw = _subtract_slack(network, sources, is_running, headroom_mw, surplus_mw, demand)
    lowest_pu = _subtract_reactive_generation(network, sources, is_running, square, demand)
    _measure_imbalances(network, batch, lane, demand, square, errors)
    row_count, suspect_bits, ends, bus_group = 0, batch.suspect_bits, network.ends, batch.bus_group
    for monitor in candidates:
        is_watched = (watched_bits[monitor] >> lane) & 1 != 0
        if not (is_watched or (suspect_bits[monitor] >> lane) & 1):
            continue
        bus = monitor - len(ends)
        if bus >= 0:
            if bus_group[bus] < 0:
                lowest, value = network.voltage_min_pu[bus], abs(_get_phasor(voltage, batch.position[bus], lane))
            else:
                lowest, value = lowest_pu[bus_group[bus]], np.sqrt(square[bus_group[bus]])
            highest, base = network.voltage_max_pu[bus], network.setpoint_pu[bus]
            if value > 0 and (is_watched or value < lowest - thresholds.voltage_pu):
                row_count = _add_row(rows, row_count, VOLTAGE_MIN, bus, value, lowest, base)
            if value > 0 and (is_watched or value > highest + thresholds.voltage_pu):
                row_count = _add_row(rows, row_count, VOLTAGE_MAX, bus, value, highest, base)
        elif monitor != outage and is_energised[ends[monitor, 0]]:
            near = _get_phasor(voltage, batch.position[ends[monitor, 0]], lane)
            far = _get_phasor(voltage, batch.position[ends[monitor, 1]], lane)
            value, bound = _measure_flow(network.admittance, network.limit_mva, monitor, near, far)
            if is_watched or value > (1 + thresholds.overload) * bound:
                row_count = _add_row(rows, row_count, FLOW, monitor, value, bound, network.base_flow_mva[monitor])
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


@compile_kernel
def _get_phasor(voltage: FloatArray, position: int, lane: int) -> complex:
    return complex(voltage[position, 0, lane], voltage[position, 1, lane])


@compile_kernel
def _sum_surpluses(
    network: Network, sources: Sources, outage: int, is_energised: BoolArray, is_running: BoolArray
) -> FloatArray:
    """Return each island's lost load less its lost generation, in MW."""
    surplus_mw, in_service, lost_count = np.zeros(network.island_count), network.in_service, 0
    for bus in range(len(in_service)):
        lost_count += in_service[bus] != is_energised[bus]
    for bus in range(len(in_service) if lost_count else 0):
        if in_service[bus] != is_energised[bus]:
            surplus_mw[network.island[bus]] += network.load_mva[bus].real
    for end in range(2 if 0 <= outage < len(network.ends) else 0):
        bus = network.ends[outage, end]
        if is_energised[bus]:
            surplus_mw[network.island[bus]] += network.branch_load_mva[outage, end].real
    for source, bus in enumerate(sources.bus):
        if sources.in_service[source] and not is_running[source]:
            surplus_mw[network.island[bus]] -= sources.p_mw[source]
    return surplus_mw


@compile_kernel
def _measure_imbalances(
    network: Network, batch: Batch, lane: int, demand: ComplexArray, square: FloatArray, errors: FloatArray
) -> None:
    """``demand`` has the imbalances of the groups, and ``batch`` those of the other buses."""
    island_mw = batch.island_mw[:, lane].copy()
    p_error_mw, q_error_mvar = batch.largest_mva[0, lane], batch.largest_mva[1, lane]
    for group, bus in enumerate(network.source_buses):
        current = demand[group] / np.sqrt(square[group]) if 0 < square[group] < 1 else demand[group]
        p_error_mw, q_error_mvar = max(p_error_mw, abs(current.real)), max(q_error_mvar, abs(current.imag))
        island_mw[network.island[bus]] += demand[group].real
    errors[_P_BALANCE], errors[_Q_BALANCE] = p_error_mw / network.base_mva, q_error_mvar / network.base_mva
    errors[_ISLAND_BALANCE] = np.abs(island_mw).sum() / network.base_mva  # The sum also keeps a NaN.


@compile_kernel
def _add_row(rows: FloatArray, row_count: int, kind: int, index: int, value: float, bound: float, base: float) -> int:
    rows[row_count, 0], rows[row_count, 1] = kind, index
    rows[row_count, 2], rows[row_count, 3], rows[row_count, 4] = value, bound, base
    return row_count + 1


@compile_kernel
def _measure_flow(
    admittance: ComplexArray, limit_mva: FloatArray, branch: int, near: complex, far: complex
) -> tuple[float, float]:
    """Return the apparent power and its limit at the end with the higher loading. ``near`` is the from bus's phasor."""
    near_mva = abs(near * (admittance[branch, 0, 0] * near + admittance[branch, 0, 1] * far))
    far_mva = abs(far * (admittance[branch, 1, 0] * near + admittance[branch, 1, 1] * far))
    near_limit = min(limit_mva[branch, 0], limit_mva[branch, 1] * abs(near))
    far_limit = min(limit_mva[branch, 0], limit_mva[branch, 2] * abs(far))
    return (far_mva, far_limit) if far_mva / far_limit > near_mva / near_limit else (near_mva, near_limit)


@compile_kernel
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


@compile_kernel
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
            sums[network.island[bus], column, 2] += weight[group, column] * demand[group].real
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
        demand[group] -= scale[network.island[bus]] * weight[group, columns[network.island[bus]]]
    return slack_mw


@compile_kernel
def _subtract_reactive_generation(
    network: Network, sources: Sources, is_running: BoolArray, square: FloatArray, demand: ComplexArray
) -> FloatArray:
    """Subtract the Q nearest to ``demand`` that each group's sources can have, and return its lowest voltage.

    A bus holds its setpoint within its range of Q, is below it at its maximum, or is above it at its minimum.
    """
    range_mvar, lowest_pu = np.zeros((len(network.source_buses), 2)), network.voltage_min_pu[network.source_buses]
    for source, group in enumerate(network.source_group):
        if not is_running[source]:
            continue
        own_min, own_max = sources.q_mvar[source, 0], sources.q_mvar[source, 1]
        lower, upper, p_mw, current = own_min, own_max, sources.p_mw[source], sources.mva_per_pu[source]
        if sources.q_exponent[source] > 0:
            factor = square[group] ** (sources.q_exponent[source] / 2)
            lower, upper = factor * sources.nominal_q_mvar[source, 0], factor * sources.nominal_q_mvar[source, 1]
        elif current < np.inf:
            upper = np.sqrt(max(current**2 * square[group] - p_mw**2, 0.0))
            lower = -upper
            lowest_pu[group] = max(lowest_pu[group], np.hypot(p_mw, min(max(0.0, own_min), own_max)) / current)
        range_mvar[group, 0] += min(max(lower, own_min), own_max)
        range_mvar[group, 1] += min(max(upper, own_min), own_max)
    for group, bus in enumerate(network.source_buses):
        rise = np.sqrt(square[group]) - network.setpoint_pu[bus]
        lower = range_mvar[group, int(rise < -_SETPOINT_TOLERANCE_PU)]
        upper = range_mvar[group, int(rise <= _SETPOINT_TOLERANCE_PU)]
        demand[group] = complex(demand[group].real, demand[group].imag - min(max(demand[group].imag, lower), upper))
    return lowest_pu
