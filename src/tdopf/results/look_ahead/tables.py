"""The tables that a plan becomes: its terms in the initial state, and the advisory files of the result."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast.plan_rows import build_plan_rows
from tdopf.formats.result.encoding import encode_columns
from tdopf.model.arrays import FloatArray, encode_names
from tdopf.model.grid import GridHeader
from tdopf.model.plan import Horizon, Plan
from tdopf.model.plan_terms import BATTERY_COLUMNS, RAMP_COLUMNS, RANGE_COLUMNS
from tdopf.model.result_tables import PLAN, PLAN_TOTALS
from tdopf.results.look_ahead.reduction import ReducedFeeder

_METADATA = {b"advisory": b"true"}


def list_der_batteries(header: GridHeader, reduced: Sequence[ReducedFeeder]) -> list[tuple[str, str]]:
    """Return the feeder and the element of each of the first rows of ``Horizon.batteries``."""
    return [
        (name, element)
        for name, each in zip(header.feeder_names, reduced, strict=True)
        for element in each.battery_names
    ]


def build_term_rows(
    horizon: Horizon,
    plan: Plan,
    batteries: list[tuple[str, str]],
    look_ahead_minutes: float,
    inputs_digest: str,
) -> pa.Table:
    transfer, generators = plan.transfer, horizon.networks[0].generators
    generator_count, battery_generator = len(generators.bus_index), horizon.batteries.generator_index
    columns = {
        name: np.full(generator_count + len(batteries), np.nan)
        for name in (*RANGE_COLUMNS, RAMP_COLUMNS[0], *BATTERY_COLUMNS)
    }
    for name, bound_mw, is_narrower in (
        (RANGE_COLUMNS[0], transfer.generator_p_min_mw, transfer.generator_p_min_mw > generators.p_min_mw),
        (RANGE_COLUMNS[1], transfer.generator_p_max_mw, transfer.generator_p_max_mw < generators.p_max_mw),
    ):
        columns[name][:generator_count] = np.where(is_narrower & generators.in_service, bound_mw, np.nan)
    for name, cost in zip(
        RAMP_COLUMNS, (transfer.generator_cost_per_mwh, transfer.generator_cost_per_mw2h), strict=True
    ):
        columns[name][:generator_count] = np.where(cost == 0, np.nan, cost)
    rows = np.append(generator_count + np.arange(len(batteries)), battery_generator[len(batteries) :])
    bound_mw = np.where(np.isfinite(transfer.battery_p_max_mw), transfer.battery_p_max_mw, np.nan)
    columns[RANGE_COLUMNS[1]][rows] = np.fmin(columns[RANGE_COLUMNS[1]][rows], bound_mw)
    linear, quadratic = (np.nan_to_num(columns[name][rows]) for name in RAMP_COLUMNS)
    columns[RAMP_COLUMNS[0]][rows] = np.nan
    offers = (
        transfer.battery_charge_value_per_mwh + linear,
        transfer.battery_discharge_cost_per_mwh + linear,
        transfer.battery_cost_per_mw2h + quadratic,
    )
    for name, offer in zip(BATTERY_COLUMNS, offers, strict=True):
        columns[name][rows] = offer
    names = [(None, f"gen.{row + 1}") for row in range(generator_count)]
    return build_plan_rows(look_ahead_minutes, inputs_digest, [*names, *batteries], columns)


def describe_imbalance(plan: Plan, offsets: FloatArray) -> list[str]:
    """Return a warning about the first advisory interval that no dispatch of ``plan`` can balance."""
    return [
        f"the look-ahead plan cannot balance the interval at offset_minutes {offsets[index]:g}, by "
        f"{plan.imbalance_mva[index]:.4g} MVA: it probably has more generation or reactive power than it can absorb"
        for index in 1 + np.flatnonzero(plan.imbalance_mva[1:])[:1]
    ]


def encode_plan(
    header: GridHeader, horizon: Horizon, plan: Plan, batteries: list[tuple[str, str]], offsets: FloatArray
) -> dict[str, bytes]:
    """``offsets`` has the minutes at which each interval starts, and at which the last one ends."""
    network, interval_count, der_count = header.transmission, len(horizon.networks), len(batteries)
    generator_kwh = np.full(plan.generator_p_mw.shape, np.nan)
    generator_kwh[:, horizon.batteries.generator_index[der_count:]] = 1e3 * plan.battery_stored_mwh[:, der_count:]
    feeder_price = plan.price_per_mwh[:, horizon.feeders.bus_index]
    generator_names = [("", f"gen.{row + 1}") for row in range(len(network.generators.bus_index))]
    # Per kind of row: its names, p_mw, stored_kwh and price_per_mwh.
    parts: list[tuple[Sequence[tuple[str, str]], FloatArray | float, FloatArray | float, FloatArray | float]] = [
        (generator_names, plan.generator_p_mw, generator_kwh, plan.price_per_mwh[:, network.generators.bus_index]),
        (
            batteries,
            plan.battery_p_mw[:, :der_count],
            1e3 * plan.battery_stored_mwh[:, :der_count],
            feeder_price[:, horizon.batteries.feeder_index[:der_count]],
        ),
        ([(name, "feeder") for name in header.feeder_names], plan.feeder_p_mw, np.nan, feeder_price),
        ([("", f"bus.{number}") for number in network.buses.number.tolist()], np.nan, np.nan, plan.price_per_mwh),
    ]
    feeders, elements = zip(*(names for part in parts for names in part[0]), strict=True)
    columns = {
        "offset_minutes": offsets[:-1].repeat(len(elements)),
        "duration_minutes": np.diff(offsets).repeat(len(elements)),
        "feeder": np.tile(encode_names(feeders), interval_count),
        "element": np.tile(encode_names(elements), interval_count),
    }
    for position, name in enumerate(("p_mw", "stored_kwh", "price_per_mwh")):
        values = [np.broadcast_to(own[position], (interval_count, len(names))) for names, *own in parts]
        columns[name] = np.hstack(values).ravel()
    totals = {
        "offset_minutes": offsets[:-1],
        "duration_minutes": np.diff(offsets),
        "generation_mw": plan.generator_p_mw.sum(axis=1),
        "storage_mw": plan.battery_p_mw.sum(axis=1),
        "stored_mwh": plan.battery_stored_mwh.sum(axis=1),
        "unserved_mw": plan.unserved_mw,
        "price_per_mwh": np.ma.median(np.ma.masked_invalid(plan.price_per_mwh), axis=1).filled(np.nan),
    }
    tables = {PLAN: columns, PLAN_TOTALS: totals}
    return {table.file_name: encode_columns(table, values, _METADATA) for table, values in tables.items()}
