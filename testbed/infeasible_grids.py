"""Generated grids that one deliberate change makes infeasible without a forecast."""

import csv
from dataclasses import replace

import numpy as np

from tdopf.formats.matpower.reader import read_matpower
from tdopf.formats.matpower.writer import write_matpower
from tdopf.synthetic.feeder_plan import plan_feeders
from testbed.grids import write_csv
from testbed.random_grids import write_planned_grid

_EXPECTED_PHRASES = {
    "feeder_voltage": ("node ", " voltage_m"),
    "feeder_current": ("line.", "above its rating x ampacity_scale 0.01"),
    "exclusive_windows": ("exclude each other", "below voltage_min_pu", "above voltage_max_pu"),
    "branch_rating": ("branch.", "MVA above the rating"),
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
