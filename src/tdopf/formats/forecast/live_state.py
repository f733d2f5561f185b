"""The state that a forecast gives to generators' minima, DC lines, transformers, shunts and bus voltages.

``values`` has each column per target of the transmission network. A class's row, such as ``shunt.*``, is in each of
its elements.
"""

from dataclasses import replace

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.element_index import ElementClass, select_class_columns
from tdopf.model.forecast import Forecast, override_values
from tdopf.model.grid import MIN_VOLTAGE_CHANGE_PU, GridHeader
from tdopf.model.packed_arrays import pack_slices
from tdopf.model.transmission import DcLines, TransmissionNetwork, find_bus_indices, find_negative_losses
from tdopf.model.voltage_changes import apply_voltage_change_limits

_RATIO_RANGE = (0.5, 2.0)  # Any other value is probably a tap position or a voltage.
_MAX_SHIFT_DEG = 180.0
_TOLERANCE_MW = 1e-6


def apply_live_state(
    header: GridHeader, network: TransmissionNetwork, values: dict[str, FloatArray], problems: ProblemList
) -> TransmissionNetwork:
    """``network`` must have the forecast's statuses and generator maxima."""
    network = _set_minima(network, select_class_columns(network, values, ElementClass.GEN), problems)
    _check_transformers(header, branch_columns := select_class_columns(network, values, ElementClass.BRANCH), problems)
    network = _set_taps(network, branch_columns, problems)
    network = _set_shunts(header, network, select_class_columns(network, values, ElementClass.SHUNT), problems)
    if (lines := network.dc_lines) is None:
        return network
    columns = select_class_columns(network, values, ElementClass.DCLINE)
    # Only a RAW or CGMES model has labels.
    schedule_lines = _scale_dc_schedules if header.generator_labels else _set_dc_schedules
    return replace(network, dc_lines=schedule_lines(header.transmission.dc_lines or lines, lines, columns, problems))


def _set_minima(
    network: TransmissionNetwork, columns: dict[str, FloatArray], problems: ProblemList
) -> TransmissionNetwork:
    if "p_min_mw" not in columns:
        return network
    generators = network.generators
    stated_mw, p_max_mw = np.where(generators.in_service, columns["p_min_mw"], np.nan), generators.p_max_mw
    problems.add_where(
        stated_mw > p_max_mw + _TOLERANCE_MW,
        lambda k: f"gen.{k + 1}: p_min_mw {stated_mw[k]:g} is above its maximum of {p_max_mw[k]:g} MW; give p_mw too",
    )
    p_min_mw = override_values(generators.p_min_mw, np.minimum(stated_mw, p_max_mw))
    if generators.is_scheduled is not None:
        p_min_mw = np.where(generators.is_scheduled, generators.p_min_mw, p_min_mw)
    for unit in generators.unit_ranges or ():
        rows = unit.generator_index
        if (total_mw := p_min_mw[rows].sum()) > max(unit.p_max_mw, generators.p_min_mw[rows].sum()) + _TOLERANCE_MW:
            problems.add(
                f"{', '.join(f'gen.{row + 1}' for row in rows)}: the minima add up to {total_mw:g} MW, which is above "
                f"their unit's maximum of {unit.p_max_mw:g} MW"
            )
    return replace(network, generators=replace(generators, p_min_mw=p_min_mw))


def _check_transformers(header: GridHeader, columns: dict[str, FloatArray], problems: ProblemList) -> None:
    """A MATPOWER case does not tell a line from a transformer at its nominal ratio, so any branch of it is one."""
    if not header.generator_labels:
        return
    is_transformer, reason = header.is_transformer, "it is no transformer"
    if is_transformer is None:
        branches, base_kv = header.transmission.branches, header.transmission.buses.base_kv
        is_transformer = (base_kv[branches.from_index] != base_kv[branches.to_index]) | (branches.tap_ratio != 1)
        is_transformer |= branches.shift_deg != 0
        reason = (
            "it seems to be a line; if it is a transformer, run grid add again, because an earlier release stored it"
        )
    for name in [name for name in ("setting", "shift_deg") if name in columns]:
        problems.add_where(
            ~np.isnan(columns[name]) & ~is_transformer,
            lambda k, name: f"branch.{k + 1} ({header.branch_names[k]}) takes no {name}: {reason}",
            name,
        )


def apply_measured_voltages(
    forecast: Forecast, header: GridHeader, values: dict[str, FloatArray], problems: ProblemList
) -> Forecast:
    """Add the buses' measured voltages and limits of change. Raise ``InputError`` for invalid ones."""
    if "measured_voltage_pu" not in values and "max_voltage_change_pu" not in values:
        return forecast
    buses, columns = forecast.transmission.buses, select_class_columns(forecast.transmission, values, ElementClass.BUS)
    measured_pu, change_pu = (
        columns.get(name, np.full(len(buses.number), np.nan))
        for name in ("measured_voltage_pu", "max_voltage_change_pu")
    )
    lowest, highest = _RATIO_RANGE
    problems.add_where(
        (measured_pu != 0) & ((measured_pu < lowest) | (measured_pu > highest)),
        lambda k: (
            f"bus.{buses.number[k]}: measured_voltage_pu is {measured_pu[k]:g}; expected {lowest:g} to {highest:g} pu"
        ),
    )
    problems.add_where(
        change_pu < MIN_VOLTAGE_CHANGE_PU,
        lambda k: (
            f"bus.{buses.number[k]}: max_voltage_change_pu is {change_pu[k]:g}; "
            f"expected at least {MIN_VOLTAGE_CHANGE_PU:g}"
        ),
    )
    if header.settings.max_voltage_change_pu is None and not np.isnan(change_pu).all():
        problems.add("max_voltage_change_pu needs that key in grid.toml, so that results pass on their voltages")
    problems.raise_if_any()
    feeders, feeder_pu = forecast.feeders, measured_pu[find_bus_indices(buses, header.feeder_bus_numbers)]
    if "measured_p_mw" in feeders.columns and not np.isnan(feeder_pu).all():
        starts = np.arange(len(feeders))
        feeders = replace(
            feeders, columns=feeders.columns | {"bus_voltage_pu": pack_slices(feeder_pu, starts, starts + 1)}
        )
    forecast = replace(forecast, feeders=feeders, measured_voltage_pu=measured_pu, max_voltage_change_pu=change_pu)
    return apply_voltage_change_limits(forecast, header.settings)


def _set_taps(
    network: TransmissionNetwork, columns: dict[str, FloatArray], problems: ProblemList
) -> TransmissionNetwork:
    branches, (lowest, highest) = network.branches, _RATIO_RANGE
    if (ratio := columns.get("setting")) is not None:
        problems.add_where(
            (ratio < lowest) | (ratio > highest),
            lambda k: f"branch.{k + 1}: setting is {ratio[k]:g}; expected a ratio from {lowest:g} to {highest:g} pu",
        )
        branches = replace(branches, tap_ratio=override_values(branches.tap_ratio, ratio))
    if (shift_deg := columns.get("shift_deg")) is not None:
        problems.add_where(
            abs(shift_deg) > _MAX_SHIFT_DEG,
            lambda k: f"branch.{k + 1}: shift_deg is {shift_deg[k]:g}; expected at most {_MAX_SHIFT_DEG:g} either way",
        )
        branches = replace(branches, shift_deg=override_values(branches.shift_deg, shift_deg))
    return replace(network, branches=branches)


def _set_shunts(
    header: GridHeader, network: TransmissionNetwork, columns: dict[str, FloatArray], problems: ProblemList
) -> TransmissionNetwork:
    """The part of a bus's shunt that is on a branch's side of its breaker follows that branch instead."""
    buses, branches = network.buses, network.branches
    in_service, scale, q_mvar = (
        columns.get(name, np.full(len(buses.number), np.nan)) for name in ("in_service", "scale", "q_mvar")
    )
    if not (is_stated := ~np.isnan([in_service, scale, q_mvar]).all(axis=0)).any():
        return network
    attached_mva = np.zeros(len(buses.number), complex)
    if branches.bus_shunt_mva is not None:
        np.add.at(attached_mva, np.column_stack([branches.from_index, branches.to_index]), branches.bus_shunt_mva)
    own_mva = buses.shunt_mw + 1j * buses.shunt_mvar - attached_mva

    def report_rows(is_invalid: BoolArray, text: str) -> None:
        if not is_stated.all():  # Otherwise the row is shunt.*, which applies where it can.
            problems.add_where(is_invalid, lambda k: f"shunt.{buses.number[k]}: {text}")

    is_absent = (abs(own_mva) < _TOLERANCE_MW) & np.isnan(q_mvar) & (in_service != 0) & (scale != 0)
    report_rows(is_stated & is_absent, "the model has no shunt in service at this bus; give its q_mvar")
    if buses.has_open_shunt is not None:
        is_returning = (in_service > 0) & np.isnan(q_mvar) & (scale != 0) & buses.has_open_shunt
        problems.add_where(  # Also for shunt.*, since ignoring it would leave that shunt open.
            is_returning & (is_stated.all() | ~is_absent),
            lambda k: (
                f"shunt.{buses.number[k]}: in_service cannot close a shunt that is out of service in the model; "
                "give the bus's total q_mvar"
            ),
        )
    is_joined = np.isin(buses.number, [group[0] for group in header.joined_bus_numbers])
    report_rows(is_stated & is_joined, "closed switches join several numbered buses; list only one in bus_numbers")
    own_mva = own_mva * override_values(1.0, scale)
    own_mva = np.where(in_service == 0, 0, own_mva.real + 1j * override_values(own_mva.imag, q_mvar))
    shunt_mva = np.where(is_stated, own_mva + attached_mva, buses.shunt_mw + 1j * buses.shunt_mvar)
    buses = replace(buses, shunt_mw=shunt_mva.real.copy(), shunt_mvar=shunt_mva.imag.copy())
    if (highest_pu := buses.shunt_voltage_max_pu) is not None:
        buses = replace(buses, shunt_voltage_max_pu=np.where(is_stated & (shunt_mva == 0), np.inf, highest_pu))
    return replace(network, buses=buses)


def _get_schedules(lines: DcLines, columns: dict[str, FloatArray]) -> FloatArray:
    return np.where(lines.in_service, columns.get("p_mw", np.nan), np.nan)


def _set_dc_schedules(own: DcLines, lines: DcLines, columns: dict[str, FloatArray], problems: ProblemList) -> DcLines:
    """A schedule must be within the line's limits, unless those are equal, and so are a schedule themselves."""
    p_mw = _get_schedules(lines, columns)
    limit_mw = np.where(p_mw < 0, p_mw - lines.loss_mw - lines.loss_per_mw * p_mw, p_mw)  # At the sending end.
    is_outside = (limit_mw < own.p_min_mw - _TOLERANCE_MW) | (limit_mw > own.p_max_mw + _TOLERANCE_MW)
    problems.add_where(
        is_outside & (own.p_min_mw < own.p_max_mw),
        lambda k: (
            f"dcline.{k + 1}: p_mw is {p_mw[k]:g}, but its limits at the sending end are {own.p_min_mw[k]:g} to "
            f"{own.p_max_mw[k]:g} MW"
        ),
    )
    p_min_mw, p_max_mw = override_values(np.array([lines.p_min_mw, lines.p_max_mw]), limit_mw)
    return replace(lines, p_min_mw=p_min_mw, p_max_mw=p_max_mw)


def check_dc_losses(network: TransmissionNetwork, problems: ProblemList) -> None:
    """Raise ``InputError`` for each line in service that could deliver more than it takes."""
    if (lines := network.dc_lines) is not None:
        problems.add_where(
            lines.in_service & find_negative_losses(lines),
            lambda k: (
                f"dcline.{k + 1}: its losses are negative at a flow of {lines.p_min_mw[k]:g} MW, because loss1 applies "
                "to the signed flow; use one line per direction"
            ),
        )
    problems.raise_if_any()


def _scale_dc_schedules(own: DcLines, lines: DcLines, columns: dict[str, FloatArray], problems: ProblemList) -> DcLines:
    """The import has derived the losses and the reactive limits from one schedule, and has checked the ratings at it.

    So a forecast can only lower it. The losses, and a reactive power that is fixed, fall in proportion.
    """
    p_mw, own_mw = _get_schedules(lines, columns), own.p_max_mw
    advice = "change its schedule in the model, and run grid add"
    problems.add_where(
        lines.in_service & ~own.in_service & (columns.get("in_service", 0) > 0),
        lambda k: f"dcline.{k + 1} cannot return to service, since the model has no operating point for it; {advice}",
    )
    problems.add_where(
        (p_mw < np.minimum(own_mw, 0) - _TOLERANCE_MW) | (p_mw > np.maximum(own_mw, 0) + _TOLERANCE_MW),
        lambda k: f"dcline.{k + 1}: p_mw is {p_mw[k]:g}; expected 0 to the model's {own_mw[k]:g} MW, or {advice}",
    )
    fraction = np.divide(p_mw, own_mw, out=np.ones(len(p_mw)), where=~np.isnan(p_mw) & (own_mw != 0)).clip(0, 1)
    q_fraction = np.where(lines.q_min_mvar == lines.q_max_mvar, fraction[:, None], 1.0)
    return replace(
        lines,
        p_min_mw=fraction * lines.p_min_mw,
        p_max_mw=fraction * lines.p_max_mw,
        q_min_mvar=q_fraction * lines.q_min_mvar,
        q_max_mvar=q_fraction * lines.q_max_mvar,
        loss_mw=fraction * lines.loss_mw,
    )
