"""A feeder's limits where they differ between its elements: by voltage level, and by a forecast's rows."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.circuit import Circuit
from tdopf.model.grid import FeederConditions
from tdopf.model.ratings import list_rating_names

_KV_TOLERANCE = 1e-3  # Relative. It makes a base of 7.2 kV to ground 12.47 kV.


class VoltageLevel(NamedTuple):
    """The limits of the nodes whose line-to-line base is from ``min_kv`` to ``max_kv``. NaN sets no limit."""

    min_kv: float
    max_kv: float
    voltage_min_pu: float
    voltage_max_pu: float


class LimitRow(NamedTuple):
    """A forecast's row for one bus, one branch or a class of branches of a feeder. NaN keeps a value."""

    row_index: int
    element: str
    rating_scale: float
    voltage_min_pu: float
    voltage_max_pu: float
    in_service: float = np.nan  # Of a line or a capacitor; see switching.py.

    @property
    def has_limit(self) -> bool:
        return not all(map(math.isnan, (self.rating_scale, self.voltage_min_pu, self.voltage_max_pu)))

    @property
    def is_class(self) -> bool:
        return self.element.partition(".")[2] == "*"


def get_voltage_limits(conditions: FeederConditions) -> FloatArray:
    """Return [(minimum, maximum), port] without the margin; one column if the limits are equal for all ports."""
    band, by_port = (
        np.array([[conditions.voltage_min_pu], [conditions.voltage_max_pu]]),
        conditions.port_voltage_limits_pu,
    )
    return band if by_port is None else np.where(np.isnan(by_port), band, by_port)


def compute_voltage_bounds(conditions: FeederConditions) -> FloatArray:
    """Return the bounds that a result must meet: ``get_voltage_limits``, narrowed by the margin."""
    return get_voltage_limits(conditions) + conditions.voltage_margin_pu * np.array([[1.0], [-1.0]])


def select_level_ports(circuit: Circuit, level: VoltageLevel) -> BoolArray:
    kv = np.sqrt(3) * circuit.nodes.base_kv[circuit.voltage_limits.port[:, 0]]
    return (kv >= level.min_kv * (1 - _KV_TOLERANCE)) & (kv <= level.max_kv * (1 + _KV_TOLERANCE))


def set_port_limits(
    conditions: FeederConditions, is_selected: BoolArray, limits_pu: Sequence[float]
) -> FeederConditions:
    """Give the selected ports the minimum and the maximum of ``limits_pu``, where those are not NaN."""
    values = np.where(is_selected, np.reshape(limits_pu, (2, 1)), np.nan)
    if conditions.port_voltage_limits_pu is not None:
        values = np.where(np.isnan(values), conditions.port_voltage_limits_pu, values)
    return replace(conditions, port_voltage_limits_pu=values)


def replace_voltage_band(conditions: FeederConditions, minimum_pu: float, maximum_pu: float) -> FeederConditions:
    """Set a limit of every port, whatever its level. NaN keeps that side."""
    is_kept, by_port = np.isnan([minimum_pu, maximum_pu]), conditions.port_voltage_limits_pu
    return replace(
        conditions,
        voltage_min_pu=conditions.voltage_min_pu if is_kept[0] else minimum_pu,
        voltage_max_pu=conditions.voltage_max_pu if is_kept[1] else maximum_pu,
        port_voltage_limits_pu=None if by_port is None else np.where(is_kept[:, None], by_port, np.nan),
    )


def describe_empty_band(minimum_pu: float, maximum_pu: float, margin_pu: float) -> str:
    margin = f" by more than twice voltage_margin_pu {margin_pu:g}" if margin_pu else ""
    return f"voltage_min_pu {minimum_pu:g} is not below voltage_max_pu {maximum_pu:g}{margin}"


def find_empty_bands(circuit: Circuit, conditions: FeederConditions) -> Iterator[str]:
    """Describe the first port that no voltage satisfies, if there is one."""
    limits, (lower, upper) = get_voltage_limits(conditions), compute_voltage_bounds(conditions)
    for port in np.flatnonzero(lower >= upper)[:1]:
        node = circuit.nodes.name[circuit.voltage_limits.port[port, 0]].decode()
        yield f"node {node}: {describe_empty_band(limits[0, port], limits[1, port], conditions.voltage_margin_pu)}"


class _RowTargets:
    """Finds what a row names in one circuit."""

    def __init__(self, circuit: Circuit) -> None:
        lines, elements = circuit.lines, circuit.elements
        self.rating_names = list_rating_names(circuit)
        self.is_rated = np.append(np.isfinite(lines.current_max_pu), np.ones(len(elements.rated.max_amps), np.bool_))
        self._port_names = circuit.nodes.name[circuit.voltage_limits.port[:, 0]]

    def select_ratings(self, row: LimitRow) -> BoolArray:
        if row.is_class:
            return np.strings.startswith(self.rating_names, row.element[:-1].encode())
        return self.rating_names == row.element.encode()

    def select_ports(self, row: LimitRow) -> BoolArray:
        return np.strings.startswith(self._port_names, row.element.partition(".")[2].encode() + b".")


def apply_limit_rows(circuit: Circuit, conditions: FeederConditions, rows: Sequence[LimitRow]) -> FeederConditions:
    """Apply ``rows`` in order, so that a later one takes precedence."""
    if not (rows := [row for row in rows if row.has_limit]):
        return conditions
    targets = _RowTargets(circuit)
    rating_scale = np.ones(len(targets.rating_names))
    for row in rows:
        if np.isnan(row.rating_scale):
            conditions = set_port_limits(
                conditions, targets.select_ports(row), (row.voltage_min_pu, row.voltage_max_pu)
            )
        else:
            rating_scale[targets.select_ratings(row)] = row.rating_scale
    return replace(conditions, rating_scale=rating_scale) if (rating_scale != 1).any() else conditions


def find_row_problems(
    circuit: Circuit, conditions: FeederConditions, rows: Sequence[LimitRow]
) -> Iterator[tuple[LimitRow, str]]:
    """Yield each named row that has no effect on ``circuit`` or leaves no voltage. ``conditions`` includes ``rows``."""
    targets, bounds = _RowTargets(circuit), compute_voltage_bounds(conditions)
    for row in (row for row in rows if row.has_limit and not row.is_class):
        if np.isnan(row.rating_scale):
            if not (is_selected := targets.select_ports(row)).any():
                yield row, "unknown element; the feeder has no such bus with an energised phase"
            for port in np.flatnonzero(is_selected & (bounds[0] >= bounds[1]))[:1]:
                minimum_pu, maximum_pu = get_voltage_limits(conditions)[:, port]
                yield row, describe_empty_band(minimum_pu, maximum_pu, conditions.voltage_margin_pu)
        elif not (targets.select_ratings(row) & targets.is_rated).any():
            yield row, "unknown element; the feeder has no such energised branch with a rating"
        elif np.isinf(conditions.ampacity_scale):
            yield row, "rating_scale has no effect, because the feeder's ampacity_scale of 0 removes its ratings"
