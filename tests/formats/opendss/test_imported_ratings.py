"""The imported ratings against the loadings that the engine itself reports."""

import numpy as np
import pytest
from dss_python_backend import lib

from tdopf.formats.opendss.reference import solve_reference
from tdopf.formats.opendss.script import locate_model, read_script
from tdopf.formats.opendss.session import compile_script
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from testbed.grids import FEEDER_FIXTURES, PUBLIC_FEEDERS
from testbed.public_data import requires_public_data
from tests.support.opendss import decode_names, import_in_process, write_model

AUTOTRANSFORMER = """\
New AutoTrans.auto buses=[a b] conns=[series wye] kvs=[12.47 7.2] kvas=[900 900] xhx=5
New Load.b bus1=b kv=7.2 kw=700
New Reactor.by_kvar bus1=a bus2=c kv=0.1 kvar=10
New Load.c bus1=c kv=12.47 kw=500
Set VoltageBases=[12.47 7.2]
CalcVoltageBases
"""


def read_engine_loadings(path):
    """Return, by element name, the largest current of terminal 1 over its normal rating."""
    location = locate_model(path)
    script = read_script(location)
    with compile_script(script, location.path) as engine:
        solve_reference(engine, script)
        batches = [engine.get_batch(name) for name in ("transformer", "autotrans", "reactor")]
        return {
            name: lib.Alt_PDE_Get_pctNorm(handle, False) / 100
            for batch in batches
            for name, handle in zip(batch.get_names(), batch.handles, strict=True)
        }


def assert_loadings_match(path):
    """Return the count of compared elements."""
    imported, expected = import_in_process(path), read_engine_loadings(path)
    circuit, conditions, power = imported.circuit, imported.conditions, imported.der_kva
    solution = FeederSolution(imported.voltage_pu, power.real.copy(), power.imag.copy(), conditions.device_setting)
    flow = solve_power_flow(circuit, conditions.load_kw, conditions.load_kvar, solution, imported.source_pu)
    rated, loading = circuit.elements.rated, np.full(len(circuit.elements.name), -1.0)
    is_first = (rated.winding <= 1) & ~rated.is_coil
    np.maximum.at(loading, rated.element_index[is_first], (abs(flow.rated_current_amps) / rated.max_amps)[is_first])
    lines = circuit.lines
    line_loading = np.maximum.reduceat(abs(flow.terminal_current_pu[: len(lines.from_node)]), lines.offset[:-1])
    names = decode_names([*circuit.elements.name, *lines.name])
    loading = np.append(loading, np.where(np.isfinite(lines.current_max_pu), line_loading / lines.current_max_pu, -1))
    actual = {
        name: value
        for name, value in zip(names, loading, strict=True)
        if name in expected and (value >= 0 or not name.startswith("reactor."))
    }
    assert actual == pytest.approx({name: expected[name] for name in actual}, abs=1e-5)
    return len(actual)


@pytest.mark.parametrize("name", ["transformers", "regulators", "open_delta", "neutrals", "loops"])
def test_fixture_loadings_match_the_engine(name):
    assert assert_loadings_match(FEEDER_FIXTURES[name]) > 0


def test_loadings_of_an_autotransformer_and_a_reactor_given_in_kvar_match_the_engine(tmp_path):
    assert assert_loadings_match(write_model(tmp_path, AUTOTRANSFORMER)) == 2


@requires_public_data
@pytest.mark.parametrize("name", PUBLIC_FEEDERS)
def test_public_loadings_match_the_engine(name):
    assert assert_loadings_match(PUBLIC_FEEDERS[name]) > 0
