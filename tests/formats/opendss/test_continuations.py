"""A continuation edits the element that is active in the engine."""

import numpy as np
import pytest

from tdopf.model.errors import InputError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import TIGHT_SOLVE, solve_original

ELEMENTS = """\
New Generator.g bus1=a kv=12.47 kw=10 vminpu=0.5
New Load.b bus1=a kv=12.47 kw=100 enabled=no
New Load.c bus1=a kv=12.47 kw=200
New Load.d bus1=a kv=12.47 kw=300
Edit Load.c kvar=50
"""


@pytest.mark.parametrize("continuation", ["~ kw=1500", "kw=1500", "More kw=(3 500 *)"])
@pytest.mark.parametrize(
    "command",
    [
        "Enable Load.b",
        "Disable Load.d",
        "Enable Generator.g",
        "Enable Load.*",
        "Enable Generator.*",
        "Enable Load.undefined",
        "? Load.a.kw",
        "? a.kw",
        "? Generator.g.kw",
        "BatchEdit Load.a kvar=7",
        "BatchEdit Generator..* kvar=7",
        "Enable Load.b\nEdit Load.d kvar=1",
        "Enable Load.b\nNew Load.e bus1=a kv=12.47",
        "Enable Load.b\nSolve",
    ],
)
def test_continuation_agrees_with_the_engine(tmp_path, command, continuation):
    path = write_model(tmp_path, f"{ELEMENTS}{command}\n{continuation}\n")
    imported = import_in_process(path)
    expected = solve_original(path, TIGHT_SOLVE).get_voltage_pu(imported.circuit)
    np.testing.assert_allclose(imported.voltage_pu, expected, atol=1e-8)


@pytest.mark.parametrize("command", ["Close Line.main 1", "Open Line.main 1\nClose Line.main 1"])
def test_continuation_after_a_switching_command_edits_its_element(tmp_path, command):
    path = write_model(tmp_path, f"New Line.spur bus1=a bus2=b\n{command}\n~ length=9\n")
    imported = import_in_process(path)
    expected = solve_original(path, TIGHT_SOLVE).get_voltage_pu(imported.circuit)
    np.testing.assert_allclose(imported.voltage_pu, expected, atol=1e-8)


def test_continuation_without_a_known_element_is_refused(tmp_path):
    with pytest.raises(InputError, match="line 10: the command names no element"):
        import_in_process(write_model(tmp_path, f"{ELEMENTS}Save Circuit\n~ kw=1500\n"))


@pytest.mark.parametrize("command", ["Set Mode=Snap", "Reset"])
def test_continuation_after_a_reset_edits_the_last_pv_system(tmp_path, command):
    systems = "New PVSystem.p bus1=a kv=12.47 pmpp=100\nNew PVSystem.q bus1=a kv=12.47 pmpp=400\n"
    path = write_model(tmp_path, f"{systems}Edit PVSystem.p kva=200\n{command}\n~ irradiance=0.5\n")
    imported = import_in_process(path)
    expected = solve_original(path, TIGHT_SOLVE).get_voltage_pu(imported.circuit)
    np.testing.assert_allclose(imported.voltage_pu, expected, atol=1e-8)


@pytest.mark.parametrize(
    "commands",
    [
        "New Line.copy like=main bus1=a bus2=z\n~ length=9",
        "New Line.copy bus1=a\n~ lik=main bus1=a bus2=z\n~ length=9",
        f'{ELEMENTS}Edit Load.c like="D"\nMore kw=1500\nLoad.d.bus1=a.1.2.3\nLoad.c.kvar=1',
        "New Load.e like=a bus1=a\n~ kw=70",
    ],
)
def test_continuation_after_like_edits_the_source(tmp_path, commands):
    path = write_model(tmp_path, f"{commands}\nCalcVoltageBases\n")
    imported = import_in_process(path)
    expected = solve_original(path, TIGHT_SOLVE).get_voltage_pu(imported.circuit)
    np.testing.assert_allclose(imported.voltage_pu, expected, atol=1e-8)


@pytest.mark.parametrize("command", ["Set Year=0", "Cleanup", "FinishTimeStep"])
def test_continuation_after_an_update_edits_the_last_storage_unit(tmp_path, command):
    units = "New Storage.p bus1=a kv=12.47\nNew Storage.q bus1=a kv=12.47\nSolve\nEdit Storage.p kva=30\n"
    ders = import_in_process(write_model(tmp_path, f"{units}{command}\n~ kwhrated=77\n")).circuit.ders
    assert ders.capacity_kwh.tolist() == [50, 77]
