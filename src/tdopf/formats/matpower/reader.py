"""Reader of MATPOWER version 2 case files."""

from pathlib import Path

import numpy as np

from tdopf.formats.matpower.costs import parse_costs
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray
from tdopf.model.errors import InputError
from tdopf.model.islands import resolve_islands
from tdopf.model.transmission import Branches, Buses, Generators, TransmissionNetwork

COLUMNS = {
    "bus": ("bus_i", "type", "Pd", "Qd", "Gs", "Bs", "area", "Vm", "Va", "baseKV", "zone", "Vmax", "Vmin"),
    "gen": ("bus", "Pg", "Qg", "Qmax", "Qmin", "Vg", "mBase", "status", "Pmax", "Pmin"),
    "branch": ("fbus", "tbus", "r", "x", "b", "rateA", "rateB", "rateC", "ratio", "angle", "status"),
}
OPTIONAL_COLUMNS = {
    "bus": (),
    "gen": ("Pc1", "Pc2", "Qc1min", "Qc1max", "Qc2min", "Qc2max"),
    "branch": ("angmin", "angmax"),
}
PQ_BUS, PV_BUS, REFERENCE_BUS, ISOLATED_BUS = 1, 2, 3, 4
UNLIMITED_ANGLE_DEG = 360.0

# Fields that change the optimal power flow, so that ignoring them would misread the case.
_UNSUPPORTED_FIELDS = {
    "dcline": "DC lines",
    "A": "user-defined constraints",
    "N": "user-defined costs",
    "if.map": "interface flow limits",
    "storage": "transmission storage units",
    "switch": "transmission switches",
}
_DC_LINE_STATUS_COLUMN = 2


class _Matrix:
    """One matrix of a case, with columns by name and checks that report by element."""

    def __init__(self, name: str, values: FloatArray, problems: ProblemList) -> None:
        names = COLUMNS[name] + OPTIONAL_COLUMNS[name]
        padded = np.zeros((len(names), len(values)))
        padded[: values.shape[1]] = values.T[: len(names)]
        self._columns = dict(zip(names, padded, strict=True))
        self._name = name
        self._problems = problems
        self.checked_rows = np.ones(len(values), bool)  # Narrowed to the rows in service once those are known.

    def __getitem__(self, column: str) -> FloatArray:
        return self._columns[column]

    def report_rows(self, is_invalid: BoolArray, template: str) -> None:
        """Report ``template``, formatted with the row's columns, for each checked row where ``is_invalid``."""
        self._problems.add_where(is_invalid & self.checked_rows, self._describe_row, template)

    def _describe_row(self, row: int, template: str) -> str:
        values = {name: f"{column[row]:.12g}" for name, column in self._columns.items()}
        label = {"bus": "bus {bus_i}", "gen": "gen {row} (bus {bus})", "branch": "branch {row} ({fbus} to {tbus})"}
        return f"{label[self._name]}: {template}".format(row=row + 1, **values)

    def check_finite(self, *columns: str) -> None:
        for column in columns:
            self.report_rows(~np.isfinite(self[column]), f"{column} is {{{column}}}; expected a finite number")

    def check_interval(self, lower: str, upper: str) -> None:
        self.report_rows(~(self[lower] < np.inf), f"{lower} is {{{lower}}}; expected a number or -Inf")
        self.report_rows(~(self[upper] > -np.inf), f"{upper} is {{{upper}}}; expected a number or Inf")
        self.report_rows(self[lower] > self[upper], f"{lower} {{{lower}}} is above {upper} {{{upper}}}")

    def find_buses(self, column: str, buses: Buses) -> IndexArray:
        order = np.argsort(buses.number)
        index = order[np.searchsorted(buses.number[order], self[column]).clip(max=len(order) - 1)]
        self.report_rows(buses.number[index] != self[column], f"{column} {{{column}}} is not in mpc.bus")
        return index.astype(np.int32)


def read_matpower(path: Path | str) -> TransmissionNetwork:
    """Read and validate the case file at ``path``; raise ``InputError`` with every problem."""
    try:
        text = Path(path).read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    return parse_matpower(text, str(path))


def parse_matpower(text: str, source: str) -> TransmissionNetwork:
    """Parse and validate the text of a case; ``source`` names it in error messages."""
    fields = evaluate_case(text, source)
    problems = ProblemList(source)
    arrays = _check_structure(fields, problems)
    problems.raise_if_any()
    for name, feature in _UNSUPPORTED_FIELDS.items():
        values = fields.get(name, np.empty((0, 0)))
        if isinstance(values, str) or (values[:, _DC_LINE_STATUS_COLUMN:][:, :1] if name == "dcline" else values).any():
            problems.add(f"mpc.{name}: {feature} are not supported")

    buses = _build_buses(_Matrix("bus", arrays["bus"], problems))
    generators = _build_generators(_Matrix("gen", arrays["gen"], problems), arrays["gencost"], buses, problems)
    branches = _build_branches(_Matrix("branch", arrays["branch"], problems), buses)
    network = TransmissionNetwork(arrays["baseMVA"].item(), buses, generators, branches)
    try:
        network = resolve_islands(network, source)
    except InputError as error:
        problems.extend(error)
    problems.raise_if_any()
    return network


def _check_structure(fields: dict[str, FloatArray | str], problems: ProblemList) -> dict[str, FloatArray]:
    arrays = {name: value for name, value in fields.items() if isinstance(value, np.ndarray)}
    version = fields.get("version", "2")
    if np.ravel(version).tolist() not in (["2"], [2]):
        problems.add(f"mpc.version is {version}; only version 2 is supported")
    for name in ("baseMVA", "bus", "gen", "branch", "gencost"):
        if name not in arrays or (arrays[name].size == 0 and name != "branch"):
            problems.add(f"mpc.{name} is missing, empty or not numeric")
        elif len(arrays[name]) and arrays[name].shape[1] < len(COLUMNS.get(name, ())):
            problems.add(f"mpc.{name} has {arrays[name].shape[1]} columns; expected at least {len(COLUMNS[name])}")
        elif name == "baseMVA" and not (arrays[name].size == 1 and 0 < arrays[name].item() < np.inf):
            problems.add(f"mpc.baseMVA is {arrays[name].squeeze()}; expected one positive number")
    return arrays


def _build_buses(bus: _Matrix) -> Buses:
    is_valid_number = (bus["bus_i"] >= 0) & (bus["bus_i"] < 2**53) & (bus["bus_i"] == np.round(bus["bus_i"]))
    bus.report_rows(~is_valid_number, "bus_i must be a non-negative integer")
    is_repeated = np.ones(len(is_valid_number), bool)
    is_repeated[np.unique(bus["bus_i"], return_index=True)[1]] = False
    bus.report_rows(is_repeated, "the bus number is defined more than once")
    is_valid_type = np.isin(bus["type"], (PQ_BUS, PV_BUS, REFERENCE_BUS, ISOLATED_BUS))
    bus.report_rows(~is_valid_type, "type is {type}; expected 1, 2, 3 or 4")
    bus.check_finite("Pd", "Qd", "Gs", "Bs", "baseKV")
    bus.checked_rows = bus["type"] != ISOLATED_BUS
    bus.check_interval("Vmin", "Vmax")
    bus.report_rows(bus["Vmax"] <= 0, "Vmax is {Vmax}; expected a positive number")
    return Buses(
        number=np.where(is_valid_number, bus["bus_i"], -1).astype(np.int64),
        in_service=bus.checked_rows,
        is_reference=bus["type"] == REFERENCE_BUS,
        load_mw=bus["Pd"],
        load_mvar=bus["Qd"],
        shunt_mw=bus["Gs"],
        shunt_mvar=bus["Bs"],
        base_kv=bus["baseKV"],
        voltage_min_pu=bus["Vmin"],
        voltage_max_pu=bus["Vmax"],
    )


def _build_generators(gen: _Matrix, gencost: FloatArray, buses: Buses, problems: ProblemList) -> Generators:
    bus_index = gen.find_buses("bus", buses)
    gen.check_finite("status")
    gen.checked_rows = (gen["status"] > 0) & buses.in_service[bus_index]
    gen.check_interval("Pmin", "Pmax")
    gen.check_interval("Qmin", "Qmax")
    is_sloped = (gen["Qc1min"] != gen["Qc2min"]) | (gen["Qc1max"] != gen["Qc2max"])
    gen.report_rows(
        is_sloped & (gen["Pc1"] != gen["Pc2"]), "PQ capability curves (Pc1 {Pc1}, Pc2 {Pc2}) are not supported"
    )
    costs = parse_costs(gencost, len(bus_index), problems)
    return Generators(bus_index, gen.checked_rows, gen["Pmin"], gen["Pmax"], gen["Qmin"], gen["Qmax"], *costs)


def _build_branches(branch: _Matrix, buses: Buses) -> Branches:
    from_index, to_index = branch.find_buses("fbus", buses), branch.find_buses("tbus", buses)
    branch.check_finite("status")
    branch.checked_rows = (branch["status"] > 0) & buses.in_service[from_index] & buses.in_service[to_index]
    branch.check_finite("r", "x", "b", "ratio", "angle")
    branch.check_interval("angmin", "angmax")
    branch.report_rows((branch["r"] == 0) & (branch["x"] == 0), "zero impedance (r and x are both 0)")
    branch.report_rows(branch["fbus"] == branch["tbus"], "both ends are on the same bus")
    branch.report_rows(~(branch["rateA"] >= 0), "rateA is {rateA}; expected a positive number, or 0 for no limit")
    branch.report_rows(branch["ratio"] < 0, "ratio is {ratio}; expected a positive number, or 0 for a line")
    is_unlimited = (branch["angmin"] == 0) & (branch["angmax"] == 0)
    return Branches(
        from_index=from_index,
        to_index=to_index,
        in_service=branch.checked_rows,
        resistance_pu=branch["r"],
        reactance_pu=branch["x"],
        charging_pu=branch["b"],
        tap_ratio=np.where(branch["ratio"] == 0, 1.0, branch["ratio"]),
        shift_deg=branch["angle"],
        rating_mva=np.where(branch["rateA"] == 0, np.inf, branch["rateA"]),
        angle_min_deg=np.where(is_unlimited | (branch["angmin"] <= -UNLIMITED_ANGLE_DEG), -np.inf, branch["angmin"]),
        angle_max_deg=np.where(is_unlimited | (branch["angmax"] >= UNLIMITED_ANGLE_DEG), np.inf, branch["angmax"]),
    )
