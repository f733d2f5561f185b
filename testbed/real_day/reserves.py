"""Add a spinning reserve for the largest unit, and import limits that bind at the peak, to a real day's grid."""

import tomllib
from dataclasses import replace

import numpy as np
import pandas as pd
import tomli_w
from scipy import sparse
from scipy.sparse.csgraph import breadth_first_order

from tdopf.formats.matpower.reader import read_matpower
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.transmission import compute_branch_flows
from testbed.grids import write_csv

_DELIVERY_INTERVAL_COUNT = 2  # An offer is what the generator can ramp in ten minutes.
_OFFER_RANGE_PER_MWH = (0.5, 5.0)
_INTERFACE_COUNT, _CANDIDATE_COUNT, _AREA_BUS_FRACTION = 4, 200, 0.05
_LOAD_SCALE, _IMPORT_FRACTION = 0.8, 0.9


def add_reserves(directory, seed):
    """Every generator with a ramp limit offers reserve, except the largest, whose maximum is the requirement."""
    ramps, generators = _read_ramps(directory), read_matpower(directory / "transmission.m").generators
    p_max_mw = generators.p_max_mw[ramps.index]
    costs = np.random.default_rng([seed, 2]).uniform(*_OFFER_RANGE_PER_MWH, len(ramps)).round(2)
    offers = [
        {
            "zone": "system",
            "element": f"gen.{row + 1}",
            "reserve_max_mw": _DELIVERY_INTERVAL_COUNT * ramp_mw,
            "reserve_cost_per_mwh": cost,
        }
        for (row, ramp_mw), cost in zip(ramps.items(), costs, strict=True)
    ]
    del offers[p_max_mw.argmax()]
    _add_tables(directory, reserve_zones=[{"zone": "system", "requirement_mw": p_max_mw.max()}], reserve_offers=offers)


def add_interfaces(directory, seed):
    """Limit the imports of disjoint areas to 90% of those in an optimum without feeders, at 80% of the load.

    An area qualifies if its idle generators with ramp limits can replace that import. So the limits bind at the peak.
    """
    network, dispatchable = read_matpower(directory / "transmission.m"), _read_ramps(directory).index
    buses, branches, generators = network.buses, network.branches, network.generators
    scaled = replace(buses, load_mw=_LOAD_SCALE * buses.load_mw, load_mvar=_LOAD_SCALE * buses.load_mvar)
    solution = solve_transmission(replace(network, buses=scaled)).solution
    from_mw, idle_mw = compute_branch_flows(network, solution)[0].real, generators.p_max_mw - solution.generator_p_mw
    bus_count, ends = len(buses.number), np.array([branches.from_index, branches.to_index])
    graph = sparse.csr_array(
        (np.ones(branches.in_service.sum()), tuple(ends[:, branches.in_service])), (bus_count,) * 2
    )
    is_used, limits, members = np.zeros(bus_count, bool), [], []
    for center in np.random.default_rng([seed, 3]).permutation(bus_count)[:_CANDIDATE_COUNT]:
        nearest = breadth_first_order(graph, center, directed=False)[0][: int(_AREA_BUS_FRACTION * bus_count) + 1]
        is_inside = np.isin(np.arange(bus_count), nearest)
        direction = np.diff(is_inside[ends].astype(int), axis=0)[0] * branches.in_service
        import_mw, own_mw = direction @ from_mw, idle_mw[dispatchable] @ is_inside[generators.bus_index[dispatchable]]
        if len(limits) < _INTERFACE_COUNT and not is_used[nearest].any() and 0.1 * own_mw < import_mw < own_mw:
            name, is_used[nearest] = f"area{buses.number[center]}", True
            limits.append({"interface": name, "flow_max_mw": round(_IMPORT_FRACTION * import_mw)})
            rows = np.flatnonzero(direction)
            members += [
                {"interface": name, "element": f"branch.{row + 1}", "direction": direction[row]} for row in rows
            ]
    if not limits:
        raise ValueError(f"no area of {directory} imports power that its own generators could replace")
    _add_tables(directory, interfaces=limits, interface_branches=members)


def _read_ramps(directory):
    """Return the ramp limits by generator index."""
    table = pd.read_csv(directory / "generator_ramps.csv")
    return pd.Series(table.ramp_mw.to_numpy(), table.element.str.removeprefix("gen.").astype(int) - 1)


def _add_tables(directory, **rows_by_key):
    for key, rows in rows_by_key.items():
        write_csv(directory / f"{key}.csv", rows)
    path = directory / "grid.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {key: f"{key}.csv" for key in rows_by_key}))
