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
        OPEN_BANK.replace("a.4.4.4", "star.1.1.1"),
        OPEN_BANK + OPEN_BANK.replace("Capacitor.c", "Capacitor.d"),
        OPEN_BANK + CONTROL.replace("on=90 off=100", "on=130 off=140") + "Solve\n",
        OPEN_BANK + "Open Capacitor.c 1\n" + CONTROL,
    ],
)
def test_bank_that_makes_the_matrix_singular_is_refused_by_name(tmp_path, commands):
    with pytest.raises(InputError, match=r"capacitor\.c: all of its states are 0.*'Open capacitor\.c 1'"):
        import_in_process(write_model(tmp_path, commands))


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
