"""Ipopt from a published result, which shows whether that result is a local minimum."""

import numpy as np

from tdopf.formats.result.decoding import decode_feeder_tables, decode_transmission_tables
from tdopf.model.result import build_feeder_solution, build_transmission_solution
from testbed.oracle.feeder import FeederModel
from testbed.oracle.monolithic import CombinedModel, CombinedSolution

_EDGE_TOLERANCE_PU = 1e-6  # A load this near to an edge is on it.
_EDGE_WIDTH_PU = 1e-15
_START_OPTIONS = {"mu_init": 1e-5, "bound_mult_init_method": "mu-based", "constr_mult_init_max": 1e12} | dict.fromkeys(
    ("bound_push", "bound_frac", "slack_bound_push", "slack_bound_frac"), 1e-9
)


def decode_combined_solution(grid, files):
    tables, feeder_tables = decode_transmission_tables(files), decode_feeder_tables(files, grid.header.feeder_names)
    return CombinedSolution(
        build_transmission_solution(tables),
        [build_feeder_solution(feeder_tables[name]) for name in grid.header.feeder_names],
        np.column_stack([tables["boundaries"][name] for name in ("vm_pu", "p_mw", "q_mvar")]),
    )


def solve_adjacent_regions(origin, network, feeders, conditions, pricings=None, **options):
    """Return Ipopt's optima from the ``CombinedSolution`` ``origin``, which is a local minimum if none is cheaper.

    Each load is confined to its side of its edges, so the problem is smooth without an approximation. Loads on an edge
    are solved once below it and once above. Those two solves bound each one's subgradient from both sides.
    """
    is_on_edge = origin.compute_edge_distance_pu(feeders) <= _EDGE_TOLERANCE_PU
    rows = list(zip(feeders, conditions, pricings or [None] * len(feeders), origin.feeders, strict=True))
    results = []
    for offset_pu in (-_EDGE_TOLERANCE_PU, _EDGE_TOLERANCE_PU) if is_on_edge else (0.0,):
        models = [
            FeederModel(feeder, each, _EDGE_WIDTH_PU, pricing, (solution.voltage_pu, offset_pu))
            for feeder, each, pricing, solution in rows
        ]
        combined = CombinedModel(network, feeders, conditions, models)
        master_x = _compute_transmission_variables(combined.master, network, origin)
        x = np.concatenate([master_x, *map(FeederModel.compute_variables, models, origin.feeders, origin.boundaries)])
        results.append(combined.build_result([combined.run_ipopt({"x0": x}, _START_OPTIONS | options)]))
    return results


def _compute_transmission_variables(program, network, origin):
    """Epigraphs and DC lines keep their default start."""
    x, solution = program.start.copy(), origin.transmission
    for name, values in (
        ("voltage", solution.voltage_pu),
        ("angle", np.radians(solution.angle_deg)),
        ("p", solution.generator_p_mw / network.base_mva),
        ("q", solution.generator_q_mvar / network.base_mva),
        ("boundary", origin.boundaries.ravel()),
    ):
        x[program.variables[name].indices] = values
    return x
