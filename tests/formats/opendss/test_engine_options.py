"""Commands and options that change the circuit have the same effect screened as in the engine itself."""

import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.formats.opendss.script import locate_model, read_script
from tests.support.opendss import BASE_MODEL, write_model

TIMED_CAPACITOR = (
    "New Capacitor.c bus1=a kv=12.47 kvar=600 states=[0]\n"
    "New CapControl.c capacitor=c element=line.main type=time onsetting=8 offsetting=20\n"
)
ALLOCATED_LOAD = (
    "Edit Line.main length=20\nNew Load.b bus1=a kv=12.47 xfkva=100\n"
    "New EnergyMeter.m line.main peakcurrent=[100 100 100]\nSolve\n"
)
PRICED_GENERATOR = "New Generator.g bus1=a kv=12.47 kw=500 dispmode=price dispvalue=40\n"
BLOWN_FUSE = "New Fuse.f line.main ratedcurrent=1\nSolve\nEdit Fuse.f ratedcurrent=1000\n"


def solve_commands(commands):
    with Engine() as engine:
        for command in [*commands, "solve"]:
            engine.run_command(command)
        return [*abs(engine.get_node_voltages()), *engine.get_batch("line").get_floats("normamps")]


@pytest.mark.parametrize(
    ("before", "command", "after"),
    [
        ("", "Set %Normal=40", ""),
        (ALLOCATED_LOAD, "Set NumAllocIterations=10", "AllocateLoads"),
        (TIMED_CAPACITOR, "Set Hour=12", ""),
        (TIMED_CAPACITOR, "Set Sec=43200", ""),
        (TIMED_CAPACITOR, "Set Time=(12, 0)", ""),
        (PRICED_GENERATOR, "Set PriceSignal=50", ""),
        (BLOWN_FUSE, "Reset", ""),
        (BLOWN_FUSE, "Reset Controls", ""),
    ],
    ids=lambda text: text[:20],
)
def test_command_has_the_effect_that_it_has_in_the_engine(tmp_path, before, command, after):
    path = write_model(tmp_path, f"{before}{command}\n{after}")
    expected = solve_commands(path.read_text().splitlines())
    assert solve_commands((BASE_MODEL + before + after).splitlines()) != pytest.approx(expected)
    assert solve_commands(read_script(locate_model(path)).commands) == pytest.approx(expected)
