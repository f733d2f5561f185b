"""Attach feeders to a generated transmission network or to a given case, keeping the whole grid feasible."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.synthetic.feeder import GeneratedFeeder
from tdopf.synthetic.forecast_basis import TransmissionBasis
from tdopf.synthetic.given_case import GivenCase
from tdopf.synthetic.hosting import FeederDemand, choose_host_buses
from tdopf.synthetic.transmission import build_network, draw_bus_loads_mw
from tdopf.synthetic.transmission_topology import build_topology
from tdopf.synthetic.transmission_witness import size_network


@dataclass(frozen=True, slots=True)
class Attachment:
    network: TransmissionNetwork
    demand: FeederDemand
    central_voltage_pu: FloatArray  # Per bus. The witness stays within HOST_WINDOW of it at buses with feeders.
    basis: TransmissionBasis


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


def attach_to_given_case(case: GivenCase, feeders: Sequence[GeneratedFeeder], rng: np.random.Generator) -> Attachment:
    """Subtract each feeder's witness draw from its bus's load, so that the case's own optimum stays feasible.

    Forecasts scale the total at every bus by one factor, over the widest range throughout which the case is
    solvable with the feeders' buses inside their voltage windows.
    """
    network, buses, generators = case.network, case.network.buses, case.network.generators
    demand = _assign_feeders(buses.load_mw * buses.in_service, feeders, rng)
    swing = case.find_load_swing(demand.bus_index)
    largest = int(np.where(generators.in_service, generators.p_max_mw, -np.inf).argmax())
    survives_loss = all(case.is_solvable_without(largest, demand.bus_index, scale) for scale in (1, 1 - swing))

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
