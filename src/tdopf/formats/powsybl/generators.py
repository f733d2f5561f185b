"""The machines, batteries and equivalents of a pypowsybl network, with the limits and modes in its archive."""

from collections import defaultdict
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import Bus, Generator
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.injections import convert_limits
from tdopf.model.arrays import FloatArray
from tdopf.model.capability import compute_curve_range, compute_reactive_extent
from tdopf.model.errors import InputError

_EQUIVALENT_CLASSES = ("ExternalNetworkInjection", "EquivalentInjection")
_ISLAND_SCHEDULE_RATIO_MAX = 2.0  # To the load. A larger schedule is that of a plant before it was disconnected.


def list_generators(network: Any, buses: BusTable, archive: Archive) -> list[Generator]:
    """Raise ``InputError`` for a generator in service that cannot be represented; lock out one that is not."""
    curves = {
        identifier: points[["p", "min_q", "max_q"]].sort_values("p").to_numpy()
        for identifier, points in network.get_reactive_capability_curve_points().groupby(level="id")
    }
    generators, units, problems = [], defaultdict(list), []
    for row in network.get_generators(all_attributes=True).itertuples():
        item = archive.get_object(row.Index)
        if item.class_name == "PowerElectronicsConnection" and item.id not in archive.battery_ids:
            continue  # It is disconnected.
        if _has_fixed_reactive_power(row, item):
            curves.pop(row.Index, None)
        generator = _convert_generator(row, item, buses, row.Index in curves)
        if item.class_name in _EQUIVALENT_CLASSES and row.Index not in curves:
            _replace_zero_ranges(generator, row, archive.warnings)
        generators.append(generator)
        if not generator.is_scheduled and (unit_id := item.properties.get("RotatingMachine.GeneratingUnit")):
            units[unit_id].append(generator)
    for machines in units.values():
        _assign_unit_shares(machines, curves, archive)
    for generator in generators:
        item = archive.get_object(generator.id)
        problem = _describe_reversed_range(item, archive) or _describe_mode_conflict(generator, item)
        if not problem and generator.id in curves:
            problem = _apply_capability_curve(generator, curves[generator.id], archive.warnings)
        if problem and generator.in_service:
            problems.append(f"{item.format_label()}: {problem}")
        elif problem:
            generator.can_close = False
    if problems:
        raise InputError(*problems)
    return generators


def _has_fixed_reactive_power(row: Any, item: CimObject) -> bool:
    """Return whether ``item`` is a battery, or an equivalent that does not regulate."""
    is_equivalent = item.class_name == "EquivalentInjection"
    return item.class_name == "PowerElectronicsConnection" or (is_equivalent and not row.voltage_regulator_on)


def _convert_generator(row: Any, item: CimObject, buses: BusTable, has_curve: bool) -> Generator:
    """Active power is fixed at its schedule if it has no limits, or if the machine is not generating."""
    p_limits, (q_min, q_max) = convert_limits(row.min_p, row.max_p), convert_limits(row.min_q, row.max_q)
    if np.isinf([q_min, q_max]).all():  # pypowsybl omits both limits if one is absent.
        q_min, q_max = (
            item.parse_number(f"{item.class_name}.minQ", q_min),
            item.parse_number(f"{item.class_name}.maxQ", q_max),
        )
    generator = Generator(row.Index, row.name, buses.get_bus(row), buses.is_connected(row), p_limits, (q_min, q_max))
    generator.can_close = buses.can_close(row)
    is_consuming = item.get_literal("SynchronousMachine.operatingMode") in ("motor", "condenser") and p_limits[1] > 0
    if _has_fixed_reactive_power(row, item):
        generator.q_limits_mvar = (row.target_q, row.target_q)
    if _has_fixed_reactive_power(row, item) or is_consuming or (np.isinf(p_limits).all() and not has_curve):
        generator.p_limits_mw = (row.target_p, row.target_p)
        generator.is_scheduled, generator.requires_cost = True, False
    return generator


def _replace_zero_ranges(generator: Generator, row: Any, warnings: list[str]) -> None:
    """Hold an equivalent at its schedule where both limits are 0, which only fills these mandatory properties."""
    schedules = []
    if generator.p_limits_mw == (0, 0) and abs(row.target_p) > 0:
        generator.p_limits_mw = (row.target_p, row.target_p)
        generator.is_scheduled, generator.requires_cost = True, False
        schedules.append(f"minP and maxP are 0, so it is fixed at its schedule of {row.target_p:g} MW")
    if generator.q_limits_mvar == (0, 0) and abs(row.target_q) > 0:
        generator.q_limits_mvar = (row.target_q, row.target_q)
        schedules.append(f"minQ and maxQ are 0, so it is fixed at its schedule of {row.target_q:g} Mvar")
    if generator.in_service:
        warnings += map(generator.format_problem, schedules)


def energise_self_supplied_buses(generators: list[Generator], network: Any) -> None:
    """Put each bus without a busbar or branch in service whose generators are scheduled to supply its load."""
    target_mw = network.get_generators()["target_p"].to_dict()
    by_bus: dict[Bus, list[Generator]] = defaultdict(list)
    for generator in generators:
        if generator.in_service and not generator.bus.in_service:
            by_bus[generator.bus].append(generator)
    for bus, sources in by_bus.items():
        scheduled_mw = np.array([target_mw.get(source.id, source.p_limits_mw[1]) for source in sources])
        lowest, highest = np.sum([(source.p_limits_mw, source.q_limits_mvar) for source in sources], axis=0).T
        demand_mva = bus.load_mva + bus.shunt_mva.conjugate()
        demand = np.array([demand_mva.real, demand_mva.imag])
        can_balance = lowest[0] < highest[0] and ((lowest <= demand) & (demand <= highest)).all()
        consumed_mw = demand_mva.real - scheduled_mw.clip(max=0).sum()
        is_running = 0 < scheduled_mw.clip(min=0).sum() < _ISLAND_SCHEDULE_RATIO_MAX * consumed_mw
        bus.in_service = bool(is_running and can_balance)


def _describe_reversed_range(item: CimObject, archive: Archive) -> str:
    """pypowsybl swaps the two limits."""
    unit = archive.get_target(item, "RotatingMachine.GeneratingUnit")
    ranges = [(unit, "GeneratingUnit.{}OperatingP"), (item, f"{item.class_name}.{{}}P")]
    if not any(name.endswith("ReactiveCapabilityCurve") for name in item.properties):
        ranges.append((item, f"{item.class_name}.{{}}Q"))
    for owner, template in ranges:
        lower_name, upper_name = template.format("min"), template.format("max")
        if (lowest := owner.parse_number(lower_name)) > (highest := owner.parse_number(upper_name)):
            return f"{lower_name} = {lowest:g} exceeds {upper_name} = {highest:g} in {owner.id!r}"
    return ""


def _describe_mode_conflict(generator: Generator, item: CimObject) -> str:
    mode = item.get_literal("SynchronousMachine.operatingMode")
    if mode in ("motor", "condenser") and generator.p_limits_mw[0] > 0:
        return f"its operatingMode is {mode}, but RotatingMachine.p = {-generator.p_limits_mw[0]:g} is generation"
    return ""


def _assign_unit_shares(machines: list[Generator], curves: dict[str, FloatArray], archive: Archive) -> None:
    """Record a GeneratingUnit's limits, which pypowsybl copies to each machine, and shares by ratedS or else equal."""
    sharing = [machine for machine in machines if machine.in_service] or machines
    items = [archive.get_object(machine.id) for machine in sharing]
    rated_mva = np.array([item.parse_number("RotatingMachine.ratedS") for item in items])
    weights = rated_mva if (rated_mva > 0).all() else np.ones(len(sharing))
    shares, ratings = weights / weights.sum(), np.where(rated_mva > 0, rated_mva, np.inf)
    unit_mw = sharing[0].p_limits_mw
    limits_mw = np.column_stack([np.minimum(shares * unit_mw[0], -ratings), np.maximum(shares * unit_mw[1], ratings)])
    for machine, share, machine_mw in zip(sharing, shares.tolist(), limits_mw, strict=True) if len(sharing) > 1 else ():
        if (points := curves.get(machine.id)) is not None:
            np.clip(
                machine_mw,
                *np.where(np.isinf(unit_mw), points[[0, -1], 0], compute_curve_range(points)),
                out=machine_mw,
            )
        machine.unit_id, machine.unit_share = items[0].properties["RotatingMachine.GeneratingUnit"], share
        machine.unit_limits_mw, machine.machine_limits_mw = unit_mw, tuple(machine_mw)
        machine.p_limits_mw = tuple(np.clip(share * np.array(unit_mw), *machine_mw))
    for machine in machines:
        machine.can_close &= machine in sharing  # Otherwise it has no share.


def _apply_capability_curve(generator: Generator, points: FloatArray, warnings: list[str]) -> str:
    """Apply ``points`` [point, (P, Qmin, Qmax)]; return the problem if they cannot be represented."""
    (lowest, highest), generator.curve_points = generator.p_limits_mw, points
    if generator.is_scheduled:
        generator.q_limits_mvar = compute_reactive_extent(points, lowest, highest)
        return ""
    first_mw, last_mw = compute_curve_range(points)
    p_min = points[0, 0] if np.isinf(lowest) else max(lowest, first_mw)
    p_max = points[-1, 0] if np.isinf(highest) else min(highest, last_mw)
    curve_range = f"its capability curve covers {points[0, 0]:g} to {points[-1, 0]:g} MW"
    if p_min > p_max:
        return f"{curve_range}, but its limits are {lowest:g} to {highest:g} MW"
    if generator.in_service and (-np.inf < lowest < p_min or p_max < highest < np.inf):
        warnings.append(generator.format_problem(f"{curve_range}, which narrows its {lowest:g} to {highest:g} MW"))
    generator.p_limits_mw, generator.q_limits_mvar = (p_min, p_max), compute_reactive_extent(points, p_min, p_max)
    return ""
