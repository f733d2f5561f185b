"""Reader of a RAW or CGMES model with its tables of generator costs and bus numbers."""

import math
from collections import defaultdict
from importlib.util import find_spec
from pathlib import PurePath

import numpy as np

from tdopf.formats.matpower.costs import build_quadratic_costs
from tdopf.formats.matpower.reader import ImportedNetwork, convert_case
from tdopf.formats.opendss.process_pool import run_in_subprocess
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.formats.powsybl.types import ConversionTask, ConvertedCase, ElementName, ModelFormat
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.reader import Column, ColumnKind, Table
from tdopf.model.arrays import FloatArray
from tdopf.model.errors import InputError

GENERATOR_COST_COLUMNS = (
    Column("generator", required=True),
    Column("cost_per_mwh", ColumnKind.NUMBER, required=True),
    Column("cost_per_mw2h", ColumnKind.NUMBER),
)
BUS_NUMBER_COLUMNS = (Column("id", required=True), Column("bus", ColumnKind.INTEGER, required=True))

_ALL_GENERATORS = "*"
_DEFAULT_LIMITS_PU = (0.9, 1.1)  # As in PSS/E.


def get_model_format(path: str) -> ModelFormat | None:
    """Return the format that the suffix of ``path`` denotes, or None for a MATPOWER case."""
    return next((item for item in ModelFormat if item.value == PurePath(path).suffix.lower()), None)


def convert_file(
    data: bytes, source: str, bus_numbers: Table | None, voltage_limits_pu: tuple[float, float] | None
) -> ConvertedCase:
    """Convert the model in a child process, so that its library can neither crash nor outlive the import."""
    model_format = get_model_format(source)
    if model_format is None:
        raise InputError(f"{source}: expected a RAW (.raw) or CGMES (.zip) model; a MATPOWER case has no identifiers")
    if find_spec("pypowsybl") is None:
        raise InputError(f"{source}: reading {model_format.name} needs pypowsybl; run pip install 'tdopf[powsybl]'")
    task = ConversionTask(model_format, data, _read_bus_numbers(bus_numbers), voltage_limits_pu or _DEFAULT_LIMITS_PU)
    try:
        return run_in_subprocess(convert_model, task, library_name="pypowsybl")
    except InputError as error:
        raise InputError(*(f"{source}: {problem}" for problem in error.problems)) from error


def build_network(case: ConvertedCase, generator_costs: Table, source: str) -> ImportedNetwork:
    """Validate ``case`` as a MATPOWER case with the costs of ``generator_costs``."""
    coefficients = np.zeros((len(case.fields["gen"]), 2))
    generators = [name for name in case.names if name.element.startswith("gen.")][: case.generator_count]
    coefficients[: len(generators)] = _read_costs(generator_costs, generators)
    fields = {**case.fields, "version": np.full((1, 1), 2.0), "gencost": build_quadratic_costs(*coefficients.T)}
    network, warnings = convert_case(dict(fields), source)
    return ImportedNetwork(network, (*(f"{source}: {warning}" for warning in case.warnings), *warnings))


def _read_bus_numbers(table: Table | None) -> dict[str, int]:
    if table is None:
        return {}
    numbers: dict[str, int] = {}
    problems = []
    for index, record in enumerate(table.to_records()):
        key = (record["id"] or "").lower()
        if not key or record["bus"] is None or record["bus"] < 0:
            problems.append(f"{table.describe_row(index)}: expected an id, and a bus number of at least 0")
        elif key in numbers:
            problems.append(f"{table.describe_row(index)}: id {key!r}: duplicate row")
        numbers[key] = record["bus"]
    if problems:
        raise InputError(*problems)
    return numbers


def _read_costs(table: Table, generators: list[ElementName]) -> FloatArray:
    """Return [generator, (cost_per_mwh, cost_per_mw2h)]. A row names generators by element, identifier or name."""
    indices_by_key = defaultdict(set, {_ALL_GENERATORS: {len(generators)}})
    for index, generator in enumerate(generators):
        for key in filter(None, (generator.element, generator.id, generator.name)):
            indices_by_key[key.lower()].add(index)
    costs, problems = np.full((len(generators) + 1, 2), np.nan), ProblemList(table.source)  # The last row is for "*".
    for row, record in enumerate(table.to_records()):
        indices = list(indices_by_key.get((record["generator"] or "").lower(), ()))
        linear, quadratic = record["cost_per_mwh"], record["cost_per_mw2h"] or 0.0
        prefix = f"data row {row + 1}: generator {record['generator']!r}"
        if len(indices) != 1:
            problems.add(f"{prefix}: {len(indices) or 'no'} generators have this identifier or name")
        elif not np.isnan(costs[indices]).all():
            problems.add(f"{prefix}: an earlier row is for the same generator")
        elif linear is None or not (math.isfinite(linear) and 0 <= quadratic < math.inf):
            problems.add(f"{prefix}: cost_per_mwh must be a finite number, and cost_per_mw2h at least 0")
        else:
            costs[indices] = linear, quadratic
    problems.raise_if_any()
    costs = np.where(np.isnan(costs[:-1]), costs[-1], costs[:-1])
    problems.add_where(np.isnan(costs[:, 0]), lambda k: f"generator {generators[k].id!r} has no row, and none is for *")
    problems.raise_if_any()
    return costs
