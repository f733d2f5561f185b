"""The values of CGMES branches and shunts: against pypowsybl where it converts them whole, and otherwise by formula."""

import cmath
import io
import math

import numpy as np
import pytest

from tdopf.model.errors import InputError
from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

BASE_OHM = 220**2 / 100
NONLINEAR = {"PhaseTapChangerNonLinear.voltageStepIncrement": 2, "PhaseTapChangerNonLinear.xMax": 31}
KINDS = {
    "RatioTapChanger": {"stepVoltageIncrement": 1.25},
    "PhaseTapChangerLinear": {"stepPhaseShiftIncrement": 2, "xMin": 19, "xMax": 27},
    "PhaseTapChangerSymmetrical": NONLINEAR | {"PhaseTapChangerNonLinear.xMin": 20},
    "PhaseTapChangerAsymmetrical": NONLINEAR | {"PhaseTapChangerNonLinear.xMin": 0, "windingConnectionAngle": 60},
    "PhaseTapChangerTabular": {},
}


def create_model(rated_kv=(220, 220)):
    model = CgmesModel()
    model.add_transformer("T", *("A", "A1", "A2")[: len(rated_kv)], rated_kv=rated_kv)
    model.update("T_END1", {"r": 1, "g": 2e-6}, "EQ")
    return model


def add_tap_changer(model, class_name, end=1, step=3, table_steps=None, omitted=(), **overrides):
    """The steps are from -4 to 6. A table has 1% and, for a phase, 1.5 degrees per step."""
    identifier, kind = f"TAP_{class_name}{end}", class_name[:5]
    common = {"lowStep": -4, "highStep": 6, "neutralStep": 0, "normalStep": 0, "ltcFlag": False, "neutralU": 0}
    properties = {f"TapChanger.{name}": value for name, value in (common | overrides).items()} | KINDS[class_name]
    properties[f"{kind}TapChanger.TransformerEnd"] = f"#T_END{end}"
    if table_steps is not None:
        table = f"{kind}TapChangerTable"
        model.define(table, f"{identifier}_TABLE")
        properties[table] = f"#{identifier}_TABLE"
        for index, number in enumerate(table_steps):
            values = {"step": number, "ratio": 1 + number / 100, "r": number, "x": 2 * number, "g": 1, "b": -number}
            point = {f"TapChangerTablePoint.{name}": value for name, value in values.items()}
            point |= {table: f"#{identifier}_TABLE"} | ({"angle": 1.5 * number} if kind == "Phase" else {})
            model.define(f"{table}Point", f"{identifier}_POINT{index}", point)
    model.define(class_name, identifier, properties)
    state = {"TapChanger.step": step, "TapChanger.controlEnabled": False}
    model.update(identifier, state)
    for profile in ("EQ", "SSH"):
        stated = model.files[model.area, profile][identifier][1]
        for name in [name for name in stated if name.rpartition(".")[2] in omitted]:
            del stated[name]


def read_branch(model, identifier="T"):
    """Return the complex tap ratio, the impedance in ohms, and the admittance at the from bus in siemens."""
    converted = model.convert()
    branches, row = converted.network.branches, find_row(converted, identifier)
    ratio = cmath.rect(branches.tap_ratio[row], math.radians(branches.shift_deg[row]))
    shunt = 0 if branches.end_shunt_pu is None else branches.end_shunt_pu[row, 0]
    return ratio, complex(branches.resistance_pu[row], branches.reactance_pu[row]) * BASE_OHM, shunt / BASE_OHM


@pytest.mark.parametrize(("rated_kv", "end"), [((220, 231), 1), ((220, 231), 2), ((220, 231, 210), 2)])
@pytest.mark.parametrize(
    ("class_name", "has_table"), [*((name, name.endswith("Tabular")) for name in KINDS), ("RatioTapChanger", True)]
)
def test_single_tap_changer_matches_pypowsybl(powsybl, class_name, has_table, rated_kv, end):
    model = create_model(rated_kv)
    if len(rated_kv) == 3:
        model.update("T_END2", {"r": 0.5, "x": 22, "b": -2e-5}, "EQ")
        model.update("T_END3", {"x": 9}, "EQ")
    add_tap_changer(model, class_name, end, -3, range(-4, 7) if has_table else None)
    network = powsybl.load_from_binary_buffer(io.BytesIO(model.build_archive()))
    powsybl.replace_3_windings_transformers_with_3_2_windings_transformers(network)
    identifier = "T" if len(rated_kv) == 2 else "T-Leg2"
    row = network.get_2_windings_transformers(all_attributes=True).loc[identifier]
    expected = (
        1 / cmath.rect(row.rho, math.radians(row.alpha)),
        complex(row.r_at_current_tap, row.x_at_current_tap),
        complex(row.g_at_current_tap, row.b_at_current_tap) * row.rho**2,
    )
    assert abs(expected[0] - rated_kv[0] / rated_kv[1]) > 1e-2
    assert read_branch(model, identifier) == pytest.approx(expected, rel=1e-9)


@pytest.mark.parametrize(
    ("class_name", "first", "second"),
    [("RatioTapChanger", 1.05, 1.025), ("PhaseTapChangerLinear", *(cmath.rect(1, math.radians(x)) for x in (8, 4)))],
)
def test_both_ends_apply_their_steps(class_name, first, second):
    model = create_model()
    add_tap_changer(model, class_name, 1, 4)
    add_tap_changer(model, class_name, 2, 2)
    assert read_branch(model)[0] == pytest.approx(first / second)


@pytest.mark.parametrize("name", ["name", "neutralU", "normalStep", "ltcFlag", "controlEnabled", "xMax", "lowStep"])
def test_tap_changer_needs_only_the_properties_of_its_effect(name):
    model = create_model()
    add_tap_changer(model, "PhaseTapChangerLinear", omitted=(name, "xMin"))
    assert cmath.phase(read_branch(model)[0]) == pytest.approx(math.radians(6))


@pytest.mark.parametrize(
    ("class_name", "arguments", "expected"),
    [
        ("RatioTapChanger", {"step": 3.6}, 1.045),
        ("RatioTapChanger", {"step": 2, "neutralU": 231}, 1.075),
        ("RatioTapChanger", {"step": 2, "neutralU": 20}, 1.025),
        ("RatioTapChanger", {"normalStep": 2, "omitted": ["step"]}, 1.025),
        ("RatioTapChanger", {"step": 1.5, "table_steps": [1, 2, 5]}, 1.015),
        ("RatioTapChanger", {"step": 2, "table_steps": []}, 1.025),
        ("PhaseTapChangerTabular", {"step": 2, "table_steps": [-4, 2, 2, 3]}, cmath.rect(1.02, math.radians(3))),
    ],
)
def test_stated_step_is_applied(class_name, arguments, expected):
    model = create_model()
    add_tap_changer(model, class_name, **arguments)
    assert read_branch(model)[0] == pytest.approx(expected)


@pytest.mark.parametrize(
    ("class_name", "arguments", "message"),
    [
        ("RatioTapChanger", {"step": 7}, r"its step is 7; expected -4 \(lowStep\) to 6"),
        ("RatioTapChanger", {"step": "NaN"}, "TapChanger.step is 'NaN'"),
        ("RatioTapChanger", {"table_steps": [0, 1, 2, 4]}, "0 points for step 3"),
        ("PhaseTapChangerTabular", {"table_steps": []}, "has no table that gives its angle"),
        ("PhaseTapChangerLinear", {"omitted": ["neutralStep"]}, "neutralStep is missing"),
    ],
)
def test_unknown_position_is_refused_unless_the_transformer_is_open(class_name, arguments, message):
    model = create_model()
    add_tap_changer(model, class_name, **arguments)
    with pytest.raises(InputError, match=f"PowerTransformer 'T': {class_name} 'TAP_.*{message}"):
        model.convert()
    for terminal in ("T_T1", "T_T2"):
        model.update(terminal, {"ACDCTerminal.connected": False})
    assert model.convert().network.branches.is_locked_out.tolist() == [False, True]


def test_tap_changer_without_a_winding_is_refused():
    model = create_model()
    add_tap_changer(model, "RatioTapChanger", omitted=["TransformerEnd"])
    with pytest.raises(InputError, match=r"'TAP_RatioTapChanger1': it names no TransformerEnd"):
        model.convert()
    model.update("T_END2", {"TransformerEnd.RatioTapChanger": "#TAP_RatioTapChanger1"}, "EQ")
    assert read_branch(model)[0] == pytest.approx(1 / 1.0375)


def test_values_of_both_windings_are_referred_to_one_voltage():
    model = create_model((220, 110))
    model.update("T_END2", {"x": 3, "b": -8e-5}, "EQ")
    assert read_branch(model) == pytest.approx((2, (1 + 20j) / 4 + 3j, 2e-6 - 1e-5j - 2e-5j))


def test_separate_impedance_object_is_refused():
    model = create_model()
    model.define("TransformerMeshImpedance", "MESH", {"FromTransformerEnd": "#T_END1", "x": 5})
    with pytest.raises(InputError, match="'T': TransformerMeshImpedance 'MESH' is not supported"):
        model.convert()


@pytest.mark.parametrize("node", ["B", "X"])
def test_equivalent_branch_needs_one_impedance_for_both_directions(node):
    model = CgmesModel()
    properties = {"r": 1, "x": 40, "r21": 1, "x21": 40, "ConductingEquipment.BaseVoltage": "#KV"}
    model.add_equipment("EquivalentBranch", "E", ["A", node], properties)
    assert read_branch(model, "E")[1] == pytest.approx(1 + 40j)
    model.update("E", {"r21": 2}, "EQ")
    with pytest.raises(InputError, match="EquivalentBranch 'E': r21 and x21 are 2 and 40 ohm"):
        model.convert()


def test_equivalent_branch_between_two_voltages_has_their_ratio():
    model = CgmesModel()
    model.define("BaseVoltage", "KV110", {"nominalVoltage": 110})
    model.add_equipment(
        "EquivalentBranch", "E", ["A", "C"], {"r": 1, "x": 40, "ConductingEquipment.BaseVoltage": "#KV"}
    )
    model.update("LEVEL_C", {"BaseVoltage": "#KV110"}, "EQ")
    assert read_branch(model, "E") == pytest.approx((1, 1 + 40j, 0))


def convert_shunt(class_name, sections, point_numbers=()):
    properties = {
        "ShuntCompensator.maximumSections": 3,
        "ShuntCompensator.normalSections": 1,
        "ShuntCompensator.nomU": 220,
    }
    properties |= {} if point_numbers else {"bPerSection": 1e-4, "gPerSection": 1e-6}
    model = CgmesModel()
    model.add_equipment(class_name, "S", ["B"], properties, {"ShuntCompensator.sections": sections})
    for number in point_numbers:
        values = {"NonlinearShuntCompensator": "#S", "sectionNumber": number, "b": number * 1e-4, "g": number * 1e-6}
        model.define("NonlinearShuntCompensatorPoint", f"POINT{number}", values)
    buses = model.convert().network.buses
    return np.array([buses.shunt_mw[1] / 1e-6, buses.shunt_mvar[1] / 1e-4]) / 220**2


@pytest.mark.parametrize(("sections", "linear", "nonlinear"), [(0, 0, 0), (2, 2, 3), (2.5, 2.5, 4.5)])
def test_shunt_has_its_stated_sections(sections, linear, nonlinear):
    assert convert_shunt("LinearShuntCompensator", sections) == pytest.approx(linear)
    assert convert_shunt("NonlinearShuntCompensator", sections, (1, 2, 3)) == pytest.approx(nonlinear)


def test_shunt_with_unknown_sections_is_refused():
    for sections in (4, -1):
        with pytest.raises(InputError, match=f"'S': its count of sections is {sections}; expected 0 to 3"):
            convert_shunt("LinearShuntCompensator", sections)
    with pytest.raises(InputError, match="'S': it has 2 sections in use, but 0 points for section 2"):
        convert_shunt("NonlinearShuntCompensator", 2, (1, 3))


@pytest.mark.parametrize(
    ("class_name", "x_max"),
    [("PhaseTapChangerLinear", 27), ("PhaseTapChangerSymmetrical", 31), ("PhaseTapChangerAsymmetrical", 31)],
)
def test_reactance_at_the_lowest_step_is_x_max_if_it_is_furthest_from_neutral(class_name, x_max):
    model = create_model()
    add_tap_changer(model, class_name, step=-12, lowStep=-12, highStep=4)
    assert read_branch(model)[1].imag == pytest.approx(x_max)


def test_reverse_reactance_that_differs_by_rounding_is_accepted():
    model = CgmesModel()
    properties = {"r": 1, "x": 40, "r21": 1, "x21": 40.000004, "ConductingEquipment.BaseVoltage": "#KV"}
    model.add_equipment("EquivalentBranch", "E", ["A", "B"], properties)
    assert model.convert().network.branches.reactance_pu.all()
