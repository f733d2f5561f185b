"""Each conductor of a line has its own wire's rating."""

import numpy as np
import pytest

from tdopf.formats.opendss.engine import Engine
from tdopf.model.ratings import compute_conductor_mva, get_rating_amps, list_rating_names
from tdopf.solver.interface import InfeasibleError
from tests.support.opendss import import_in_process, write_model
from tests.support.original_models import TIGHT_SOLVE, SolvedModel

WIRE = "gmrac=0.02 diam=0.7 rac=0.3 runits=mi radunits=in gmrunits=ft"
CABLE = f"{WIRE} epsr=2.3 inslayer=0.22 diains=1.2 diacable=1.4"
WIRES = f"""\
New WireData.heavy {WIRE} normamps=200
New WireData.light {WIRE} normamps=100
New WireData.thin {WIRE} normamps=20
New WireData.unrated {WIRE}
New CNData.cn {CABLE} k=13 diastrand=0.064 rstrand=14.9 normamps=150
New CNData.small_cn {CABLE} k=13 diastrand=0.064 rstrand=14.9 normamps=120
New TSData.ts {CABLE} diashield=1.3 tapelayer=0.005 tapelap=20 normamps=160
New LineSpacing.one nconds=2 nphases=1 x=[0 0] h=[28 24] units=ft
New LineSpacing.two nconds=2 nphases=2 x=[0 3] h=[28 28] units=ft
New LineSpacing.buried nconds=2 nphases=2 x=[0 0.5] h=[-4 -4] units=ft
New LineSpacing.duct nconds=2 nphases=1 x=[0 0.5] h=[-4 -4] units=ft
"""
GEOMETRY = (
    "New LineGeometry.g nconds=2 nphases=1 cond=1 wire={} x=0 h=28 units=ft cond=2 wire={} x=0 h=7.3 units=m {}\n"
)
LINE = "New Line.x bus1=a.1.2 bus2=b.1.2 length=0.5 units=km "
FARM = "\nNew PVSystem.p bus1={} phases=1 kv=7.2 kva=1800 pmpp=1800 kvarmax=0 kvarmaxabs=0"


@pytest.mark.parametrize(
    ("commands", "expected_amps"),
    [
        (GEOMETRY.format("heavy", "light", "") + LINE + "geometry=g", [200, 100] * 2),
        (GEOMETRY.format("light", "heavy", "") + LINE + "geometry=g emergamps=900", [100, 200] * 2),
        (GEOMETRY.format("unrated", "light", "") + LINE + "geometry=g", [100] * 2),
        (GEOMETRY.format("heavy", "unrated", "") + LINE + "geometry=g", [200] * 2),
        (GEOMETRY.format("heavy", "heavy", "") + LINE + "geometry=g", [200]),
        (GEOMETRY.format("heavy", "light", "") + LINE + "geometry=g normamps=200", [200]),
        (GEOMETRY.format("heavy", "light", "") + LINE + "geometry=g normamps=0", [np.inf]),
        (GEOMETRY.format("heavy", "light", "normamps=300") + LINE + "geometry=g", [300]),
        (GEOMETRY.format("heavy", "light", "") + LINE + "geometry=g\nSet %Normal=50", [150, 75] * 2),
        (GEOMETRY.format("heavy", "heavy", "reduce=yes") + LINE + "geometry=g", [200]),
        (GEOMETRY.format("heavy", "thin", "reduce=yes") + LINE + "geometry=g", [200, 200, 20]),
        (GEOMETRY.format("heavy", "thin", "reduce=yes") + LINE + "geometry=g normamps=250", [250]),
        (
            GEOMETRY.format("heavy", "heavy", "") + f"New LineGeometry.h like=g cond=1 wire=light\n{LINE}geometry=h",
            [100, 200] * 2,
        ),
        (f"New LineGeometry.g nconds=2 nphases=2 spacing=two wires=[heavy light]\n{LINE}geometry=g", [200, 100] * 2),
        (LINE + "spacing=two wires=[heavy light]", [200, 100] * 2),
        (LINE + "spacing=two wires=[heavy light] normamps=200", [200]),
        (LINE + "spacing=two wires=[heavy light] seasons=1 ratings=[130] normamps=200", [200]),
        (LINE + "spacing=two wires=[heavy light] seasons=1 ratings=[130] normamps=120 emergamps=150", [120]),
        (LINE + "spacing=two wires=[heavy light]\nSolve\nSet %Normal=50", [150, 75] * 2),
        (LINE + "spacing=two wires=[heavy light]\nSolve\nEdit Line.x normamps=200", [200]),
        (LINE + "spacing=two wires=[heavy light]\nSolve\nEdit Line.x emergamps=900", [200, 100] * 2),
        (LINE + "spacing=one wires=[light heavy] emergamps=900", [100]),
        (LINE + "spacing=one wires=[heavy thin]", [200, 200, 20]),
        (LINE + "spacing=buried cncables=[cn small_cn]", [150, 120] * 2),
        (LINE + "spacing=duct tscables=[ts] wires=[thin]", [160, 160, 20]),
        (
            "New LineGeometry.g nconds=2 nphases=1 cond=1 cncable=cn x=0 h=-4 units=ft cond=2 wire=light x=1 h=-4\n"
            f"{LINE}geometry=g",
            [150, 100] * 2,
        ),
    ],
)
def test_conductors_have_the_ratings_of_their_wires(tmp_path, commands, expected_amps):
    circuit = import_in_process(write_model(tmp_path, WIRES + commands)).circuit
    indices = np.flatnonzero(list_rating_names(circuit) == b"line.x")
    assert [get_rating_amps(circuit, index) for index in indices] == pytest.approx(expected_amps)


def test_excess_of_a_conductor_is_priced_by_its_own_rating(tmp_path):
    circuit = import_in_process(write_model(tmp_path, f"{WIRES}{LINE}spacing=one wires=[heavy thin]")).circuit
    mva = compute_conductor_mva(circuit)[list_rating_names(circuit) == b"line.x"]
    assert mva == pytest.approx(np.array([200, 200, 20]) * 12.47 / np.sqrt(3) / 1000)


def read_line_amps(path, *commands):
    with Engine() as engine:
        for command in (f'redirect "{path}"', *commands, TIGHT_SOLVE):
            engine.run_command(command)
        return abs(engine.get_batch("line").select_object(1).get_currents())


def test_der_is_curtailed_to_the_rating_of_a_neutral_wire(tmp_path):
    line = "New Line.x bus1=a.1.0 bus2=b.1.4 geometry=g length=0.5 units=km"
    solved = SolvedModel(tmp_path, WIRES + GEOMETRY.format("heavy", "light", "") + line + FARM.format("b.1.4"))
    assert read_line_amps(solved.path, solved.write_export())[[1, 3]].max() == pytest.approx(100, rel=1e-4)


@pytest.mark.parametrize("construction", ["geometry=g", "spacing=one wires=[heavy thin]"])
def test_der_is_curtailed_to_the_rating_of_a_kron_reduced_neutral(tmp_path, construction):
    """The engine gives the neutral's current for the same line with that wire as a conductor between grounds."""
    geometry = GEOMETRY.replace("h=7.3 units=m", "h=7.3152 units=m")
    line = "New Line.x bus1=a.1.0 bus2=b.1.0 length=0.5 units=km {}" + FARM.format("b.1")
    solved = SolvedModel(tmp_path, WIRES + geometry.format("heavy", "thin", "reduce=yes") + line.format(construction))
    export = solved.write_export()
    path = write_model(tmp_path, WIRES + geometry.format("heavy", "thin", "") + line.format("geometry=g"))
    assert read_line_amps(path, export)[1] == pytest.approx(20, rel=1e-3)


def test_overload_of_a_kron_reduced_neutral_names_that_wire(tmp_path):
    commands = f"{WIRES}{LINE}spacing=one wires=[heavy thin]\nNew Load.b bus1=b.1 phases=1 kv=7.2 kw=900"
    with pytest.raises(InfeasibleError, match=r"line\.x.*Kron-reduced neutral wire is 20 A"):
        SolvedModel(tmp_path, commands)
