"""The buses' balances in a batch of states, with one state per SIMD lane. A set of lanes is an integer of bits.

Below 1 pu, an imbalance is divided by its bus's voltage, which makes it a current. At 0 pu, no current has power.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.kernel_cache import compile_cached
from tdopf.lanes import (
    allocate_lanes,
    compare_greater,
    compute_square_root,
    convert_lanes,
    load_lanes,
    replace_lanes,
    store_lanes,
    update_max_norm,
)
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray, IntegerArray

compile_kernel = compile_cached(nogil=True, error_model="numpy", fastmath={"contract"})

LaneBits = NDArray[np.uint16]
TERMINAL = np.dtype(
    [
        ("own_admittance", np.complex128),
        ("mutual_admittance", np.complex128),
        ("power_limit_squared", np.float64),
        ("current_limit_squared", np.float64),
        ("branch_end", np.uint32),  # 2 * branch + end
        ("far_position", np.uint32),
    ],
    align=True,
)
BUS = np.dtype(
    [
        ("load_mva", np.complex128),
        ("shunt_mva", np.complex128),
        ("voltage_min_pu", np.float64),
        ("voltage_max_pu", np.float64),
        ("bus", np.uint32),
        ("island", np.uint32),
        ("group", np.int32),  # -1 without a source.
    ],
    align=True,
)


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
    source_buses: IntegerArray  # The distinct buses of the sources. An index into them is a *group*.
    source_group: IntegerArray  # Per source.


class Batch(NamedTuple):
    """The network in the states' order of buses, and the work arrays of one batch.

    A *position* is an index into that order. The last axis of a float array is the lane.
    """

    position: IndexArray  # Per bus.
    buses: np.ndarray  # Of BUS, per position.
    terminal_start: IndexArray  # Per position.
    terminals: np.ndarray  # Of TERMINAL.
    bus_group: IndexArray  # Per bus; -1 without a source.
    energised_bits: LaneBits  # Per bus.
    open_bits: LaneBits  # Per branch.
    # Per branch, then per bus: the lanes in which it may exceed a limit by more than the threshold.
    suspect_bits: LaneBits
    source_demand_mva: FloatArray  # [group, (P, Q)]: what its sources must supply.
    source_square: FloatArray  # [group]: its squared voltage.
    largest_mva: FloatArray  # [(P, Q)], of the imbalances of the buses without sources.
    island_mw: FloatArray  # [island]: the sum of those imbalances.


def allocate_batch(network: Network, bus_order: IntegerArray) -> Batch:
    bus_count, branch_count = len(network.island), len(network.ends)
    if not np.array_equal(np.sort(bus_order), np.arange(bus_count)):
        raise ValueError(f"states.bus, with {len(bus_order)} entries, is no permutation of the {bus_count} buses")
    position, bus_group = np.argsort(bus_order).astype(np.int32), np.full(bus_count, -1, np.int32)
    bus_group[network.source_buses] = np.arange(len(network.source_buses))
    buses, near = np.empty(bus_count, BUS), position[network.ends.ravel()]
    for name in ("load_mva", "shunt_mva", "voltage_min_pu", "voltage_max_pu", "island"):
        buses[name] = getattr(network, name)[bus_order]
    buses["bus"], buses["group"] = bus_order, bus_group[bus_order]
    terminal_start = np.append(0, np.cumsum(np.bincount(near, minlength=bus_count))).astype(np.int32)
    terminals = np.empty(len(near), TERMINAL)
    _fill_terminals(network, position, terminal_start.copy(), terminals)
    return Batch(
        position=position,
        buses=buses,
        terminal_start=terminal_start,
        terminals=terminals,
        bus_group=bus_group,
        energised_bits=np.zeros(bus_count, np.uint16),
        open_bits=np.zeros(branch_count, np.uint16),
        suspect_bits=np.zeros(branch_count + bus_count, np.uint16),
        source_demand_mva=allocate_lanes(np.float64, len(network.source_buses), 2),
        source_square=allocate_lanes(np.float64, len(network.source_buses)),
        largest_mva=allocate_lanes(np.float64, 2),
        island_mw=allocate_lanes(np.float64, network.island_count),
    )


@compile_kernel
def _fill_terminals(network: Network, position: IndexArray, next_index: IndexArray, terminals: np.ndarray) -> None:
    for branch in range(len(network.ends)):
        for end in range(2):
            near = position[network.ends[branch, end]]
            terminal, next_index[near] = terminals[next_index[near]], next_index[near] + 1
            terminal.own_admittance = network.admittance[branch, end, end]
            terminal.mutual_admittance = network.admittance[branch, end, 1 - end]
            terminal.power_limit_squared = network.limit_mva[branch, 0] ** 2
            terminal.current_limit_squared = network.limit_mva[branch, 1 + end] ** 2
            terminal.branch_end, terminal.far_position = 2 * branch + end, position[network.ends[branch, 1 - end]]


@compile_kernel
def load_outages(batch: Batch, outages: IntegerArray, lanes: IntegerArray, is_energised: BoolArray) -> None:
    energised_bits = batch.energised_bits
    energised_bits[:], batch.open_bits[:] = 0, 0
    for index, outage in enumerate(outages):
        bit, flags = np.uint16(1 << lanes[index]), is_energised[index]
        for bus in range(len(flags)):
            energised_bits[bus] |= bit * flags[bus]
        if 0 <= outage < len(batch.open_bits):
            batch.open_bits[outage] |= bit


@compile_kernel
def sum_balances(network: Network, batch: Batch, voltage: FloatArray, overload: float, voltage_excess_pu: float) -> int:
    """Fill the results in ``batch``. Return the lanes with a voltage that is not finite, or wrongly zero or nonzero."""
    suspect_bits, branch_count = batch.suspect_bits, len(network.ends)
    terminals, open_bits, factor = batch.terminals, batch.open_bits, (1 + overload) ** 2
    zero = p_error = q_error = convert_lanes(0.0, voltage)
    suspect_bits[:], batch.island_mw[:], wrong_bits = 0, 0.0, 0
    for position in range(len(voltage)):
        record, real, imaginary = (
            batch.buses[position],
            load_lanes(voltage, 2 * position),
            load_lanes(voltage, 2 * position + 1),
        )
        bus, group = record.bus, record.group
        square, lost_bits = real * real + imaginary * imaginary, ~np.int64(batch.energised_bits[bus])
        wrong_bits |= ~(compare_greater(square, 0.0) ^ lost_bits) | ~compare_greater(np.inf, square)
        load, shunt = record.load_mva, record.shunt_mva
        p, q, total_real, total_imaginary = load.real + shunt.real * square, load.imag + shunt.imag * square, zero, zero
        for index in range(batch.terminal_start[position], batch.terminal_start[position + 1]):
            terminal = terminals[np.uint32(index)]
            branch, end = terminal.branch_end >> 1, terminal.branch_end & 1
            own, mutual, far = terminal.own_admittance, terminal.mutual_admittance, 2 * terminal.far_position
            far_real, far_imaginary = load_lanes(voltage, far), load_lanes(voltage, far + 1)
            first = own.real * real - own.imag * imaginary + mutual.real * far_real - mutual.imag * far_imaginary
            second = own.real * imaginary + own.imag * real + mutual.real * far_imaginary + mutual.imag * far_real
            bits = open_bits[branch]
            if bits != 0:
                first, second = replace_lanes(first, bits, 0.0), replace_lanes(second, bits, 0.0)
                load, shunt = network.branch_load_mva[branch, end], network.branch_shunt_mva[branch, end]
                p = replace_lanes(p, bits, p - load.real - shunt.real * square)
                q = replace_lanes(q, bits, q - load.imag - shunt.imag * square)
            total_real, total_imaginary = total_real + first, total_imaginary + second
            current = first * first + second * second
            exceeded_bits = compare_greater(current * square, factor * terminal.power_limit_squared)
            exceeded_bits |= compare_greater(current, factor * terminal.current_limit_squared)
            if exceeded_bits:
                suspect_bits[branch] |= exceeded_bits
        p = replace_lanes(p + real * total_real + imaginary * total_imaginary, lost_bits, 0.0)
        q = replace_lanes(q + imaginary * total_real - real * total_imaginary, lost_bits, 0.0)
        if group >= 0:
            store_lanes(batch.source_demand_mva, 2 * group, p)
            store_lanes(batch.source_demand_mva, 2 * group + 1, q)
            store_lanes(batch.source_square, group, square)
            suspect_bits[branch_count + bus] = ~lost_bits  # A converter can raise its lowest voltage.
            continue
        scale = replace_lanes(1.0 / compute_square_root(square), compare_greater(square, 1.0) | lost_bits, 1.0)
        p_error, q_error = update_max_norm(p_error, p * scale), update_max_norm(q_error, q * scale)
        store_lanes(batch.island_mw, record.island, load_lanes(batch.island_mw, record.island) + p)
        low_bits = compare_greater(max(record.voltage_min_pu - voltage_excess_pu, 0.0) ** 2, square)
        high_bits = compare_greater(square, (record.voltage_max_pu + voltage_excess_pu) ** 2)
        suspect_bits[branch_count + bus] = (low_bits | high_bits) & ~lost_bits
    store_lanes(batch.largest_mva, 0, p_error)
    store_lanes(batch.largest_mva, 1, q_error)
    return wrong_bits
