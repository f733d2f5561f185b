"""Solutions of the engine on a model's own files, without the script reader."""

import json

import numpy as np

from tdopf.formats.forecast.initial_state import encode_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.replay import Replay
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import solve_grid
from tdopf.model.element_index import index_grid
from tdopf.model.forecast import apply_overrides
from testbed.grids import write_grid_directory
from tests.support.initial_states import apply_initial_state
from tests.support.opendss import BASE_MODEL

TIGHT_SOLVE = "solve tolerance=1e-10 maxiterations=200"


def solve_original(path, *commands):
    """Run the file ``path`` and then ``commands`` in the engine."""
    with Engine() as engine:
        engine.set_data_directory(str(path.parent))
        for command in (f'redirect "{path}"', *commands):
            engine.run_command(command)
        return Replay(engine.get_node_names(), engine.get_node_voltages(), 0.0, 0.0)


class SolvedModel:
    """The result of a grid whose only feeder, ``f``, is ``BASE_MODEL`` followed by ``commands``."""

    def __init__(self, directory, commands, forecast="element,scale\nbus.*,1", previous=None, encoding="utf-8", **grid):
        self.path = directory / "master.dss"
        self.path.write_text(f"{BASE_MODEL}{commands}\n", encoding)
        write_grid_directory(directory, feeder_rows=[{"feeder": "f", "bus": 2, "model": self.path.name}], **grid)
        self.grid = read_grid_directory(directory, process_count=1)
        index, settings = index_grid(self.grid), self.grid.header.settings
        parsed = parse_forecast(f"{forecast}\n".encode(), index)
        if previous:
            parsed = apply_initial_state(parsed, index, encode_initial_state(settings, previous.files))
        self.files = solve_grid(self.grid, parsed, process_count=1)
        (self.feeder,) = self.grid.feeders
        self.conditions = apply_overrides(self.feeder, parsed.feeders[0], settings)
        self.solution = decode_feeder_solution(self.feeder, self.files)
        self.bus_voltage_pu = decode_table(self.files["boundaries.parquet"])["vm_pu"][0].as_py()
        self.warnings = json.loads(self.files[SUMMARY_FILE])["warnings"]

    def compute_voltage_error(self, *commands):
        """Compare with the engine after ``commands``."""
        replay = solve_original(self.path, *commands)
        rotation = np.exp(-1j * np.radians(self.feeder.circuit.source_angle_deg))
        return np.abs(rotation * replay.get_voltage_pu(self.feeder.circuit) - self.solution.voltage_pu).max()

    def write_export(self):
        """Write the setpoint script, and return the command that runs it."""
        script = format_setpoint_script(self.feeder, self.conditions, self.solution, self.bus_voltage_pu)
        path = self.path.with_name("setpoints.dss")
        path.write_bytes(script.encode(errors="surrogateescape"))
        return f'redirect "{path}"'

    def compute_export_error(self):
        return self.compute_voltage_error(self.write_export())
