"""One-feeder grids, and what the OpenDSS engine computes at their published setpoints."""

import json

import pytest
from dss import DSS

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from testbed.grids import write_grid_directory
from testbed.oracle.monolithic import resolve_forecast, solve_monolithic
from tests.support.opendss import write_model

BASE_MODEL = """\
New Circuit.test basekv=12.47 mvasc3=200 mvasc1=200
New Line.main bus1=sourcebus bus2=a r1=0.3 x1=0.6 r0=0.6 x0=1.8 length=1 units=km normamps=600
New Load.a bus1=a.1 phases=1 kv=7.2 kw=300 kvar=100
"""


def read_grid(directory, commands, **settings):
    model_path = write_model(directory, f"{commands}\nSet VoltageBases=[12.47 4.16 0.48 0.208]\nCalcV\n", BASE_MODEL)
    write_grid_directory(directory, feeder_rows=[{"feeder": "f", "bus": 2, "model": model_path}], **settings)
    return read_grid_directory(directory, process_count=1)


def replay_element(directory, grid, files, element, forecast=None):
    """Return the engine's circuit at the published setpoints, with ``element`` active."""
    feeder, buses = grid.feeders[0], decode_table(files["buses.parquet"]).to_pydict()
    bus_voltage_pu = buses["vm_pu"][buses["bus"].index(feeder.bus_number)]
    conditions = resolve_forecast(grid, forecast)[-1][0]
    setpoints = format_setpoint_script(feeder, conditions, decode_feeder_solution(feeder, files), bus_voltage_pu)
    engine = DSS.NewContext()
    engine.Text.Commands((directory / "master.dss").read_text() + setpoints)
    engine.ActiveCircuit.SetActiveElement(element)
    return engine.ActiveCircuit


def assert_monolithic_optimum(grid):
    objective = json.loads(solve_grid(grid, None, process_count=1)["summary.json"])["objective"]
    assert objective == pytest.approx(solve_monolithic(*resolve_forecast(grid, None)).objective, rel=1e-6)
