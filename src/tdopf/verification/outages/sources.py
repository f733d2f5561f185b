"""How the generators and DC converters respond to an outage, by the rules of docs/reference/security.md."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.transmission import DcLines, Generators

MIN_HEADROOM_MW = 1e-9  # Generators that are all at a limit share the slack equally.
_CONVERTER_HEADROOM_MW = 1e-30  # Converters take the slack only where there is no generator.


class Sources(NamedTuple):
    """One entry per generator, then per from end of a DC line, then per to end."""

    bus: IntegerArray
    in_service: BoolArray
    partner: IntegerArray  # The other converter of a DC line; a generator's own index.
    outage_branch: IntegerArray  # The branch whose outage disconnects it, or -1.
    is_fixed: BoolArray  # Its P and Q are scheduled, so it is a negative load.
    p_mw: FloatArray
    headroom_mw: FloatArray  # [source, (upward, downward)], without the range of its unit.
    q_mvar: FloatArray  # [source, (minimum, maximum)] at p_mw.
    nominal_q_mvar: FloatArray  # Likewise, a compensator's range at 1 pu, which follows V to the power q_exponent.
    q_exponent: FloatArray  # 0 if it is no compensator.
    mva_per_pu: FloatArray  # A converter's current limit; otherwise infinite.


class Units(NamedTuple):
    start: IntegerArray  # The machines in service of unit k are machine[start[k] : start[k + 1]].
    machine: IntegerArray
    range_mw: FloatArray  # [unit, (maximum, minimum)]


def list_sources(point: OperatingPoint) -> Sources:
    solution, generators, lines = point.solution, point.network.generators, point.network.dc_lines
    batteries = point.network.batteries
    is_battery = np.isin(np.arange(len(generators.bus_index)), () if batteries is None else batteries.generator_index)
    parts = [_list_generators(generators, is_battery, solution.generator_p_mw, solution.generator_q_mvar)]
    if lines is not None and solution.dc_line_power is not None:
        parts.append(_list_converters(lines, solution.dc_line_power, len(generators.bus_index)))
    return Sources(*(np.ascontiguousarray(np.concatenate(column)) for column in zip(*parts, strict=True)))


def _list_generators(generators: Generators, is_battery: BoolArray, p_mw: FloatArray, q_mvar: FloatArray) -> Sources:
    count = len(p_mw)
    is_scheduled = np.zeros(count, bool) if generators.is_scheduled is None else generators.is_scheduled
    is_fixed = is_scheduled & (generators.q_min_mvar == generators.q_max_mvar)
    headroom_mw = np.column_stack([generators.p_max_mw - p_mw, p_mw - generators.p_min_mw])
    headroom_mw[np.isinf(headroom_mw)] = np.abs(p_mw).sum()
    takes_share = ((generators.p_max_mw > 0) | is_battery) & ~is_fixed
    headroom_mw = np.maximum(headroom_mw, MIN_HEADROOM_MW) * takes_share[:, None]
    nominal_mvar, exponent = np.zeros((count, 2)), np.zeros(count)
    if generators.nominal_q_mvar is not None and generators.q_voltage_exponent is not None:
        nominal_mvar = generators.nominal_q_mvar
        exponent = np.where(np.isfinite(nominal_mvar).any(axis=1), generators.q_voltage_exponent, 0.0)
    return Sources(
        bus=generators.bus_index.astype(np.int64),
        in_service=generators.in_service,
        partner=np.arange(count),
        outage_branch=np.full(count, -1) if generators.branch_index is None else generators.branch_index.astype(int),
        is_fixed=is_fixed,
        p_mw=p_mw,
        headroom_mw=headroom_mw,
        q_mvar=_compute_reactive_ranges(generators, p_mw, q_mvar),
        nominal_q_mvar=nominal_mvar,
        q_exponent=exponent,
        mva_per_pu=np.full(count, np.inf),
    )


def _compute_reactive_ranges(generators: Generators, p_mw: FloatArray, q_mvar: FloatArray) -> FloatArray:
    lowest, highest = generators.q_min_mvar.copy(), generators.q_max_mvar.copy()
    if (curve := generators.capability_curve) is not None:
        rows = np.flatnonzero(curve[:, 0] != curve[:, 1])
        first_mw, second_mw, first_min, first_max, second_min, second_max = curve[rows].T
        fraction = (p_mw[rows] - first_mw) / (second_mw - first_mw)
        lowest[rows] = np.maximum(lowest[rows], first_min + fraction * (second_min - first_min))
        highest[rows] = np.minimum(highest[rows], first_max + fraction * (second_max - first_max))
    for row, points in (generators.curve_points or {}).items():
        polygon = [np.interp(p_mw[row], points[:, 0], side) for side in points.T[1:]]
        lowest[row], highest[row] = np.clip([lowest[row], highest[row]], *polygon)
    if generators.q_per_p is not None:
        rows = np.flatnonzero(~np.isnan(generators.q_per_p))
        lowest[rows] = highest[rows] = q_mvar[rows]
    return np.column_stack([lowest, highest])


def _list_converters(lines: DcLines, power: FloatArray, first_index: int) -> Sources:
    count = 2 * len(power)
    return Sources(
        bus=np.append(lines.from_index, lines.to_index).astype(np.int64),
        in_service=np.tile(lines.in_service, 2),
        partner=first_index + np.roll(np.arange(count), len(power)),
        outage_branch=np.full(count, -1),
        is_fixed=np.zeros(count, bool),
        p_mw=np.append(-power[:, 0], power[:, 1]),
        headroom_mw=np.full((count, 2), _CONVERTER_HEADROOM_MW),
        q_mvar=np.column_stack([lines.q_min_mvar.T.ravel(), lines.q_max_mvar.T.ravel()]),
        nominal_q_mvar=np.zeros((count, 2)),
        q_exponent=np.zeros(count),
        mva_per_pu=np.full(count, np.inf) if lines.max_mva_per_pu is None else lines.max_mva_per_pu.T.ravel(),
    )


def list_units(generators: Generators) -> Units:
    machines, ranges_mw = [], []
    for unit in generators.unit_ranges or ():
        machines.append(rows := unit.generator_index[generators.in_service[unit.generator_index]])
        own_mw = generators.p_min_mw[rows].sum(), generators.p_max_mw[rows].sum()
        ranges_mw.append(np.clip([unit.p_max_mw, unit.p_min_mw], *own_mw))
    start = np.cumsum([0, *map(len, machines)])
    return Units(start, np.concatenate([start[:0], *machines]), np.array(ranges_mw, float).reshape(-1, 2))
