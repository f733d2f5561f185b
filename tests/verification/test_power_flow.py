"""The verifier's equations against the OpenDSS engine."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.importer import import_circuit
from tdopf.formats.opendss.replay import replay_setpoints
from tdopf.model.grid import Feeder
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from testbed.grids import FEEDER_FIXTURES, PUBLIC_FEEDERS
from testbed.public_data import requires_public_data

MODELS = [pytest.param(path, id=name) for name, path in FEEDER_FIXTURES.items()]
MODELS += [pytest.param(path, id=name, marks=requires_public_data) for name, path in PUBLIC_FEEDERS.items()]


def replay_model(path, setting_change=0):
    """Return the engine's solution at half of each DER's power, and a function that checks it plus a voltage error."""
    imported = import_circuit(path)
    circuit, conditions = imported.circuit, imported.conditions
    p_kw = conditions.der_p_max_kw / 2
    solution = FeederSolution(imported.voltage_pu, p_kw, p_kw / 5, conditions.device_setting + setting_change)
    script = format_setpoint_script(Feeder("f", 1, 1.0, circuit, conditions), conditions, solution, imported.source_pu)
    replay = replay_setpoints(path, script)
    voltage_pu = replay.get_voltage_pu(circuit)

    def solve_with_error(error_pu):
        changed = replace(solution, voltage_pu=voltage_pu + error_pu)
        return solve_power_flow(circuit, conditions.load_kw, conditions.load_kvar, changed, imported.source_pu)

    return replay, solve_with_error


@pytest.mark.parametrize("path", MODELS)
def test_newton_step_recovers_the_engine_solution(path):
    replay, solve_with_error = replay_model(path)
    exact = solve_with_error(0)
    assert exact.voltage_error_pu.max() < 1e-7
    assert np.abs(exact.mismatch_mva).max() < 1e-5
    assert exact.draw_mva == pytest.approx(complex(replay.draw_mw, replay.draw_mvar), abs=1e-5)

    error_pu = 2e-6 * np.exp(2j * np.pi * np.random.default_rng(1).random(len(exact.correction_pu)))
    perturbed = solve_with_error(error_pu)
    assert perturbed.correction_pu == pytest.approx(-error_pu, abs=1e-7)
    assert perturbed.voltage_error_pu.min() > 1.7e-6
    assert perturbed.terminal_current_pu == pytest.approx(exact.terminal_current_pu, abs=1e-7)


def test_admittances_follow_the_device_settings():
    _, solve_with_error = replay_model(FEEDER_FIXTURES["regulators"], [0.01, -0.00625, 0.0125, 0, -1, 1])
    assert solve_with_error(0).voltage_error_pu.max() < 1e-8


def test_zip_cutoff_and_unnormalized_coefficients_match_the_engine(tmp_path):
    loads = [
        f"New Load.l{index} bus1=sourcebus kv={12.47 / voltage} kw=500 kvar=200 model=8 zipv=[.3 .3 .5 .2 .1 .4 .801]"
        for index, voltage in enumerate((0.4, 0.7, 0.8, 0.9, 1.0, 1.2))
    ]
    lines = ["New Circuit.zip basekv=12.47 mvasc3=1000", *loads, "Set VoltageBases=[12.47]", "CalcVoltageBases"]
    (tmp_path / "zip.dss").write_text("\n".join(lines))
    replay, solve_with_error = replay_model(tmp_path / "zip.dss")
    assert solve_with_error(0).draw_mva == pytest.approx(complex(replay.draw_mw, replay.draw_mvar), abs=1e-7)
