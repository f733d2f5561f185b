"""Assertions and model builders for tests that involve the OpenDSS engine."""

import numpy as np

from tdopf.formats.opendss.importer import convert_model
from tdopf.formats.opendss.script import locate_model
from testbed.grids import write_grid_directory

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


def write_storage_grid(directory, **settings):
    """Write a grid whose feeder ``f`` has a storage unit and a generator, each with 20 kWh of free energy."""
    model = write_model(
        directory,
        "New Storage.s bus1=a kv=12.47 kwrated=900 kva=900 kwhrated=100 %stored=40 %effdischarge=100 %idlingkw=0\n"
        "New Generator.g bus1=a kv=12.47 kw=900 usefuel=yes fuelkwh=100 %fuel=40 %reserve=20\n",
    )
    feeders, costs = [{"feeder": "f", "bus": 2, "model": model.name}], {"feeder": "*", "cost_per_mwh": 0}
    cost_rows = [costs | {"element": element} for element in ("storage.*", "generator.*")]
    return write_grid_directory(directory, feeder_rows=feeders, der_cost_rows=cost_rows, **settings)


def decode_names(names):
    return [name.decode() for name in names]


def assert_same_solution(imported, expected):
    assert decode_names(imported.circuit.nodes.name) == decode_names(expected.circuit.nodes.name)
    np.testing.assert_allclose(imported.voltage_pu, expected.voltage_pu, atol=1e-9)
    np.testing.assert_allclose(imported.conditions.load_kw, expected.conditions.load_kw)
