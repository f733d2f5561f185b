"""Export of a result as a solved MATPOWER case."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from tdopf.formats.matpower.writer import format_matpower
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.model.grid import GridHeader
from tdopf.model.shortage import subtract_shed_load
from tdopf.model.transmission import TransmissionNetwork, find_bus_indices
from tdopf.model.unit_ranges import narrow_ranges_to_units
from tdopf.verification.transmission import compute_branch_flows


def export_matpower(header: GridHeader, network: TransmissionNetwork, files: Mapping[str, bytes]) -> str:
    """Return ``network``, which has the forecast applied, at the solution in ``files``.

    Each feeder's draw is added to the served load of its bus, so the case is a solved power flow by itself.
    """
    solution = decode_transmission_solution(header, files)
    network = subtract_shed_load(network, solution.shed_mva)
    buses = network.buses
    feeder_bus = find_bus_indices(buses, header.feeder_bus_numbers)
    buses = replace(
        buses,
        load_mw=buses.load_mw + np.bincount(feeder_bus, solution.boundary_p_mw, len(buses.number)),
        load_mvar=buses.load_mvar + np.bincount(feeder_bus, solution.boundary_q_mvar, len(buses.number)),
    )
    # The writer moves end_shunt_pu to the buses, so the flows must not include it.
    flows_mva = compute_branch_flows(replace(network, branches=replace(network.branches, end_shunt_pu=None)), solution)
    generators = narrow_ranges_to_units(network.generators, solution.generator_p_mw)
    return format_matpower(replace(network, buses=buses, generators=generators), header.name, solution, flows_mva)
