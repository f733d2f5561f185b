"""Attach feeders to a generated transmission network or to a given case, keeping the whole grid feasible."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from tdopf.formats.matpower import read_matpower
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import SolveError
from tdopf.solver.transmission.opf import solve_opf
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.synthetic.envelope import HOST_WINDOW
from tdopf.synthetic.feeder import GeneratedFeeder
from tdopf.synthetic.forecast_basis import TransmissionBasis
from tdopf.synthetic.hosting import FeederDemand, choose_host_buses
from tdopf.synthetic.transmission import build_network, draw_bus_loads_mw
from tdopf.synthetic.transmission_topology import build_topology
from tdopf.synthetic.transmission_witness import size_network

_LOAD_SWINGS = (0.3, 0.15, 0.08, 0.04, 0.02)


@dataclass(frozen=True, slots=True)
class Attachment:
    network: TransmissionNetwork
    demand: FeederDemand
    central_voltage_pu: FloatArray  # Per bus. The witness stays within HOST_WINDOW of it at buses with feeders.
    basis: TransmissionBasis


@dataclass(frozen=True, slots=True)
class GivenCase:
    network: TransmissionNetwork
    optimal_voltage_pu: FloatArray


def attach_to_generated_network(
    bus_count: int, feeders: Sequence[GeneratedFeeder], rng: np.random.Generator
) -> Attachment:
    topology = build_topology(bus_count, rng)
    load_mw = draw_bus_loads_mw(topology, rng)
    demand = _assign_feeders(load_mw, feeders, rng)
    network = build_network(topology, load_mw, demand.sum_draw_mva(1.0, bus_count).real, rng)
    network, central_voltage_pu = size_network(network, demand, rng)
    basis = TransmissionBasis(
        bus_number=network.buses.number,
        position=topology.position_km / topology.position_km.max(),
        load_mva=network.buses.load_mw + 1j * network.buses.load_mvar,
        load_swing=None,
        largest_generator_row=int(network.generators.p_max_mw.argmax()) + 1,
    )
    return Attachment(network, demand, central_voltage_pu, basis)


def solve_given_case(path: Path) -> GivenCase:
    network = read_matpower(path)
    if not (network.buses.load_mw[network.buses.in_service] > 0).any():
        raise InputError(f"{path}: no bus in service has a positive Pd to move into feeders")
    try:
        return GivenCase(network, _solve_voltages(network))
    except SolveError as error:
        raise InputError(f"{path}: the case has no solution without feeders: {error}") from error


def attach_to_given_case(case: GivenCase, feeders: Sequence[GeneratedFeeder], rng: np.random.Generator) -> Attachment:
    """Subtract each feeder's witness draw from its bus's load, so that the case's own optimum stays feasible.

    Forecasts scale the total at every bus by one factor, over the widest range at whose end and middle the case is
    still solvable with the feeders' buses inside their voltage windows.
    """
    network, buses, generators = case.network, case.network.buses, case.network.generators
    demand = _assign_feeders(buses.load_mw * buses.in_service, feeders, rng)
    windowed = _restrict_voltages(network, demand.bus_index, case.optimal_voltage_pu)
    swing = next((each for each in _LOAD_SWINGS if _is_solvable(windowed, [1 - each, 1 - each / 2])), 0.0)
    largest = int(np.where(generators.in_service, generators.p_max_mw, -np.inf).argmax())
    survivors = replace(generators, in_service=generators.in_service & (np.arange(len(generators.p_max_mw)) != largest))
    survives_loss = _is_solvable(replace(windowed, generators=survivors), [1, 1 - swing])

    load_mva = buses.load_mw + 1j * buses.load_mvar
    own_mva = load_mva - demand.sum_draw_mva(1.0, len(load_mva))
    network = replace(network, buses=replace(buses, load_mw=own_mva.real, load_mvar=own_mva.imag))
    position = rng.random((len(load_mva), 2))  # A MATPOWER case has no coordinates.
    basis = TransmissionBasis(buses.number, position, load_mva, swing, largest + 1 if survives_loss else None)
    return Attachment(network, demand, case.optimal_voltage_pu, basis)


def _assign_feeders(load_mw: FloatArray, feeders: Sequence[GeneratedFeeder], rng: np.random.Generator) -> FeederDemand:
    return FeederDemand(
        bus_index=choose_host_buses(load_mw, np.array([feeder.plan.peak_kw / 1000 for feeder in feeders]), rng),
        volatility=np.array([feeder.plan.volatility for feeder in feeders]),
        draw_polynomial_mva=np.array([feeder.draw_polynomial_mva for feeder in feeders], complex).reshape(-1, 3),
    )


def _restrict_voltages(network: TransmissionNetwork, hosts: IndexArray, central_pu: FloatArray) -> TransmissionNetwork:
    low, high = network.buses.voltage_min_pu.copy(), network.buses.voltage_max_pu.copy()
    low[hosts] = np.maximum(low, central_pu * (1 - HOST_WINDOW))[hosts]
    high[hosts] = np.minimum(high, central_pu * (1 + HOST_WINDOW))[hosts]
    return replace(network, buses=replace(network.buses, voltage_min_pu=low, voltage_max_pu=high))


def _is_solvable(network: TransmissionNetwork, load_scales: list[float]) -> bool:
    buses = network.buses
    try:
        for scale in load_scales:
            scaled = replace(buses, load_mw=scale * buses.load_mw, load_mvar=scale * buses.load_mvar)
            _solve_voltages(replace(network, buses=scaled))
    except SolveError:
        return False
    return True


def _solve_voltages(network: TransmissionNetwork) -> FloatArray:
    return solve_opf(MasterProblem(network)).point.iterate.voltage.copy()
