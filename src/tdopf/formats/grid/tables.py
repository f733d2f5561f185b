"""The tables of a grid directory. Each reader returns the valid rows and appends the others' problems."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from pathlib import PurePath
from typing import Any, TypeVar

import numpy as np

from tdopf.formats.grid.configuration import GridConfiguration
from tdopf.formats.grid.feeder_definition import DerCost, FeederParameters
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.formats.text import CONTROL_CHARACTER
from tdopf.model.arrays import FloatArray
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name

T = TypeVar("T")
Record = dict[str, Any]

ALL_FEEDERS = "*"
DER_CLASSES = ("pvsystem", "generator", "storage")
DEVICE_CLASSES = ("transformer", "capacitor")

FEEDER_COLUMNS = (
    Column("feeder", required=True),
    Column("bus", ColumnKind.INTEGER, required=True),
    Column("model", required=True, is_data_cell=lambda cell: PurePath(cell).suffix[1:].isalpha()),
    Column("source_ratio", ColumnKind.RATIO),
    Column("voltage_min_pu", ColumnKind.RATIO),
    Column("voltage_max_pu", ColumnKind.RATIO),
    Column("voltage_margin_pu", ColumnKind.RATIO),
    Column("ampacity_scale", ColumnKind.RATIO),
)
HELD_DEVICE_COLUMNS = (Column("feeder", required=True), Column("element", required=True))
DER_COST_COLUMNS = (
    *HELD_DEVICE_COLUMNS,
    Column("cost_per_mwh", ColumnKind.NUMBER, required=True),
    Column("cost_per_mw2h", ColumnKind.NUMBER),
)
GENERATOR_RAMP_COLUMNS = (Column("element", required=True), Column("ramp_mw", ColumnKind.NUMBER, required=True))

# A feeder's name appears in URLs and names a directory in an export.
_FEEDER_NAME = re.compile(r"(?!\.)[^/\\*]{1,100}")


def convert_feeder_row(record: Record, configuration: GridConfiguration) -> FeederParameters:
    def get_value(column: str, default: float) -> float:
        return default if record.get(column) is None else record[column]

    parameters = FeederParameters(
        name=(record["feeder"] or "").lower(),
        bus_number=record["bus"],
        source_ratio=get_value("source_ratio", 1.0),
        voltage_min_pu=get_value("voltage_min_pu", configuration.voltage_min_pu),
        voltage_max_pu=get_value("voltage_max_pu", configuration.voltage_max_pu),
        # As for normamps, a limit of zero means unlimited.
        ampacity_scale=get_value("ampacity_scale", configuration.ampacity_scale) or math.inf,
        voltage_margin_pu=get_value("voltage_margin_pu", configuration.voltage_margin_pu),
    )
    problems = [f"{column} is empty" for column in ("feeder", "bus", "model") if record[column] is None]
    if problems := [*problems, *_find_parameter_problems(parameters)]:
        raise InputError(*problems)
    return parameters


def _find_parameter_problems(parameters: FeederParameters) -> Iterator[str]:
    if parameters.name and (not _FEEDER_NAME.fullmatch(parameters.name) or CONTROL_CHARACTER.search(parameters.name)):
        yield "the name must have at most 100 characters, no leading '.', and no '/', '\\', '*' or control character"
    if not 0 < parameters.source_ratio < math.inf:
        yield f"source_ratio {parameters.source_ratio} must be positive and finite"
    if not parameters.ampacity_scale > 0:
        yield f"ampacity_scale {parameters.ampacity_scale} must be at least 0"
    if not 0 <= parameters.voltage_min_pu < parameters.voltage_max_pu < math.inf:
        yield (
            f"voltage_min_pu {parameters.voltage_min_pu} must be at least 0 and below "
            f"voltage_max_pu {parameters.voltage_max_pu}, which must be finite"
        )
    elif not 0 <= 2 * parameters.voltage_margin_pu < parameters.voltage_max_pu - parameters.voltage_min_pu:
        yield f"voltage_margin_pu {parameters.voltage_margin_pu} must be at least 0 and below half of the voltage band"


def convert_der_cost(record: Record) -> DerCost:
    cost = DerCost(record["cost_per_mwh"], record["cost_per_mw2h"] or 0.0)
    if cost.per_mwh is None:
        raise InputError("cost_per_mwh is empty")
    if not math.isfinite(cost.per_mwh):
        raise InputError(f"cost_per_mwh {cost.per_mwh} must be finite")
    if not 0 <= cost.per_mw2h < math.inf:
        raise InputError(f"cost_per_mw2h {cost.per_mw2h} must be at least 0 and finite")
    return cost


def read_element_rows(
    table: Table,
    feeder_names: Collection[str],
    class_names: tuple[str, ...],
    convert_value: Callable[[Record], T],
    problems: list[str],
) -> dict[str, dict[str, T]]:
    """Return the values of a table with ``feeder`` and ``element`` columns, by those two."""
    rows: dict[str, dict[str, T]] = defaultdict(dict)
    for row_index, record in enumerate(table.to_records()):
        feeder, element = (record["feeder"] or "").lower(), (record["element"] or "").lower()
        class_name, _, name = element.partition(".")
        try:
            if feeder != ALL_FEEDERS and feeder not in feeder_names:
                raise InputError("unknown feeder")
            if class_name not in class_names or not name:
                raise InputError(f"expected CLASS.NAME or CLASS.*, where CLASS is one of {', '.join(class_names)}")
            if element in rows[feeder]:
                raise InputError("duplicate row")
            rows[feeder][element] = convert_value(record)
        except InputError as error:
            problems.append(f"{table.describe_row(row_index)}: feeder {feeder!r}, element {element!r}: {error}")
    return rows


def read_generator_ramps(
    table: Table,
    generator_count: int,
    aliases: dict[str, str],
    describe_ambiguity: Callable[[str], str],
    problems: list[str],
) -> FloatArray:
    """Return each generator's largest change per interval in MW, which is infinite without a row."""
    elements = [f"gen.{index + 1}" for index in range(generator_count)]
    known_elements = {"gen.*", *elements}
    ramps: dict[str, float] = {}
    for row_index, record in enumerate(table.to_records()):
        element, ramp_mw = normalize_name(record["element"] or ""), record["ramp_mw"]
        prefix = f"{table.describe_row(row_index)}: element {element!r}"
        if (element := aliases.get(element, element)) not in known_elements:
            expectation = f"expected gen.* or gen.N, with N from 1 to {generator_count}, a name or BUS:K"
            problems.append(f"{prefix}: {describe_ambiguity(element) or expectation}")
        elif element in ramps:
            problems.append(f"{prefix}: duplicate row")
        elif ramp_mw is None or not ramp_mw >= 0:
            problems.append(f"{prefix}: ramp_mw {ramp_mw} must be at least 0")
        else:
            ramps[element] = ramp_mw
    return np.array([ramps.get(element, ramps.get("gen.*", math.inf)) for element in elements], np.float64)
