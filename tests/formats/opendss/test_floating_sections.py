"""Ungrounded sections, whose voltage to ground the engine computes with a large rounding error."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.opendss import conversion
from tdopf.model.errors import InputError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import SolvedModel, solve_original

SECTION = """\
New Transformer.{0} buses=[a {0}] conns=[{conns}] kvs=[12.47 {kv}] kvas=[{kva} {kva}] xhl=3
New Line.{0}1 bus1={0} bus2={0}1 {line}
New Line.{0}2 bus1={0}1 bus2={0}2 {line}
New Load.{0}1 bus1={0}1.1.2 phases=1 conn=delta kv={kv} kw=2
New Load.{0}2 bus1={0}2 conn=delta kv={kv} kw=5
"""
CABLE = "r1=0.2 x1=0.1 r0=0.7 x0=0.9 c1=0 c0=0 length={}"


@pytest.mark.parametrize(
    ("conns", "kv", "kva", "line"),
    [
        ("delta delta", 0.48, 75, CABLE.format(0.001)),
        ("delta delta", 0.48, 15, CABLE.format(0.00001)),
        ("wye delta", 0.24, 30, CABLE.format(0.0003)),
        ("wye delta", 4.16, 30, CABLE.format(0.001)),
        ("delta delta", 0.48, 30, "switch=yes r1=1e-3 x1=0 r0=1e-3 x0=0 c1=0 c0=0"),
    ],
)
def test_ungrounded_sections_with_short_lines_are_published(tmp_path, conns, kv, kva, line):
    commands = "".join(SECTION.format(name, conns=conns, kv=kv, kva=kva, line=line) for name in "st")
    solved = SolvedModel(tmp_path, commands)
    circuit = solved.feeder.circuit
    error_pu = solve_original(solved.path, solved.write_export()).get_voltage_pu(circuit) - solved.solution.voltage_pu
    first, second = circuit.loads.port[circuit.loads.port[:, 1] >= 0].T
    assert np.abs(error_pu[first] - error_pu[second]).max() < 1e-6


def test_wrong_conversion_of_an_ungrounded_section_is_still_refused(tmp_path, monkeypatch):
    build_lines = conversion.build_lines

    def build_wrong_lines(*arguments):
        lines, is_line = build_lines(*arguments)
        scale = np.where(lines.name == b"line.s2", 2, 1).repeat(9)
        return replace(lines, impedance=lines.impedance * scale), is_line

    monkeypatch.setattr(conversion, "build_lines", build_wrong_lines)
    commands = SECTION.format("s", conns="delta delta", kv=0.48, kva=75, line=CABLE.format(0.001))
    with pytest.raises(InputError, match=r"cannot be represented: at node s2\."):
        import_in_process(write_model(tmp_path, commands))
