"""Reader of MATPOWER case files."""

from pathlib import Path
from typing import NamedTuple

import numpy as np

from tdopf.formats.matpower.costs import parse_generator_costs
from tdopf.formats.matpower.dc_lines import build_dc_lines, describe_reverse_losses
from tdopf.formats.matpower.expression import Variables
from tdopf.formats.matpower.fields import (
    CAPABILITY_COLUMNS,
    COLUMNS,
    REQUIRED_COLUMN_COUNTS,
    list_refused_fields,
    list_unknown_fields,
)
from tdopf.formats.matpower.interfaces import build_interfaces
from tdopf.formats.matpower.matrix import Matrix
from tdopf.formats.matpower.reserves import build_reserves
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray
from tdopf.model.capability import compute_active_power_range
from tdopf.model.errors import InputError
from tdopf.model.islands import resolve_islands
from tdopf.model.transmission import Branches, Buses, Generators, Statuses, TransmissionNetwork

PQ_BUS, PV_BUS, REFERENCE_BUS, ISOLATED_BUS = 1, 2, 3, 4
UNLIMITED_ANGLE_DEG = 360.0
_VERSION_2_GEN_WIDTH = 21


class ImportedNetwork(NamedTuple):
    network: TransmissionNetwork
    warnings: tuple[str, ...]


def read_matpower(path: Path | str) -> TransmissionNetwork:
    """Read and validate the case file at ``path``; raise ``InputError`` with every problem."""
    try:
        text = Path(path).read_text(encoding="utf-8-sig", errors="replace")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    return parse_matpower(text, str(path))


def parse_matpower(text: str, source: str) -> TransmissionNetwork:
    """Parse and validate the text of a case; ``source`` names it in error messages."""
    return import_matpower(text, source).network


def import_matpower(text: str, source: str) -> ImportedNetwork:
    """Return what ``parse_matpower`` does, with warnings about data that does not take effect."""
    return convert_case(evaluate_case(text, source), source)


def convert_case(fields: Variables, source: str) -> ImportedNetwork:
    """Validate and convert the ``fields`` of a case structure."""
    problems, warnings = ProblemList(source), []
    arrays = _check_structure(fields, problems)
    problems.raise_if_any()
    for problem in list_refused_fields(fields):
        problems.add(problem)
    if unknown := list_unknown_fields(fields):
        warnings.append(f"fields that MATPOWER does not define are ignored: mpc.{', mpc.'.join(unknown)}")
    if _get_version(fields) == "1":
        warnings += _remove_version_1_results(arrays)

    buses = _build_buses(Matrix("bus", arrays["bus"], problems))
    generators = _build_generators(Matrix("gen", arrays["gen"], problems), arrays["gencost"], buses, problems)
    branches = _build_branches(Matrix("branch", arrays["branch"], problems), buses)
    dc_lines = build_dc_lines(fields, buses, problems)
    statuses = Statuses(
        buses.in_service,
        Matrix("gen", arrays["gen"], problems)["status"] > 0,
        Matrix("branch", arrays["branch"], problems)["status"] > 0,
        None if dc_lines is None else Matrix("dcline", arrays["dcline"], problems)["status"] > 0,
    )
    base_mva = arrays["baseMVA"].item()
    network = TransmissionNetwork(
        base_mva,
        buses,
        generators,
        branches,
        dc_lines=dc_lines,
        statuses=statuses,
        reserves=build_reserves(fields, arrays["gen"], problems),
        interfaces=build_interfaces(fields, len(arrays["branch"]), problems),
    )
    try:
        network = resolve_islands(network, source)
    except InputError as error:
        problems.extend(error)
    problems.raise_if_any()
    warnings += _describe_free_loads(generators) + describe_reverse_losses(dc_lines)
    return ImportedNetwork(network, tuple(f"{source}: {warning}" for warning in warnings))


def _get_version(fields: Variables) -> str:
    """Without ``mpc.version``, MATPOWER infers the version from the width of ``gen``."""
    if "version" not in fields:
        return "1" if np.shape(fields.get("gen", ""))[1:] < (_VERSION_2_GEN_WIDTH,) else "2"
    version = fields["version"]
    return version if isinstance(version, str) else " ".join(f"{value:g}" for value in version.ravel())


def _remove_version_1_results(arrays: dict[str, FloatArray]) -> list[str]:
    """Remove the columns that version 2 would read as limits; return a warning if they may have been meant so."""
    has_angle_columns = arrays["branch"].shape[1] == COLUMNS["branch"].index("angmax") + 1
    for name in ("gen", "branch"):
        arrays[name] = arrays[name][:, : REQUIRED_COLUMN_COUNTS[name]]
    warning = "the case has format version 1, so columns 12 and 13 of mpc.branch are not angle limits"
    return [f"{warning}; add mpc.version = '2' if they are"] if has_angle_columns else []


def _check_structure(fields: Variables, problems: ProblemList) -> dict[str, FloatArray]:
    arrays = {name: value for name, value in fields.items() if isinstance(value, np.ndarray)}
    if (version := _get_version(fields)) not in ("1", "2"):
        problems.add(f"mpc.version is {version}; expected 1 or 2")
    for name in ("baseMVA", "bus", "gen", "branch", "gencost"):
        if name not in arrays or (arrays[name].size == 0 and name != "branch"):
            problems.add(f"mpc.{name} is missing, empty or not numeric")
        elif len(arrays[name]) and arrays[name].shape[1] < (width := REQUIRED_COLUMN_COUNTS.get(name, 0)):
            problems.add(f"mpc.{name} has {arrays[name].shape[1]} columns; expected at least {width}")
        elif name == "baseMVA" and not (arrays[name].size == 1 and 0 < arrays[name].item() < np.inf):
            problems.add(f"mpc.baseMVA is {arrays[name].squeeze()}; expected one positive number")
    return arrays


def _build_buses(bus: Matrix) -> Buses:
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


def _build_generators(gen: Matrix, gencost: FloatArray, buses: Buses, problems: ProblemList) -> Generators:
    bus_index = gen.find_buses("bus", buses)
    gen.check_finite("status")
    gen.checked_rows = (gen["status"] > 0) & buses.in_service[bus_index]
    gen.check_interval("Pmin", "Pmax")
    gen.check_interval("Qmin", "Qmax")
    cost, reactive_cost, has_invalid_cost = parse_generator_costs(gencost, gen.checked_rows, problems)
    generators = Generators(
        bus_index=bus_index,
        in_service=gen.checked_rows,
        p_min_mw=gen["Pmin"],
        p_max_mw=gen["Pmax"],
        q_min_mvar=gen["Qmin"],
        q_max_mvar=gen["Qmax"],
        cost_polynomial=cost.polynomial,
        segment_generator=cost.segment_owner,
        segment_slope=cost.segment_slope,
        segment_intercept=cost.segment_intercept,
        capability_curve=_build_capability_curves(gen),
        q_per_p=_compute_load_power_factors(gen),
        reactive_cost=reactive_cost,
        is_locked_out=has_invalid_cost if has_invalid_cost.any() else None,
    )
    lowest, highest = compute_active_power_range(generators)
    gen.report_rows(
        (gen["Pmin"] <= gen["Pmax"]) & (gen["Qmin"] <= gen["Qmax"]) & ~(lowest <= highest),
        "no output within Pmin {Pmin}, Pmax {Pmax}, Qmin {Qmin} and Qmax {Qmax} is on or inside the capability curve",
    )
    return generators


def _build_capability_curves(gen: Matrix) -> FloatArray | None:
    gen.check_finite(*CAPABILITY_COLUMNS)
    curve = np.column_stack([gen[column] for column in CAPABILITY_COLUMNS])
    is_trivial = (curve[:, 2:] == gen["Qmin"][:, None]).all(axis=1) & (gen["Qmin"] == gen["Qmax"])
    has_curve = curve[:, :2].any(axis=1) & ~is_trivial
    gen.report_rows(has_curve & (gen["Pc1"] == gen["Pc2"]), "Pc1 and Pc2 are both {Pc1}; set both to 0 for no curve")
    gen.report_rows(
        has_curve & (gen["Qc1max"] <= gen["Qc1min"]) & (gen["Qc2max"] <= gen["Qc2min"]),
        "the capability curve has no reactive range at Pc1 {Pc1} or Pc2 {Pc2}; set both to 0 for no curve",
    )
    return np.where(has_curve[:, None], curve, 0.0) if has_curve.any() else None


def _compute_load_power_factors(gen: Matrix) -> FloatArray | None:
    """Return ``q_per_p``. A dispatchable load keeps the ratio of its one nonzero Q limit to ``Pmin``."""
    is_tied = (gen["Pmax"] == 0) & (gen["Pmin"] < 0) & ((gen["Qmin"] == 0) != (gen["Qmax"] == 0))
    with np.errstate(all="ignore"):
        ratio = (gen["Qmin"] + gen["Qmax"]) / gen["Pmin"]
    is_finite = np.isfinite(ratio) & np.isfinite(gen["Pmin"])
    gen.report_rows(is_tied & ~is_finite, "a dispatchable load needs finite limits, which define its power factor")
    return np.where(is_tied & is_finite, ratio, np.nan) if is_tied.any() else None


def _describe_free_loads(generators: Generators) -> list[str]:
    """MATPOWER refuses these generators, but PGLib has them."""
    is_load = generators.in_service & (generators.p_max_mw == 0) & (generators.p_min_mw < 0)
    rows = np.flatnonzero(is_load & (generators.q_min_mvar != 0) & (generators.q_max_mvar != 0))
    warning = f"{len(rows)} dispatchable load(s) have a free power factor, because neither Qmin nor Qmax is 0"
    return [f"{warning}; the first is gen {rows[0] + 1}"] if len(rows) else []


def _build_branches(branch: Matrix, buses: Buses) -> Branches:
    from_index, to_index = branch.find_buses("fbus", buses), branch.find_buses("tbus", buses)
    branch.check_finite("status")
    branch.checked_rows = (branch["status"] > 0) & buses.in_service[from_index] & buses.in_service[to_index]
    branch.check_finite("r", "x", "b", "ratio", "angle")
    branch.check_interval("angmin", "angmax")
    branch.report_rows((branch["r"] == 0) & (branch["x"] == 0), "zero impedance (r and x are both 0)")
    branch.report_rows(branch["fbus"] == branch["tbus"], "both ends are on the same bus")
    branch.report_rows(~(branch["rateA"] >= 0), "rateA is {rateA}; expected a positive number, or 0 for no limit")
    branch.report_rows(branch["ratio"] < 0, "ratio is {ratio}; expected a positive number, or 0 for a line")
    ratings_mva = [np.where(branch["rateA"] == 0, np.inf, branch["rateA"])]
    for name in ("rateB", "rateC"):
        branch.report_rows(branch[name] < 0, f"{name} is {{{name}}}; expected a positive number, or 0 for none")
        ratings_mva.append(np.where(branch[name] > 0, branch[name], ratings_mva[-1]))
    has_emergency_rating = ((branch["rateB"] > 0) | (branch["rateC"] > 0)).any()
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
        rating_mva=ratings_mva[0],
        emergency_rating_mva=np.column_stack(ratings_mva[1:]) if has_emergency_rating else None,
        angle_min_deg=np.where(is_unlimited | (branch["angmin"] <= -UNLIMITED_ANGLE_DEG), -np.inf, branch["angmin"]),
        angle_max_deg=np.where(is_unlimited | (branch["angmax"] >= UNLIMITED_ANGLE_DEG), np.inf, branch["angmax"]),
    )
