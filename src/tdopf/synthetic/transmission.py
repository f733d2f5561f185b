"""Loads, generators and parallel circuits on a transmission topology. The witness then sets the final limits."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.transmission import Branches, Buses, Generators, TransmissionNetwork
from tdopf.synthetic.envelope import LEVEL_MAX
from tdopf.synthetic.transmission_topology import BASE_MVA, VOLTAGE_LEVELS, Topology

_FIRM_RESERVE = 1.2  # Capacity without the largest generator, over the demand at LEVEL_MAX.
_GENERATORS_PER_BUS = np.array([0.12, 0.3, 0.25])  # By voltage level.
_RELATIVE_CAPACITY = np.array([1.0, 3.0, 7.0])
# Share of units, then the range of prices in $/MWh: wind and hydro, nuclear, coal, combined cycle, peakers.
_FUELS = np.array([(0.15, 0, 5), (0.05, 8, 12), (0.2, 18, 28), (0.35, 25, 42), (0.25, 45, 110)])


def draw_bus_loads_mw(topology: Topology, rng: np.random.Generator) -> FloatArray:
    """Return the daily peak of each bus's own load."""
    load_mw = np.round(rng.lognormal(np.log(8), 0.8, len(topology.level_index)), 2)
    return load_mw * (topology.level_index == 0) * (np.arange(len(load_mw)) % 4 > 0)


def build_network(
    topology: Topology, load_mw: FloatArray, feeder_load_mw: FloatArray, rng: np.random.Generator
) -> TransmissionNetwork:
    """Return a network whose generators and circuits can serve both loads, which are given per bus."""
    bus_count = len(load_mw)
    demand_mw = LEVEL_MAX * (load_mw + feeder_load_mw)
    generators = _create_generators(topology, demand_mw.sum(), rng)
    capacity_mw = np.bincount(generators.bus_index, generators.p_max_mw, bus_count)
    firm_capacity_mw = np.where(capacity_mw < capacity_mw.max(), capacity_mw, 0)
    injections_mw = [each * demand_mw.sum() / each.sum() - demand_mw for each in (capacity_mw, firm_capacity_mw)]
    corridor = np.repeat(np.arange(len(topology.ends)), _count_circuits(topology, np.column_stack(injections_mw)))

    ends = topology.ends[corridor]
    is_transformer = np.diff(topology.level_index[topology.ends]).ravel() != 0
    tap_ratio = 1 + 0.005 * rng.integers(-2, 3, len(is_transformer)) * is_transformer
    branches = Branches(
        from_index=ends[:, 0],
        to_index=ends[:, 1],
        in_service=np.ones(len(ends), dtype=bool),
        resistance_pu=topology.resistance_pu[corridor].round(6),
        reactance_pu=topology.reactance_pu[corridor].round(6),
        charging_pu=topology.charging_pu[corridor].round(6),
        tap_ratio=tap_ratio[corridor],
        shift_deg=np.zeros(len(ends)),
        rating_mva=topology.rating_mva[corridor],
        angle_min_deg=np.full(len(ends), -30.0),
        angle_max_deg=np.full(len(ends), 30.0),
    )
    charging_mvar = np.bincount(ends.ravel(), np.repeat(branches.charging_pu, 2), bus_count) * BASE_MVA / 2
    buses = Buses(
        number=np.arange(1, bus_count + 1),
        in_service=np.ones(bus_count, dtype=bool),
        is_reference=np.arange(bus_count) == firm_capacity_mw.argmax(),
        load_mw=load_mw,
        load_mvar=np.round(load_mw * rng.uniform(0.15, 0.4, bus_count), 2),
        shunt_mw=np.zeros(bus_count),
        shunt_mvar=np.round(0.2 * demand_mw * (demand_mw > 25) - 0.6 * charging_mvar * (topology.level_index == 2)),
        base_kv=np.array([level.base_kv for level in VOLTAGE_LEVELS], dtype=float)[topology.level_index],
        voltage_min_pu=np.full(bus_count, 0.95),
        voltage_max_pu=np.full(bus_count, 1.05),
    )
    return TransmissionNetwork(BASE_MVA, buses, generators, branches)


def _create_generators(topology: Topology, demand_mw: float, rng: np.random.Generator) -> Generators:
    weight = _GENERATORS_PER_BUS[topology.level_index]
    count = max(6, round(weight.sum()))
    bus_index = np.sort(rng.choice(len(weight), count, replace=False, p=weight / weight.sum())).astype(np.int32)
    size = _RELATIVE_CAPACITY[topology.level_index[bus_index]] * rng.lognormal(0, 0.8, count)
    p_max_mw = np.round(size * _FIRM_RESERVE * demand_mw / (size.sum() - size.max()), 2)
    _, price_min, price_max = _FUELS[rng.choice(len(_FUELS), count, p=_FUELS[:, 0])].T
    price = rng.uniform(price_min, price_max, count).round(2)
    quadratic = (price * rng.uniform(0.02, 0.2, count) / p_max_mw * (rng.random(count) < 0.7)).round(6)
    return Generators(
        bus_index=bus_index,
        in_service=np.ones(count, dtype=bool),
        p_min_mw=np.round(p_max_mw * rng.uniform(0.1, 0.3, count) * (price > 5) * (price < 45), 1),
        p_max_mw=p_max_mw,
        q_min_mvar=-0.25 * p_max_mw,
        q_max_mvar=0.4 * p_max_mw,
        cost_polynomial=np.column_stack([(0.05 * price * p_max_mw).round(2), price, quadratic]),
        segment_generator=np.zeros(0, dtype=np.int32),
        segment_slope=np.zeros(0),
        segment_intercept=np.zeros(0),
    )


def _count_circuits(topology: Topology, injections_mw: FloatArray) -> IntegerArray:
    """Add parallel circuits until no DC flow of any column of ``injections_mw`` exceeds its corridor's rating."""
    corridor_count = len(topology.ends)
    rows = np.repeat(np.arange(corridor_count), 2)
    incidence = sparse.csc_array((np.tile([1.0, -1.0], corridor_count), (rows, topology.ends.ravel())))[:, 1:]
    circuit_count = np.ones(corridor_count, dtype=np.int64)
    while True:
        flow_matrix = sparse.diags_array(circuit_count / topology.reactance_pu) @ incidence
        flow_mw = flow_matrix @ spsolve((incidence.T @ flow_matrix).tocsc(), injections_mw[1:])
        is_overloaded = np.abs(flow_mw).max(axis=1) > circuit_count * topology.rating_mva
        if not is_overloaded.any():
            return circuit_count
        circuit_count += is_overloaded
