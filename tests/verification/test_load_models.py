"""Every load model against the engine, in each voltage region."""

import numpy as np
import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.verification.loads import compute_port_powers
from tests.support.opendss import import_in_process, write_model

CONNECTIONS = ("a kv=12.47", "a kv=12.47 conn=delta", "a.2 phases=1 kv=7.2", "a.1.3 phases=2 kv=12.47")


@pytest.mark.parametrize("status", ["variable", "fixed", "exempt"])
@pytest.mark.parametrize("model", range(1, 9))
def test_load_power_matches_the_engine(tmp_path, model, status):
    properties = f"model={model} status={status} kw=90 kvar=40 cvrwatts=0.7 zipv=[0.2 0.3 0.5 0.6 0.1 0.3 0.45]"
    loads = "".join(f"New Load.l{index} bus1={text} {properties}\n" for index, text in enumerate(CONNECTIONS))
    path = write_model(tmp_path, f"{loads}Set LoadMult=0.6 Tolerance=1e-12 MaxIterations=100\n")
    imported = import_in_process(path)
    circuit, conditions = imported.circuit, imported.conditions
    with Engine() as engine:
        for command in path.read_text().splitlines():
            engine.run_command(command)
        for source_pu in (1.2, 1.06, 1.0, 0.94, 0.7, 0.48, 0.3):
            engine.run_command(f"Edit Vsource.source pu={source_pu}")
            engine.run_command("Solve")
            volts, batch = engine.get_node_voltages(), engine.get_batch("load")
            expected_mva = np.sum(np.append(volts, 0)[batch.get_nodes()] * batch.get_currents().conj()) / 1e6
            order = [engine.get_node_names().index(name.decode()) for name in circuit.nodes.name]
            voltage_pu = volts[order] / (1e3 * circuit.nodes.base_kv)
            power_mva = compute_port_powers(circuit.loads, conditions.load_kw, conditions.load_kvar, voltage_pu)
            assert power_mva.sum() == pytest.approx(expected_mva, rel=1e-7), source_pu
