"""The solve of some islands by themselves, whose verdict is the evidence that they cannot balance."""

from dataclasses import fields, replace
from typing import Any

import numpy as np

from tdopf.model.arrays import BoolArray, IntegerArray
from tdopf.model.islands import resolve_islands
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.model.unbalanced_islands import find_interfaces, remove_interface_limits
from tdopf.solver.interface import InfeasibleError, SolveError
from tdopf.solver.transmission_only import solve_transmission

_AMPLE_MVA = 1e4
_COST_POLYNOMIAL = (0.0, 10.0, 1e-3)  # Any will do that is far below the price of shed load.
# The value of each optional column of ``Generators`` in a row to which it does not apply; otherwise 0.
_ABSENT_VALUES: dict[str, Any] = {
    "q_per_p": np.nan,
    "nominal_q_mvar": (-np.inf, np.inf),
    "branch_index": -1,
    **dict.fromkeys(("terminal_limit_mw", "terminal_limit_mva", "max_mva_per_pu"), np.inf),
}


def is_island_infeasible(
    policy: ShortagePolicy, network: TransmissionNetwork, is_member: BoolArray, feeder_bus: IntegerArray
) -> bool:
    """Return whether the solver finds the AC islands ``is_member`` infeasible. A solve that merely fails does not.

    Each of ``feeder_bus`` may draw or deliver any power. Any other bus takes whatever a DC line delivers.
    """
    try:
        solve_transmission(_separate_islands(network, is_member, feeder_bus), shortage=policy)
    except SolveError as error:
        return isinstance(error, InfeasibleError)
    return False


def _separate_islands(
    network: TransmissionNetwork, is_member: BoolArray, feeder_bus: IntegerArray
) -> TransmissionNetwork:
    buses, branches, lines = network.buses, network.branches, network.dc_lines
    is_far_end = np.zeros_like(is_member)
    if lines is not None:
        lines = replace(lines, in_service=lines.in_service & (is_member[lines.from_index] | is_member[lines.to_index]))
        is_far_end[np.append(lines.from_index[lines.in_service], lines.to_index[lines.in_service])] = True
    far_bus, feeder_bus = np.flatnonzero(is_far_end & ~is_member), np.unique(feeder_bus[is_member[feeder_bus]])
    in_service = network.generators.in_service & is_member[network.generators.bus_index]
    generators = _add_generators(replace(network.generators, in_service=in_service), np.append(far_bus, feeder_bus))
    buses = replace(buses, load_mw=buses.load_mw * is_member, load_mvar=buses.load_mvar * is_member)
    is_outside = branches.in_service & ~is_member[branches.from_index]
    interfaces = network.interfaces
    if interfaces is not None:
        is_inner = find_interfaces(interfaces, branches.in_service) & ~find_interfaces(interfaces, is_outside)
        interfaces = remove_interface_limits(interfaces, ~is_inner)
    branches = replace(branches, in_service=branches.in_service & ~is_outside)
    separated = TransmissionNetwork(
        network.base_mva, buses, generators, branches, dc_lines=lines, interfaces=interfaces
    )
    return resolve_islands(separated, "island", sheds_load=True)


def _add_generators(generators: Generators, bus_index: IntegerArray) -> Generators:
    """Append an ample generator at each of ``bus_index``, and give every generator the same cost."""
    added = {"bus_index": bus_index, "in_service": True, "p_max_mw": _AMPLE_MVA, "q_max_mvar": _AMPLE_MVA}
    added |= _ABSENT_VALUES | {"p_min_mw": -_AMPLE_MVA, "q_min_mvar": -_AMPLE_MVA}
    columns: dict[str, Any] = {}
    for name in (each.name for each in fields(Generators)):
        if isinstance(own := getattr(generators, name), np.ndarray):
            rows = np.full((len(bus_index), *own.shape[1:]), added.get(name, 0), own.dtype)
            columns[name] = own[:0] if name.startswith("segment_") else np.concatenate([own, rows])
    columns["cost_polynomial"] = np.tile(_COST_POLYNOMIAL, (len(columns["bus_index"]), 1))
    return replace(generators, reactive_cost=None, **columns)
