"""DERs with ``Balanced=yes`` on an unbalanced feeder, against the OpenDSS engine and the monolithic optimum."""

import numpy as np
import pytest

from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.model.errors import InputError
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from tests.support.engine_results import assert_monolithic_optimum, read_grid, replay_element
from tests.support.opendss import import_in_process, write_model

NETWORK = """\
New Line.ab bus1=a bus2=b r1=3 x1=3 r0=6 x0=9 length=1 normamps=70
New Load.b bus1=b.2 phases=1 kv=7.2 kw=300 kvar=100
New Line.tie bus1=b bus2=c r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0 length=1
"""
PV_SYSTEM = "New PVSystem.unit kv=12.47 pmpp=3000 kva=3000 balanced=yes"
CASES = {
    "wye": f"{PV_SYSTEM} bus1=c",
    "delta": f"{PV_SYSTEM} bus1=c.2.3.1 conn=delta",
    "neutral node": f"{PV_SYSTEM} bus1=c.1.2.3.4\nNew Reactor.g phases=1 bus1=c.4 r=1 x=0",
    "storage": "New Storage.unit bus1=c kv=12.47 kwrated=3000 kva=3000 kwhrated=9000 balanced=yes",
    "generator": "New Generator.unit bus1=c kv=12.47 kw=3000 pf=0.98 model=7 balanced=yes",
}


@pytest.mark.parametrize("case", CASES)
def test_engine_reproduces_the_result_with_balanced_currents(tmp_path, case):
    grid = read_grid(tmp_path, NETWORK + CASES[case], secondary_cost_scale=0)
    files, (feeder,) = solve_grid(grid, None, process_count=1), grid.feeders
    solution, circuit = decode_feeder_solution(feeder, files), replay_element(tmp_path, grid, files, "line.tie")
    amps = circuit.ActiveCktElement.Currents.view(complex)[:3]
    np.testing.assert_allclose(amps, amps[0] * np.exp(-2j * np.pi / 3 * np.arange(3)), rtol=1e-6)
    kva = circuit.ActiveCktElement.Powers.view(complex)[3:].sum()
    assert kva == pytest.approx(complex(solution.der_p_kw[0], solution.der_q_kvar[0]), rel=1e-6)
    np.testing.assert_allclose(circuit.AllBusVmagPu, abs(solution.voltage_pu), atol=1e-6)
    # The line's rating curtails the unit, so its price is its cost.
    assert 1000 < solution.der_p_kw[0] < 2900
    (price,) = decode_table(files["ders.parquet"])["price_per_mwh"].to_pylist()
    assert price == pytest.approx(feeder.conditions.der_cost_per_mwh[0], abs=1e-2)


@pytest.mark.parametrize("case", ["wye", "delta"])
def test_optimum_matches_the_monolithic_one(tmp_path, case):
    other = "New PVSystem.other bus1=c.1.3 phases=2 kv=12.47 pmpp=100 kva=100\n"
    assert_monolithic_optimum(read_grid(tmp_path, NETWORK + other + CASES[case], secondary_cost_scale=0))


@pytest.mark.parametrize("case", ["wye", "delta", "neutral node"])
def test_release_check_measures_a_voltage_error(tmp_path, case):
    imported = import_in_process(write_model(tmp_path, NETWORK + CASES[case]))
    conditions, kva = imported.conditions, imported.der_kva
    error_pu = 1e-5 * np.exp(1j * np.arange(len(imported.voltage_pu)))
    solution = FeederSolution(imported.voltage_pu + error_pu, kva.real, kva.imag, conditions.device_setting)
    flow = solve_power_flow(imported.circuit, conditions.load_kw, conditions.load_kvar, solution, imported.source_pu)
    np.testing.assert_allclose(flow.correction_pu, -error_pu, atol=5e-9)


def test_reversed_phase_order_is_refused_by_name(tmp_path):
    with pytest.raises(InputError, match=r"pvsystem\.unit: balanced=yes needs a positive-sequence voltage"):
        read_grid(tmp_path, f"{NETWORK}{PV_SYSTEM} bus1=c.1.3.2")
