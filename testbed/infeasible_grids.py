"""Generated grids that one deliberate change makes infeasible, in their files or by a forecast."""

import csv
from dataclasses import replace

import numpy as np

from tdopf.formats.matpower.reader import read_matpower
from tdopf.formats.matpower.writer import write_matpower
from tdopf.model.forecast import FeederOverrides, create_empty_forecast, pack_overrides
from tdopf.solver.interface import SolveError
from tdopf.synthetic.feeder_plan import plan_feeders
from testbed.grids import write_csv, write_grid_directory
from testbed.random_grids import write_planned_grid

_EXPECTED_PHRASES = {
    "feeder_voltage": ("node ", " voltage_m"),
    "feeder_current": ("line.", "above its rating x ampacity_scale 0.01"),
    "exclusive_windows": ("exclude each other", "below voltage_min_pu", "above voltage_max_pu"),
    "branch_rating": ("branch.", "above the rating"),
    "generator_capacity": ("active power", "deficit"),
}
DEFECTS = tuple(_EXPECTED_PHRASES)


def list_missing_phrases(reason, defect, feeder_names):
    """Return the phrases that a failure's ``reason`` must contain for ``defect``, but does not."""
    return [phrase for phrase in ("infeasible:", *feeder_names, *_EXPECTED_PHRASES[defect]) if phrase not in reason]


def write_infeasible_grid(directory, defect, seed=0):
    """Write a small grid with ``defect``, and return the names of the feeders that the failure's reason must give."""
    write_planned_grid(directory, plan_feeders(6, (60, 200), seed), 20, seed)
    return inject_defect(directory, defect)


def inject_defect(directory, defect):
    """Change a generated grid of any size in place, and return the names of the feeders at fault."""
    with (directory / "feeders.csv").open() as file:
        rows = list(csv.DictReader(file))
    network = read_matpower(directory / "transmission.m")
    branches, generators = network.branches, network.generators
    hub = np.bincount([int(row["bus"]) for row in rows]).argmax()
    first, second, *_ = (row for row in rows if int(row["bus"]) == hub)
    faulty_rows = []
    match defect:
        case "feeder_voltage":  # Narrower than the feeder's own spread of voltages.
            first.update(voltage_min_pu=0.999, voltage_max_pu=1.001)
            faulty_rows = [first]
        case "feeder_current":
            first.update(ampacity_scale=0.01)
            faulty_rows = [first]
        case "exclusive_windows":  # One needs the bus near 0.92 pu and the other near 1.12; the bus allows both.
            first.update(source_ratio=float(first["source_ratio"]) * 1.1)
            second.update(source_ratio=float(second["source_ratio"]) / 1.1)
            limits = {"voltage_min_pu": 0.8, "voltage_max_pu": 1.2}
            columns = {name: np.full(len(network.buses.number), value) for name, value in limits.items()}
            network = replace(network, buses=replace(network.buses, **columns))
            faulty_rows = [first, second]
            for row in rows:
                if row not in faulty_rows:
                    row.update(voltage_min_pu=0.7, voltage_max_pu=1.3, ampacity_scale=2)
        case "branch_rating":  # The largest load without a generator cannot be reached.
            load_mw = network.buses.load_mw.copy()
            load_mw[generators.bus_index[generators.p_max_mw > 0]] = 0
            is_incident = (branches.from_index == load_mw.argmax()) | (branches.to_index == load_mw.argmax())
            rating_mva = np.where(is_incident, 0.3 * load_mw.max() / is_incident.sum(), branches.rating_mva)
            network = replace(network, branches=replace(branches, rating_mva=rating_mva))
        case "generator_capacity":
            scale = 0.7 * network.buses.load_mw.sum() / generators.p_max_mw.sum()
            generators = replace(generators, p_min_mw=scale * generators.p_min_mw, p_max_mw=scale * generators.p_max_mw)
            network = replace(network, generators=generators)
        case _:
            raise ValueError(f"defect is {defect!r}; expected one of {DEFECTS}")
    write_csv(directory / "feeders.csv", rows)
    write_matpower(directory / "transmission.m", network)
    return [row["feeder"] for row in faulty_rows]


def create_limits_forecast(grid, limits_by_feeder):
    """Return the forecast that gives each named feeder the columns of a ``limits`` row."""
    feeders = tuple(
        FeederOverrides({column: np.array([value]) for column, value in limits_by_feeder.get(name, {}).items()})
        for name in grid.header.feeder_names
    )
    return replace(create_empty_forecast(grid.header), feeders=pack_overrides(feeders))


def choose_infeasible_limits(grid, count, seed):
    """Return limits for ``count`` feeders: overloads of up to half of them, which have no DERs, and narrow bands."""
    feeders = [grid.feeders[index] for index in np.random.default_rng(seed).permutation(len(grid.feeders))]
    passive = [feeder.name for feeder in feeders if not len(feeder.circuit.ders.name)][: count // 2]
    others = [feeder.name for feeder in feeders if feeder.name not in passive][: count - len(passive)]
    scales = np.geomspace(0.02, 0.15, len(passive))
    limits = {name: {"ampacity_scale": scale} for name, scale in zip(passive, scales, strict=True)}
    return limits | {name: {"voltage_min_pu": 0.999, "voltage_max_pu": 1.001} for name in others}


def find_largest_voltage_minimum(solver, grid, feeder_name, resolution_pu):
    """Return, by bisection, the largest ``voltage_min_pu`` of one feeder with which ``solver`` publishes a result."""
    conditions = grid.feeders[grid.header.feeder_names.index(feeder_name)].conditions
    low, high = conditions.voltage_min_pu, conditions.voltage_max_pu
    while high - low > resolution_pu:
        middle, solver.warm_start, solver.initial_state = (low + high) / 2, None, None
        try:
            solver.solve_forecast(create_limits_forecast(grid, {feeder_name: {"voltage_min_pu": middle}}))
            low = middle
        except SolveError:
            high = middle
    return low


def write_meshed_grid(directory, side_count, seed):
    """Write a grid whose feeder "mesh" is a square low-voltage network with overloaded cables near its transformers."""
    rng = np.random.default_rng(seed)
    lines = [
        "New Circuit.mesh basekv=12.47 bus1=primary MVAsc3=2000 MVAsc1=2000",
        "New Linecode.cable nphases=3 r1=0.1 x1=0.08 r0=0.3 x0=0.25 c1=0 c0=0 units=km normamps=80",
    ]
    for row, column in np.ndindex(side_count, side_count):
        bus = f"b{row}_{column}"
        lines.append(f"New Load.{bus} bus1={bus} kV=0.48 kW={rng.uniform(40, 90):.1f} pf=0.95")
        if row % 3 == column % 3 == 1:
            lines.append(
                f"New Transformer.{bus} buses=[primary {bus}] conns=[delta wye] kvs=[12.47 0.48] kvas=[1500 1500] xhl=4"
            )
        for name, other_row, other_column in (("down", row + 1, column), ("across", row, column + 1)):
            if max(other_row, other_column) < side_count:
                ends = f"bus1={bus} bus2=b{other_row}_{other_column}"
                lines.append(
                    f"New Line.{name}{bus} {ends} linecode=cable length={rng.uniform(0.03, 0.06):.3f} units=km"
                )
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "mesh.dss").write_text("\n".join([*lines, "Set VoltageBases=[12.47 0.48]", "CalcVoltageBases"]))
    return write_grid_directory(directory, feeder_rows=[{"feeder": "mesh", "bus": 2, "model": "mesh.dss"}])
