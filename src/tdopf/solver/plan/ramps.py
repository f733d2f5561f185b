"""The ramp limits between consecutive intervals, as ``compute_reachable_range`` applies them to a binding one."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.capability import compute_active_power_range, extend_reactive_ranges
from tdopf.model.plan import Horizon
from tdopf.model.ramps import compute_reachable_range
from tdopf.model.transmission import Generators
from tdopf.model.unit_ranges import list_unit_ranges, narrow_ranges_to_units
from tdopf.solver.plan.chains import RowGroup
from tdopf.solver.plan.margins import compute_ramp_margin

SMALLEST_REACH_MW = 1e-3  # The two rows of a generator that cannot move keep this interior.
_INTERIOR_FRACTION = 1e-3  # Of its reach: by this much a ramp that the ranges force is widened.
_FIXED_WIDTH_MW = 1e-6
_ROUTE_MARGIN_FRACTION = 0.25  # Of one step's ramp.


@np.errstate(invalid="ignore")
def resolve_ramps(
    horizon: Horizon, tables: Sequence[Generators], route_mw: FloatArray | None, draw_error_mw: FloatArray
) -> tuple[list[Generators], FloatArray, FloatArray]:
    """Return each interval's generators, and the MW [(down, up), interval - 1, generator] of their moves into the next.

    The third value has the MW [interval - 1, generator] of the ramp limits alone.
    Some schedule of each generator is strictly within both. It ramps early for a later minimum load, as far as it can.
    A maximum or a schedule takes precedence over the ramp limit, which is widened for it. A limit that cannot bind is
    infinite. ``route_mw`` is ``HorizonModel``'s ``route_pu`` for these generators, and ``draw_error_mw``
    is per interval.
    """
    ramp, hours = horizon.ramp_mw_per_hour, horizon.duration_hours[:-1].copy()
    has_ramp, route_mw = np.isfinite(ramp), np.empty((1, len(ramp))) if route_mw is None else route_mw
    tables = [_divide_units(each, has_ramp) for each in tables]
    hours[: len(route_mw) - 1] = hours[: len(route_mw) - 1].clip(max=hours[0])
    reach_mw, previous_mw = np.full((2, len(hours), len(ramp)), np.inf), _get_output_range(tables[0])
    steps_mw = []
    for index, table in enumerate(tables[1:], 1):
        lowest, highest = previous_mw
        # A generator that returns has one binding interval to move from 0 MW, however long it was out of service.
        step = ramp * np.minimum(
            hours[index - 1], np.where(tables[index - 1].in_service, np.inf, horizon.setpoint_hours)
        )
        was_fixed = highest - lowest < _FIXED_WIDTH_MW
        serving_mw = np.full(len(ramp), np.nan) if horizon.serving_mw is None else horizon.serving_mw[index]
        margin_mw = compute_ramp_margin(horizon, step, draw_error_mw[index])
        has_margin = has_ramp & ~was_fixed & np.isnan(serving_mw)  # A move that is forced takes the whole limit.
        step = np.where(has_margin, np.fmax(step - margin_mw, SMALLEST_REACH_MW), step)
        model_mw = table.p_max_mw if horizon.model_p_max_mw is None else horizon.model_p_max_mw
        from_lowest, from_highest = (
            compute_reachable_range(table, model_mw, np.array([origin - step, origin + step]))[0]
            for origin in previous_mw
        )
        reachable_mw, interior = np.array([from_lowest[0], from_highest[1]]), _INTERIOR_FRACTION * step
        forced = np.array([highest - from_highest[0], from_lowest[1] - lowest])
        is_forced = forced > step + _FIXED_WIDTH_MW
        steps_mw.append(step)
        if horizon.has_strict_ramp is not None:
            is_forced &= ~horizon.has_strict_ramp[index - 1]
        reach = np.where(is_forced, forced + interior, step)

        own_mw = _get_output_range(table)
        range_mw = np.array(
            [
                np.fmin(own_mw[0], np.fmax(reachable_mw[0], highest + step - interior)),
                np.fmax(own_mw[1], np.fmin(reachable_mw[1], lowest - step + interior)),
            ]
        )
        range_mw = np.where(is_forced | was_fixed, reachable_mw, range_mw)
        if index < len(route_mw):
            center_mw, margin_mw = route_mw[index].clip(*reachable_mw), _ROUTE_MARGIN_FRACTION * hours[0] * ramp
            range_mw = np.array(
                [np.fmax(range_mw[0], center_mw - margin_mw), np.fmin(range_mw[1], center_mw + margin_mw)]
            )
        is_at_maximum = (serving_mw >= range_mw[1]) | (was_fixed & ~np.isnan(serving_mw))
        top_mw = np.fmin(range_mw[1], reachable_mw[1]) - interior
        range_mw[0] = np.where(is_at_maximum, np.fmax(range_mw[0], top_mw), range_mw[0])
        reach[0] = np.where(~np.isnan(serving_mw) & ~is_at_maximum & ~is_forced.any(axis=0), interior - step, reach[0])
        range_mw = np.where(has_ramp & table.in_service, range_mw, own_mw)
        p_min_mw, p_max_mw = np.where(range_mw == own_mw, [table.p_min_mw, table.p_max_mw], range_mw)
        tables[index] = extend_reactive_ranges(table, replace(table, p_min_mw=p_min_mw, p_max_mw=p_max_mw))

        can_bind = table.in_service & (reach + _FIXED_WIDTH_MW < [highest - range_mw[0], range_mw[1] - lowest])
        reach_mw[:, index - 1] = down, up = np.where(can_bind, reach, np.inf)
        previous_mw = np.array([np.fmax(range_mw[0], lowest - down), np.fmin(range_mw[1], highest + up)])
    return tables, reach_mw, np.array(steps_mw)


def build_ramp_rows(reach_pu: FloatArray, members_per_interval: int = 1) -> RowGroup:
    """Return the rows of ``reach_pu`` [(down, up), interval - 1, device], for the sums of each interval's members."""
    down, up = reach_pu.transpose(0, 2, 1)
    return RowGroup(False, np.ones((len(down), members_per_interval * (down.shape[1] + 1))), -down, up)


def _get_output_range(generators: Generators) -> FloatArray:
    return np.where(generators.in_service, compute_active_power_range(generators), 0.0)


def _divide_units(generators: Generators, has_ramp: BoolArray) -> Generators:
    """Divide the range of each unit with a ramp limit among its machines, as a chain's members are independent."""
    units = list(list_unit_ranges(generators))
    divided = tuple(unit for unit in units if has_ramp[unit.generator_index].any())
    if not divided:
        return generators
    p_mw = generators.p_min_mw.copy()
    for unit in divided:
        lowest, highest = generators.p_min_mw[unit.generator_index], generators.p_max_mw[unit.generator_index]
        fraction = ((unit.p_min_mw + unit.p_max_mw) / 2 - lowest.sum()) / ((highest - lowest).sum() or 1.0)
        p_mw[unit.generator_index] = lowest + fraction * (highest - lowest)
    narrowed = narrow_ranges_to_units(replace(generators, unit_ranges=divided), p_mw)
    return replace(narrowed, unit_ranges=tuple(unit for unit in units if not has_ramp[unit.generator_index].any()))
