"""Replay of setpoints in the OpenDSS engine."""

import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tdopf.formats.opendss.export import write_opendss_scripts
from tdopf.formats.opendss.process_pool import run_in_subprocess
from tdopf.formats.opendss.script import ModelLocation, locate_model, read_script
from tdopf.formats.opendss.session import compile_script
from tdopf.model.arrays import ComplexArray
from tdopf.model.circuit import Circuit


@dataclass(frozen=True, slots=True)
class Replay:
    """The engine's solution."""

    node_names: list[str]
    volts: ComplexArray  # To ground, with angles relative to phase 1 of the ideal source.
    draw_mw: float  # At the ideal source.
    draw_mvar: float

    def get_voltage_pu(self, circuit: Circuit) -> ComplexArray:
        """Return the voltages of the nodes of ``circuit``, on its bases."""
        index_by_name = {name.encode(): index for index, name in enumerate(self.node_names)}
        return self.volts[[index_by_name[name] for name in circuit.nodes.name]] / (1000 * circuit.nodes.base_kv)


def read_engine_solution(location: ModelLocation) -> Replay:
    """Run a script that ends in ``Solve`` in this process. Pass this function to the process pool."""
    with compile_script(read_script(location), location.path) as engine:
        source, volts = engine.get_batch("vsource"), engine.get_node_voltages()
        (count,) = source.get_integers("phases")
        amps = -source.get_currents()[:count]
        siemens = source.get_admittances().reshape(2 * count, -1).T[:count, :count]
        # The engine's source angles have an error of 3e-10 rad, so its currents, not its angles, give the ideal source.
        draw_mva = np.vdot(amps, volts[source.get_nodes()[:count]] + np.linalg.solve(siemens, amps)) / 1e6
        rotation = np.exp(-1j * np.radians(source.get_floats("angle")[0]))
        return Replay(engine.get_node_names(), volts * rotation, float(draw_mva.real), float(draw_mva.imag))


def replay_setpoints(model_path: Path | str, setpoint_script: str) -> Replay:
    """Run the model and then the output of ``format_setpoint_script``, with the engine in a subprocess."""
    with tempfile.TemporaryDirectory(prefix="tdopf-replay-") as directory:
        master_path = write_opendss_scripts(model_path, setpoint_script, Path(directory))
        return run_in_subprocess(read_engine_solution, locate_model(master_path))
