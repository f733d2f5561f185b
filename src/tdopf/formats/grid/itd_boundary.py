"""PowerModelsITD's boundary file, as an alternative to ``feeders.csv``."""

from pathlib import Path
from typing import Any

import msgspec

from tdopf.formats.file_tree import FileTree
from tdopf.formats.opendss.script import ModelLocation, read_script
from tdopf.formats.tables.problems import ProblemList
from tdopf.model.errors import InputError

_SOURCE_SUFFIX = "voltage_source.source"


class _Boundary(msgspec.Struct):
    transmission_boundary: int
    distribution_boundary: str


def _read_circuit_name(tree: FileTree, model_path: str) -> str:
    names = read_script(ModelLocation(tree, model_path)).list_defined_names()
    return next((name.removeprefix("circuit.") for name in reversed(names) if name.startswith("circuit.")), "")


def read_boundary_rows(tree: FileTree, boundary_path: str, model_paths: list[str]) -> list[dict[str, Any]]:
    """Return one row of ``feeders.csv`` per boundary.

    A boundary ``CIRCUIT.voltage_source.source`` takes the model that defines ``CIRCUIT``, and the feeder has that name.
    Without the prefix, boundary N takes model N, and the feeder is named after the model's file and N.
    """
    text = tree.read_bytes(boundary_path).decode("utf-8-sig", errors="replace")
    try:
        boundaries = msgspec.json.decode(text, type=list[_Boundary], strict=False)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{boundary_path}: {error}") from error
    if len(boundaries) != len(model_paths):
        raise InputError(f"{boundary_path}: {len(boundaries)} boundaries do not match {len(model_paths)} models")
    circuit_names = [_read_circuit_name(tree, path) for path in model_paths]
    problems = ProblemList(boundary_path)
    rows = []
    for index, boundary in enumerate(boundaries):
        reference = boundary.distribution_boundary.lower()
        circuit_name = reference.removesuffix(_SOURCE_SUFFIX).removesuffix(".")
        if not reference.endswith(_SOURCE_SUFFIX):
            problems.add(f"boundary {index + 1}: {reference!r} must end in {_SOURCE_SUFFIX!r}")
        elif circuit_name and (count := circuit_names.count(circuit_name)) != 1:
            problems.add(f"boundary {index + 1}: {count} models define circuit {circuit_name!r}; expected 1")
        else:
            model_path = model_paths[circuit_names.index(circuit_name) if circuit_name else index]
            name = circuit_name or f"{Path(model_path).stem}_{index + 1}"
            rows.append({"feeder": name, "bus": boundary.transmission_boundary, "model": model_path})
    problems.raise_if_any()
    return rows
