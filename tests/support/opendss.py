"""Assertions and model builders for tests that involve the OpenDSS engine."""

import numpy as np

from tdopf.formats.opendss.importer import convert_model
from tdopf.formats.opendss.script import locate_model

BASE_MODEL = """\
New Circuit.test basekv=12.47
New Line.main bus1=sourcebus bus2=a length=1 units=km
New Load.a bus1=a kv=12.47 kw=900 kvar=300
"""


def import_in_process(path):
    """Import a model without the start-up time of a subprocess."""
    return convert_model(locate_model(path))


def write_model(directory, commands="", base=BASE_MODEL):
    path = directory / "master.dss"
    path.write_text(base + commands)
    return path


def decode_names(names):
    return [name.decode() for name in names]


def assert_same_solution(imported, expected):
    assert decode_names(imported.circuit.nodes.name) == decode_names(expected.circuit.nodes.name)
    np.testing.assert_allclose(imported.voltage_pu, expected.voltage_pu, atol=1e-9)
    np.testing.assert_allclose(imported.conditions.load_kw, expected.conditions.load_kw)
