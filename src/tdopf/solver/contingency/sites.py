"""Each lane's sums over the sources of a site: their active power, share of the slack and reactive limits."""

from typing import Any, NamedTuple

import numpy as np

from tdopf.lanes import LANE_COUNT, convert_lanes, load_lanes, replace_lanes, store_lanes
from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.contingency.island import Island
from tdopf.solver.contingency.lane_state import LaneCases, LaneVectors, get_limit_lane
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine


class SiteTable(NamedTuple):
    """See ``IslandSources``."""

    row: IntegerArray
    rank: IntegerArray
    base_voltage: FloatArray
    intact_sums: FloatArray  # [site, (P, upward weight, downward weight, mean of the limits on Q)]
    intact_limits: FloatArray  # [(minimum, maximum), controlled site]
    varying_sites: IntegerArray  # Those with a limit that depends on the voltage. Their intact sums omit it.
    is_varying: BoolArray  # Per site.
    source_start: IntegerArray  # Each site's first index in ``site_sources``.
    site_sources: IntegerArray
    source_values: FloatArray  # [source, (minimum Q, maximum Q, P)]
    source_curve: IntegerArray  # [source, (minimum, maximum)], or -1.
    curve_values: FloatArray  # With a last column that is the sign of the root, or 0 without one.


def build_site_table(island: Island) -> SiteTable:
    sources, network, count = island.sources, island.network, len(island.controlled_rows)
    limits = np.array([np.bincount(sources.site, column) for column in sources.q_limits.T], float)
    fixed_q = np.append(np.zeros(count), limits[:, count:].mean(axis=0))
    source_curve, order = np.full((len(sources.p), 2), -1), np.argsort(sources.site, kind="stable")
    source_curve[sources.curve_source, sources.curve_side] = np.arange(len(sources.curve_source))
    sums = [np.bincount(sources.site, values) for values in (sources.p, *sources.weight)]
    return SiteTable(
        row=sources.site_row,
        rank=network.rank[sources.site_row],
        base_voltage=np.abs(network.base_voltage[sources.site_row]),
        intact_sums=np.column_stack([*sums, fixed_q]),
        intact_limits=limits[:, :count].copy(),
        varying_sites=np.unique(sources.site[sources.curve_source]),
        is_varying=np.bincount(sources.site[sources.curve_source], minlength=len(sources.site_row)) > 0,
        source_start=np.searchsorted(sources.site[order], np.arange(len(sources.site_row) + 1)),
        site_sources=order,
        source_values=np.column_stack([sources.q_limits, sources.p]),
        source_curve=source_curve,
        curve_values=np.column_stack([sources.curve_values, sources.curve_is_root * (2 * sources.curve_side - 1)]),
    )


@compile_inline
def reset_sites(vectors: LaneVectors, cases: LaneCases, lane_bits: int, downward_bits: int) -> None:
    """Return the lanes ``lane_bits`` to the operating point. Those of ``downward_bits`` share a surplus."""
    vectors.downward_bits[0] = vectors.downward_bits[0] & ~lane_bits | downward_bits
    for bits in (vectors.changed_bits, vectors.limited_bits, cases.own_limit_bits):
        for index in range(len(bits)):
            bits[index] &= ~lane_bits
    for site, is_moved in enumerate(vectors.is_moved):
        if is_moved:
            steps = load_lanes(vectors.setpoint_step, site)
            store_lanes(vectors.setpoint_step, site, replace_lanes(steps, lane_bits, 0.0))


@compile_inline
def load_injections(sites: SiteTable, vectors: LaneVectors, site: Any) -> tuple[Any, Any, Any]:
    """Return the site's P, its weight in the slack, and its Q if it is not controlled."""
    sums, injection, bits = sites.intact_sums, vectors.injection, vectors.changed_bits[site]
    p, q = convert_lanes(sums[site, 0], injection), convert_lanes(sums[site, 3], injection)
    weight = replace_lanes(convert_lanes(sums[site, 1], injection), vectors.downward_bits[0], sums[site, 2])
    if bits:
        p = replace_lanes(p, bits, load_lanes(injection, 3 * site))
        weight = replace_lanes(weight, bits, load_lanes(injection, 3 * site + 1))
        q = replace_lanes(q, bits, load_lanes(injection, 3 * site + 2))
    return p, weight, q


@compile_inline
def sum_weights(sites: SiteTable, vectors: LaneVectors) -> None:
    total = convert_lanes(0.0, vectors.injection)
    for site in range(len(vectors.injection)):
        total = total + load_injections(sites, vectors, site)[1]
    store_lanes(vectors.total_weight, 0, total)


@compile_inline
def is_site_lost(sites: SiteTable, cases: LaneCases, lane: int, site: int) -> bool:
    return cases.lost_range[lane, 0] <= sites.rank[site] < cases.lost_range[lane, 1]


@compile_inline
def _compute_limit(sites: SiteTable, source: int, side: int, voltage: float) -> float:
    curve, values = sites.source_curve[source, side], sites.curve_values
    if curve < 0:
        return sites.source_values[source, side]
    limit = values[curve, 0] + voltage * (values[curve, 1] + voltage * values[curve, 2])
    if values[curve, 5]:
        limit = values[curve, 5] * np.sqrt(max(limit, 0.0))
    return min(max(limit, values[curve, 3]), values[curve, 4])


@compile_subroutine
def sum_site(sites: SiteTable, vectors: LaneVectors, cases: LaneCases, lane: int, site: Any, voltage: float) -> None:
    """Lost buses stay attached to the surviving end of their bridge. Their sources run without limits or slack."""
    p = weight = lowest = highest = 0.0
    is_lost = is_site_lost(sites, cases, lane, site)
    for source in sites.site_sources[sites.source_start[site] : sites.source_start[site + 1]]:
        if cases.is_running[lane, source] or is_lost:
            p, weight = p + sites.source_values[source, 2], weight + cases.weight[lane, source]
            lowest += _compute_limit(sites, source, 0, voltage)
            highest += _compute_limit(sites, source, 1, voltage)
    vectors.injection[site, 0, lane], vectors.injection[site, 1, lane] = p, weight
    vectors.injection[site, 2, lane] = 0.0 if site < len(vectors.limited_bits) else (lowest + highest) / 2
    vectors.changed_bits[site] |= 1 << lane
    if site < len(vectors.limited_bits):
        panel, panel_count = site // LANE_COUNT, len(cases.own_limit_bits)
        for side in range(2):
            limits = load_lanes(cases.limits, (2 * get_limit_lane(cases, lane, panel) + side) * panel_count + panel)
            store_lanes(cases.limits, (2 * lane + side) * panel_count + panel, limits)
        cases.own_limit_bits[panel] |= 1 << lane
        cases.limits[lane, 0, site], cases.limits[lane, 1, site] = (-np.inf, np.inf) if is_lost else (lowest, highest)
