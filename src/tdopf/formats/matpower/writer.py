"""Writer of MATPOWER version 2 case files, unsolved or solved."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from tdopf.formats.matpower.costs import build_cost_matrix, build_gencost
from tdopf.formats.matpower.fields import CAPABILITY_COLUMNS, COLUMNS, REQUIRED_COLUMN_COUNTS
from tdopf.formats.matpower.reader import ISOLATED_BUS, PQ_BUS, PV_BUS, REFERENCE_BUS, UNLIMITED_ANGLE_DEG
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.model.branch_ratings import RATING_NAMES, compute_end_limits, select_rating
from tdopf.model.converter_limits import freeze_reactive_ranges
from tdopf.model.curve_fitting import fit_capability_lines
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Interfaces, Reserves, TransmissionNetwork, get_statuses

_COST_COLUMNS = ("model", "startup", "shutdown", "n")


def write_matpower(path: Path, network: TransmissionNetwork) -> None:
    """Write ``network`` to ``path`` with a flat start."""
    path.write_text(format_matpower(network, path.stem), encoding="utf-8")


def format_matpower(
    network: TransmissionNetwork,
    name: str,
    solution: TransmissionSolution | None = None,
    branch_flows_mva: tuple[ComplexArray, ComplexArray] | None = None,
) -> str:
    """Return the text of a case whose numbers read back exactly.

    ``solution`` fills the voltages, the dispatch and the bus prices. ``branch_flows_mva`` holds the power into the
    from and to ends of each branch.
    """
    if solution is None:
        network = _restore_statuses(network)
    network = freeze_reactive_ranges(network, network.buses.voltage_min_pu if solution is None else solution.voltage_pu)
    network = replace(network, generators=fit_capability_lines(network.generators, solution))
    function_name = re.sub(r"^(?![A-Za-z])", "case_", re.sub(r"\W", "_", name, flags=re.ASCII))
    return "\n".join(
        (
            f"function mpc = {function_name}\nmpc.version = '2';\nmpc.baseMVA = {_format_number(network.base_mva)};\n",
            _format_columns("bus", _build_bus_columns(network, solution)),
            _format_columns("gen", _build_generator_columns(network, solution)),
            _format_columns("branch", _build_branch_columns(network, solution, branch_flows_mva)),
            _format_matrix("gencost", _COST_COLUMNS, build_gencost(network.generators)),
            *_format_dc_lines(network, solution),
            *_format_reserves(network.reserves),
            *_format_interfaces(network.interfaces),
        )
    )


def _restore_statuses(network: TransmissionNetwork) -> TransmissionNetwork:
    """Return ``network`` with the own status of each element at a de-energised bus in its ``in_service``."""
    own, is_dead = get_statuses(network), ~network.buses.in_service

    def restore_rows(table: Any, status: Any, *bus_indices: IndexArray) -> Any:
        return replace(table, in_service=np.where(is_dead[np.array(bus_indices)].any(axis=0), status, table.in_service))

    generators, branches, lines = network.generators, network.branches, network.dc_lines
    return replace(
        network,
        buses=replace(network.buses, in_service=own.buses),
        generators=restore_rows(generators, own.generators, generators.bus_index),
        branches=restore_rows(branches, own.branches, branches.from_index, branches.to_index),
        dc_lines=lines and restore_rows(lines, own.dc_lines, lines.from_index, lines.to_index),
    )


def _fill_required_columns(field: str, value: float) -> dict[str, ArrayLike]:
    return dict.fromkeys(COLUMNS[field][: REQUIRED_COLUMN_COUNTS[field]], value)


def _build_bus_columns(network: TransmissionNetwork, solution: TransmissionSolution | None) -> dict[str, ArrayLike]:
    buses, generators = network.buses, network.generators
    bus_type = np.full(len(buses.number), PQ_BUS)
    bus_type[generators.bus_index[generators.in_service]] = PV_BUS
    bus_type[buses.is_reference] = REFERENCE_BUS
    bus_type[~buses.in_service] = ISOLATED_BUS
    columns: dict[str, ArrayLike] = _fill_required_columns("bus", 1)
    columns.update(bus_i=buses.number, type=bus_type, Pd=buses.load_mw, Qd=buses.load_mvar, Va=0)
    shunt_mva, branches = buses.shunt_mw + 1j * buses.shunt_mvar, network.branches
    if branches.end_shunt_pu is not None:  # The format has no such columns in mpc.branch.
        ends = np.column_stack([branches.from_index, branches.to_index])[branches.in_service]
        np.add.at(shunt_mva, ends, network.base_mva * branches.end_shunt_pu[branches.in_service])
    columns.update(Gs=shunt_mva.real, Bs=shunt_mva.imag, baseKV=buses.base_kv)
    columns.update(Vmax=buses.voltage_max_pu, Vmin=buses.voltage_min_pu)
    if solution is not None:
        columns.update(Vm=solution.voltage_pu, Va=solution.angle_deg, lam_P=solution.price_per_mwh)
    return columns


def _build_generator_columns(
    network: TransmissionNetwork, solution: TransmissionSolution | None
) -> dict[str, ArrayLike]:
    generators = network.generators
    columns: dict[str, ArrayLike] = _fill_required_columns("gen", 0)
    columns.update(bus=network.buses.number[generators.bus_index], Vg=1, mBase=network.base_mva)
    columns.update(status=generators.in_service, Pmax=generators.p_max_mw, Pmin=generators.p_min_mw)
    columns.update(Qmax=generators.q_max_mvar, Qmin=generators.q_min_mvar)
    if (q_per_p := generators.q_per_p) is not None:
        # The format implies the power factor by the limits, so a changed range of P needs a matching one of Q.
        with np.errstate(all="ignore"):
            is_implied = (generators.q_min_mvar + generators.q_max_mvar) / generators.p_min_mw == q_per_p
            ends = q_per_p * np.array([generators.p_min_mw, generators.p_max_mw])
        is_kept = np.isnan(q_per_p) | (is_implied & (generators.p_max_mw == 0))
        columns.update(Qmax=np.where(is_kept, generators.q_max_mvar, ends.max(axis=0)))
        columns.update(Qmin=np.where(is_kept, generators.q_min_mvar, ends.min(axis=0)))
    if generators.capability_curve is not None:
        columns.update(zip(CAPABILITY_COLUMNS, generators.capability_curve.T, strict=True))
    if solution is not None:
        columns.update(Pg=solution.generator_p_mw, Qg=solution.generator_q_mvar)
        columns.update(Vg=solution.voltage_pu[generators.bus_index])
    return columns


def _build_branch_columns(
    network: TransmissionNetwork,
    solution: TransmissionSolution | None,
    flows_mva: tuple[ComplexArray, ComplexArray] | None,
) -> dict[str, ArrayLike]:
    branches, number = network.branches, network.buses.number
    is_line = (branches.tap_ratio == 1) & (branches.shift_deg == 0)
    columns: dict[str, ArrayLike] = _fill_required_columns("branch", 0)
    columns.update(fbus=number[branches.from_index], tbus=number[branches.to_index], status=branches.in_service)
    columns.update(r=branches.resistance_pu, x=branches.reactance_pu, b=branches.charging_pu)
    for name in RATING_NAMES[: 1 if branches.emergency_rating_mva is None else None]:
        # The format has one rating for both ends: the lower, unless the other end uses more of its own limit.
        limits_mva = compute_end_limits(
            select_rating(branches, name), None if solution is None else solution.voltage_pu
        )
        used_mva = 0.0 if flows_mva is None else np.minimum(np.abs(flows_mva).T, limits_mva).max(axis=1)
        rating_mva = np.maximum(limits_mva.min(axis=1), used_mva)
        columns[f"rate{name}"] = np.where(np.isinf(rating_mva), 0, rating_mva)
    columns.update(ratio=np.where(is_line, 0, branches.tap_ratio), angle=branches.shift_deg)
    columns.update(angmin=np.maximum(branches.angle_min_deg, -UNLIMITED_ANGLE_DEG))
    columns.update(angmax=np.minimum(branches.angle_max_deg, UNLIMITED_ANGLE_DEG))
    if flows_mva is not None:
        columns.update(Pf=flows_mva[0].real, Qf=flows_mva[0].imag, Pt=flows_mva[1].real, Qt=flows_mva[1].imag)
    return columns


def _format_dc_lines(network: TransmissionNetwork, solution: TransmissionSolution | None) -> list[str]:
    if (lines := network.dc_lines) is None:
        return []
    columns, number = _fill_required_columns("dcline", 0), network.buses.number
    columns.update(fbus=number[lines.from_index], tbus=number[lines.to_index], status=lines.in_service, Vf=1, Vt=1)
    columns.update(Pmin=lines.p_min_mw, Pmax=lines.p_max_mw, loss0=lines.loss_mw, loss1=lines.loss_per_mw)
    columns.update(zip(("QminF", "QminT", "QmaxF", "QmaxT"), (*lines.q_min_mvar.T, *lines.q_max_mvar.T), strict=True))
    if solution is not None and solution.dc_line_power is not None:
        columns.update(zip(("Pf", "Pt", "Qf", "Qt"), solution.dc_line_power.T, strict=True))
        columns.update(Vf=solution.voltage_pu[lines.from_index], Vt=solution.voltage_pu[lines.to_index])
    costs = build_cost_matrix((lines.cost, lines.p_min_mw, lines.p_max_mw))
    comment = "% MATPOWER and PYPOWER ignore mpc.dcline until mpc = toggle_dcline(mpc, 'on')."
    return [comment, _format_columns("dcline", columns), _format_matrix("dclinecost", _COST_COLUMNS, costs)]


def _format_reserves(reserves: Reserves | None) -> list[str]:
    if reserves is None:
        return []
    return [
        "% MATPOWER and PYPOWER ignore mpc.reserves until mpc = toggle_reserves(mpc, 'on').",
        _format_matrix("reserves.zones", ["zone by generator"], reserves.is_member.astype(float)),
        _format_columns("reserves.req", {"MW": reserves.requirement_mw}),
        _format_columns("reserves.cost", {"$/MWh": reserves.cost_per_mwh}),
        _format_columns("reserves.qty", {"MW": reserves.max_mw}),
    ]


def _format_interfaces(interfaces: Interfaces | None) -> list[str]:
    """An interface keeps its name only if all names are numbers."""
    if interfaces is None:
        return []
    is_numbered = all(re.fullmatch("0|[1-9][0-9]{0,14}", name) for name in interfaces.names)
    number = np.array(interfaces.names, float) if is_numbered else np.arange(len(interfaces.names)) + 1
    branch = interfaces.sign * (interfaces.branch_index + 1)
    return [
        "% MATPOWER and PYPOWER ignore mpc.if until mpc = toggle_iflims(mpc, 'on').",
        _format_columns("if.map", {"ifnum": number[interfaces.interface_index], "branchidx": branch}),
        _format_columns("if.lims", {"ifnum": number, "lower": interfaces.flow_min_mw, "upper": interfaces.flow_max_mw}),
    ]


def _format_columns(field: str, columns: Mapping[str, ArrayLike]) -> str:
    return _format_matrix(field, list(columns), np.column_stack(np.broadcast_arrays(*columns.values())))


def _format_matrix(field: str, column_names: Sequence[str], matrix: FloatArray) -> str:
    heading = "\t".join(column_names)
    rows = "".join("\t" + "\t".join(map(_format_number, row)) + ";\n" for row in matrix.tolist())
    return f"%\t{heading}\nmpc.{field} = [\n{rows}];\n"


def _format_number(value: float) -> str:
    return repr(float(value)).removesuffix(".0").replace("inf", "Inf").replace("nan", "NaN")
