"""A forecast's offers, energy floors and stored energy of batteries, in feeders and in the transmission network."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from tdopf.formats.forecast.names import ResolvedRows
from tdopf.formats.forecast.rules import clamp_stored_energy
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.batteries import OFFER_COLUMNS, set_battery_offers
from tdopf.model.element_index import DER_SECTION, ElementClass, GridIndex, select_class_columns
from tdopf.model.forecast import override_values
from tdopf.model.transmission import TransmissionNetwork

BATTERY_COLUMNS = (*OFFER_COLUMNS, "min_stored_kwh")


def check_feeder_batteries(
    values: dict[str, FloatArray],
    selected_rows: dict[str, IndexArray],
    rows: ResolvedRows,
    index: GridIndex,
    problems: ProblemList,
) -> None:
    """The first two arguments are per target of the feeders."""
    if not (names := values.keys() & set(BATTERY_COLUMNS)):
        return
    targets = index.list_targets(DER_SECTION)

    def describe_cell(name: str, k: int) -> str:
        feeder = index.header.feeder_names[np.searchsorted(index.sections[:, 0], targets[k], "right") - 1]
        row = rows.describe_row(selected_rows[name][targets[k]])
        return f"{row}: {name} is {values[name][targets[k]]:g} in feeder {feeder}"

    _check_values({name: values[name][targets] for name in names}, index.capacity_kwh, describe_cell, problems)


def check_transmission_batteries(
    values: dict[str, FloatArray],
    selected_rows: dict[str, IndexArray],
    rows: ResolvedRows,
    index: GridIndex,
    problems: ProblemList,
) -> list[str]:
    """Clamp ``stored_kwh`` in place, and return the warnings. The first two arguments are per transmission target."""
    batteries, targets = index.header.transmission.batteries, index.list_generator_targets()
    positions = targets - index.transmission_start
    names = [name for name in (*BATTERY_COLUMNS, "stored_kwh") if name in values]

    def describe_unused_row(row: int, name: str) -> str:
        return f"{rows.describe_row(row)}: {name} needs the generator in the grid's table batteries"

    for name in names:
        own_rows, is_unused = selected_rows[name][positions], ~np.isnan(values[name][positions])
        if batteries is not None:  # gen.* applies where it can.
            is_unused &= rows.target[own_rows] == targets
            is_unused[batteries.generator_index] = False
        problems.add_where(np.bincount(own_rows[is_unused]) > 0, describe_unused_row, name)
    if batteries is None:
        return []
    positions = positions[batteries.generator_index]

    def describe_cell(name: str, k: int) -> str:
        row = rows.describe_row(selected_rows[name][positions[k]])
        return f"{row}: {name} is {values[name][positions[k]]:g} for gen.{batteries.generator_index[k] + 1}"

    _check_values({name: values[name][positions] for name in names}, batteries.capacity_kwh, describe_cell, problems)
    if "stored_kwh" not in names:
        return []
    return clamp_stored_energy(
        values["stored_kwh"], positions, batteries.capacity_kwh, lambda k: describe_cell("stored_kwh", k), problems
    )


def _check_values(
    values: dict[str, FloatArray],
    capacity_kwh: FloatArray,
    describe_cell: Callable[[str, int], str],
    problems: ProblemList,
) -> None:
    if all(name in values for name in OFFER_COLUMNS):
        charge, discharge = OFFER_COLUMNS
        problems.add_where(
            values[charge] > values[discharge],
            lambda k: f"{describe_cell(charge, k)}; expected at most its {discharge} of {values[discharge][k]:g}",
        )
    if "min_stored_kwh" in values:
        problems.add_where(
            values["min_stored_kwh"] > capacity_kwh,
            lambda k: f"{describe_cell('min_stored_kwh', k)}; expected at most its capacity of {capacity_kwh[k]:g}",
        )


def override_batteries(network: TransmissionNetwork, values: dict[str, FloatArray]) -> TransmissionNetwork:
    """``values`` has each column per target of ``network``, whose generators already have ``cost_per_mwh``."""
    if (own := network.batteries) is None:
        return network
    columns = select_class_columns(network, values, ElementClass.GEN)

    def override_field(field: FloatArray, name: str) -> FloatArray:
        return override_values(field, columns[name][own.generator_index]) if name in columns else field

    batteries = replace(
        own,
        min_stored_kwh=override_field(own.min_stored_kwh, "min_stored_kwh"),
        stated_kwh=override_field(own.stated_kwh, "stored_kwh"),
        charge_cost_per_mwh=override_field(own.charge_cost_per_mwh, "charge_cost_per_mwh"),
        discharge_cost_per_mwh=override_field(own.discharge_cost_per_mwh, "discharge_cost_per_mwh"),
        cost_per_mwh=override_field(own.cost_per_mwh, "cost_per_mwh"),
    )
    return replace(network, batteries=batteries, generators=set_battery_offers(network.generators, batteries))
