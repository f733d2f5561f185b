"""Capacitors in ungrounded wye whose steps are all open."""

import pytest

from tdopf.model.errors import InputError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import SolvedModel

OPEN_BANK = "New Capacitor.c bus1=a bus2=a.4.4.4 kv=12.47 kvar=300 states=[0]\n"
CONTROL = """\
New Line.spur bus1=a bus2=b
New CapControl.c capacitor=c element=line.spur type=voltage ptratio=60 on=90 off=100
"""


@pytest.mark.parametrize(
    "commands",
    [
        OPEN_BANK,
        OPEN_BANK + "Solve",
        OPEN_BANK + "New Load.fused bus1=a kv=12.47 kw=9\nNew Fuse.f monitoredobj=load.fused ratedcurrent=100\nSolve",
        OPEN_BANK.replace("[0]", "[1]") + CONTROL + "Solve\nBatchEdit CapControl..* enabled=no\nSolve",
        OPEN_BANK.replace("a.4.4.4", "star.1.1.1"),
        OPEN_BANK + OPEN_BANK.replace("Capacitor.c", "Capacitor.d"),
        OPEN_BANK + CONTROL.replace("on=90 off=100", "on=130 off=140") + "Solve\n",
        OPEN_BANK + "Open Capacitor.c 1\n" + CONTROL,
    ],
)
def test_script_reproduces_the_result_with_a_bank_that_makes_the_matrix_singular(tmp_path, commands):
    assert SolvedModel(tmp_path, commands, "feeder,element,scale\nf,load.*,0.5").compute_export_error() < 1e-6


def test_control_that_is_disabled_after_a_singular_solve_is_refused_by_name(tmp_path):
    with pytest.raises(InputError, match=r"capcontrol\.c is disabled after a Solve.*'Open capacitor\.c 1'"):
        import_in_process(write_model(tmp_path, f"{OPEN_BANK}{CONTROL}Solve\nDisable CapControl.c"))


def test_step_that_the_model_closes_after_a_solve_is_in_service(tmp_path):
    imported = import_in_process(write_model(tmp_path, f"{OPEN_BANK}Solve\nEdit Capacitor.c states=[1]"))
    expected = import_in_process(write_model(tmp_path, OPEN_BANK.replace("[0]", "[1]")))
    assert imported.voltage_pu == pytest.approx(expected.voltage_pu, abs=1e-8)


@pytest.mark.parametrize(
    "commands",
    [
        OPEN_BANK + "Open Capacitor.c 1",
        OPEN_BANK + CONTROL + "Open Capacitor.c 1\nSolve",
        OPEN_BANK + "New Reactor.neutral phases=1 bus1=a.4 r=10 x=0",
        OPEN_BANK.replace("bus2=a.4.4.4", ""),
        OPEN_BANK.replace("bus2=a.4.4.4", "conn=delta"),
        "New Line.switch bus1=a bus2=dead switch=yes\nOpen Line.switch 1\n"
        f"New Capacitor.c bus1=dead bus2=dead.4.4.4 kv=12.47 kvar=300\n{CONTROL}Solve",
    ],
    ids=["opened", "controlled", "neutral_reactor", "grounded", "delta", "de_energised"],
)
def test_script_reproduces_the_result_with_an_open_bank(tmp_path, commands):
    assert SolvedModel(tmp_path, commands, "feeder,element,scale\nf,load.*,0.5").compute_export_error() < 1e-6


@pytest.mark.parametrize("reset", ["Set Mode=daily\nSolve", "Solve Mode=snap", "Reset\nSolve", "Set Mode=daily"])
def test_bank_that_its_control_has_opened_stays_open_after_a_reset(tmp_path, reset):
    solved = SolvedModel(tmp_path, f"{OPEN_BANK.replace(' states=[0]', '')}{CONTROL}Solve\n{reset}")
    assert solved.solution.device_setting == [0]
    assert solved.compute_export_error() < 1e-6
