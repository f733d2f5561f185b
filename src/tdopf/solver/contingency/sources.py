"""The generators and DC converters of an operating point, as the sources of a power flow."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.capability import interpolate_curve
from tdopf.model.contingency import OperatingPoint
from tdopf.model.transmission import Generators
from tdopf.model.unit_ranges import limit_unit_reserves, list_unit_ranges

# Generators that are all at a limit share the slack equally, and converters take it only where there is no generator.
_GENERATOR_WEIGHT_MIN_MW = 1e-9
_CONVERTER_WEIGHT_MW = 1e-30


@dataclass(frozen=True, slots=True)
class Sources:
    """One row per generator, then one per end of a DC line."""

    bus: IntegerArray
    in_service: BoolArray
    p_mw: FloatArray
    q_min_mvar: FloatArray  # At p_mw, and without the limits that depend on the voltage.
    q_max_mvar: FloatArray
    reserve_mw: FloatArray  # [(upward, downward), source]; positive for a source that can take the slack.
    other_end: IntegerArray  # The row of the same DC line's other converter; a generator's own row.
    is_fixed: BoolArray  # Its P and Q are scheduled, so it counts as a negative load.

    @property
    def is_generator(self) -> BoolArray:
        return self.other_end == np.arange(len(self.bus))


class UnitReserves:
    """The sources' reserves within the ranges of their generating units."""

    def __init__(self, generators: Generators, sources: Sources, bus_island: IntegerArray) -> None:
        self._sources, units, self._source_island = sources, list(list_unit_ranges(generators)), bus_island[sources.bus]
        self._intact_mw = limit_unit_reserves(units, sources.p_mw, sources.reserve_mw, sources.in_service)
        self._unit_by_source = {row: unit for unit in units for row in unit.generator_index.tolist()}
        self._split_units = [unit for unit in units if np.ptp(bus_island[sources.bus[unit.generator_index]])]
        self.is_in_unit = np.isin(np.arange(len(sources.bus)), list(self._unit_by_source))

    def compute_intact_reserves(self) -> FloatArray:
        """Return each source's reserves for its own island, when none has stopped."""
        in_service, island = self._sources.in_service, self._source_island
        reserve_mw = self.compute_reserves(in_service, in_service & False).copy()
        for label in {label for unit in self._split_units for label in island[unit.generator_index]}:
            is_member = island == label
            reserve_mw[:, is_member] = self.compute_reserves(in_service & is_member, in_service & False)[:, is_member]
        return reserve_mw

    def compute_reserves(self, is_running: BoolArray, is_stopped: BoolArray) -> FloatArray:
        """Return ``Sources.reserve_mw`` for one island. A stopped machine leaves its output to the rest of its unit."""
        own_mw, units = self._sources.reserve_mw, self._unit_by_source
        if not units:
            return own_mw
        changed = self._split_units + [units[row] for row in np.flatnonzero(is_stopped).tolist() if row in units]
        reserve_mw = self._intact_mw.copy()
        for unit in changed:
            reserve_mw[:, unit.generator_index] = own_mw[:, unit.generator_index]
        reserve_mw = limit_unit_reserves(changed, self._sources.p_mw * ~is_stopped, reserve_mw, is_running)
        return np.maximum(reserve_mw, own_mw.clip(max=_GENERATOR_WEIGHT_MIN_MW))


def list_sources(point: OperatingPoint) -> Sources:
    network, generators = point.network, point.network.generators
    p_mw, q_mvar = point.solution.generator_p_mw, point.solution.generator_q_mvar
    q_min, q_max = generators.q_min_mvar.copy(), generators.q_max_mvar.copy()
    if (curve := generators.capability_curve) is not None:
        rows = np.flatnonzero(curve[:, 0] != curve[:, 1])
        fraction = (p_mw[rows] - curve[rows, 0]) / (curve[rows, 1] - curve[rows, 0])
        lower, upper = curve[rows, 2:4].T + fraction * (curve[rows, 4:6] - curve[rows, 2:4]).T
        q_min[rows], q_max[rows] = np.maximum(q_min[rows], lower), np.minimum(q_max[rows], upper)
    for row, points in (generators.curve_points or {}).items():
        q_min[row], q_max[row] = np.clip([q_min[row], q_max[row]], *interpolate_curve(points, p_mw[row]))
    if generators.q_per_p is not None:
        q_min, q_max = np.where(np.isnan(generators.q_per_p), [q_min, q_max], q_mvar)
    reserve_mw = np.array([generators.p_max_mw - p_mw, p_mw - generators.p_min_mw])
    reserve_mw = np.where(np.isinf(reserve_mw), np.abs(p_mw).sum(), reserve_mw).clip(_GENERATOR_WEIGHT_MIN_MW)
    is_responsive = generators.p_max_mw > 0  # Excludes dispatchable loads and synchronous condensers.
    if network.batteries is not None:
        is_responsive[network.batteries.generator_index] = True  # An empty one can still charge less.
    reserve_mw *= is_responsive
    is_fixed = generators.q_min_mvar == generators.q_max_mvar
    is_fixed &= False if generators.is_scheduled is None else generators.is_scheduled
    reserve_mw *= ~is_fixed
    own_row = np.arange(len(p_mw))
    columns = [(generators.bus_index, generators.in_service, p_mw, q_min, q_max, reserve_mw, own_row, is_fixed)]
    if (lines := network.dc_lines) is not None and (power := point.solution.dc_line_power) is not None:
        weight = np.full((2, len(power)), _CONVERTER_WEIGHT_MW)
        for end, (bus, injection) in enumerate([(lines.from_index, -power[:, 0]), (lines.to_index, power[:, 1])]):
            limits = (lines.q_min_mvar[:, end], lines.q_max_mvar[:, end])
            other_end = len(p_mw) + (1 - end) * len(power) + np.arange(len(power))
            columns.append((bus, lines.in_service, injection, *limits, weight, other_end, np.zeros(len(power), bool)))
    return Sources(*map(np.hstack, zip(*columns, strict=True)))
