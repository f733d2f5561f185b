"""The limits and modes of CGMES generators."""

import io

import numpy as np
import pytest

from tdopf.model.errors import InputError
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.support.cgmes_files import CgmesModel, find_row
from tests.support.generator_ranges import compute_reactive_maximum

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


def get_limits(model, identifier="G3"):
    """Return the limits of active power, then those of reactive power."""
    converted = model.convert()
    generators, row = converted.network.generators, find_row(converted, identifier)
    return tuple(getattr(generators, name)[row] for name in ("p_min_mw", "p_max_mw", "q_min_mvar", "q_max_mvar"))


def create_model_with_curve(limits_mw, points):
    model = CgmesModel()
    model.add_machine("G3", "B", limits_mw)
    model.define("ReactiveCapabilityCurve", "CURVE")
    model.update("G3", {"InitialReactiveCapabilityCurve": "#CURVE"}, "EQ")
    for index, (p_mw, q_mvar) in enumerate(points):
        model.define(
            "CurveData", f"POINT{index}", {"Curve": "#CURVE", "xvalue": p_mw, "y1value": -q_mvar, "y2value": q_mvar}
        )
    return model


def test_machines_divide_the_limits_of_their_unit():
    model = CgmesModel()
    for identifier in ("G3", "G4"):
        model.add_machine(identifier, "B", (20, 100), "PLANT")
    assert get_limits(model)[:2] == get_limits(model, "G4")[:2] == (10, 50)
    model.update("G3", {"RotatingMachine.ratedS": 90}, "EQ")
    model.update("G4", {"RotatingMachine.ratedS": 30}, "EQ")
    assert (get_limits(model)[:2], get_limits(model, "G4")[:2]) == ((15, 75), (5, 25))
    model.update("G4_T1", {"ACDCTerminal.connected": False})
    assert get_limits(model)[:2] == (20, 100)
    assert model.convert().network.generators.is_locked_out.tolist() == [False, False, False, True]


@pytest.mark.parametrize(("mode", "consumed_mw"), [("motor", 150), ("condenser", 2), ("condenser", 0)])
def test_machine_that_does_not_generate_keeps_its_schedule(powsybl, mode, consumed_mw):
    model = CgmesModel()
    model.add_machine("G3", "B", (80, 200))
    model.update("G3", {"operatingMode": f":SynchronousMachineOperatingMode.{mode}", "RotatingMachine.p": consumed_mw})
    expected_mw = powsybl.load_from_binary_buffer(io.BytesIO(model.build_archive())).get_generators()["target_p"]["G3"]
    assert get_limits(model) == (expected_mw, expected_mw, -100, 100)
    model.update("G3", {"RotatingMachine.p": -90})
    with pytest.raises(InputError, match=f"'G3': its operatingMode is {mode}, but RotatingMachine.p = -90"):
        model.convert()


@pytest.mark.parametrize(
    ("identifier", "properties"), [("UNIT_G1", {"minOperatingP": 500}), ("G1", {"minQ": 100, "maxQ": -100})]
)
def test_reversed_limits_are_refused(identifier, properties):
    model = CgmesModel()
    model.update(identifier, properties, "EQ")
    with pytest.raises(InputError, match=rf"'G1': \w+\.{next(iter(properties))} = .* exceeds .* in '{identifier}'"):
        model.convert()
    model.update("G1_T1", {"ACDCTerminal.connected": False})
    assert model.convert().network.generators.is_locked_out.tolist() == [True, False]


def test_single_reactive_limit_is_kept():
    model = CgmesModel()
    del model.files["first", "EQ"]["G1"][1]["SynchronousMachine.minQ"]
    assert get_limits(model, "G1")[2:] == (-np.inf, 100)


def test_capability_curve_does_not_raise_the_minimum_output():
    assert get_limits(create_model_with_curve((20, 200), [(100, 80), (200, 50)])) == (20, 200, -80, 80)


def test_capability_curve_that_lowers_the_maximum_output_is_reported():
    model = create_model_with_curve((20, 200), [(0, 80), (150, 50)])
    assert get_limits(model)[:2] == (20, 150) and "covers 0 to 150 MW" in model.convert().warnings[0]
    with pytest.raises(InputError, match="'G3': its capability curve covers 0 to 10 MW, but its limits are 20 to"):
        create_model_with_curve((20, 200), [(0, 80), (10, 50)]).convert()


def test_capability_curve_without_a_range_at_both_ends_is_kept():
    points = [(0, 0), (50, 87), (100, 100), (150, 87), (200, 0)]
    assert get_limits(create_model_with_curve((0, 200), points)) == (0, 200, -100, 100)
    assert get_limits(create_model_with_curve((50, 150), points))[:2] == (50, 150)


def test_battery_is_fixed_at_its_schedule():
    model = CgmesModel()
    model.define("BatteryUnit", "CELLS")
    model.add_equipment(
        "PowerElectronicsConnection", "BATTERY", ["B"], {"PowerElectronicsUnit": "#CELLS"}, {"p": 12, "q": -3}
    )
    assert get_limits(model, "BATTERY") == (-12, -12, 3, 3) and find_row(model.convert(), "BATTERY") == 2
    model.define("PhotoVoltaicUnit", "PANELS")
    model.add_equipment(
        "PowerElectronicsConnection", "PV", ["B"], {"PowerElectronicsUnit": "#PANELS"}, {"p": -5, "q": 0}
    )
    with pytest.raises(InputError, match="PowerElectronicsConnection 'PV': this class"):
        model.convert()
    model.update("PV_T1", {"ACDCTerminal.connected": False})
    assert len(model.convert().network.generators.p_min_mw) == 3


PUMP_POINTS = [(-200, 20), (0, 150), (200, 20)]
PUMP_STATE = {"operatingMode": ":SynchronousMachineOperatingMode.motor", "RotatingMachine.p": 50}


@pytest.mark.parametrize(
    ("limits_mw", "points", "state", "p_mw", "expected"),
    [
        ((-200, 200), PUMP_POINTS, PUMP_STATE, -200, (-200, 20)),
        ((-200, 200), PUMP_POINTS, PUMP_STATE, 0, (0, 150)),
        ((20, 100), [(0, 0), (20, 33), (100, 33)], {}, 2, (2, 3.3)),
        ((0, 200), [(0, 100), (150, 60)], {}, 190, (150, 60)),
        ((0, 100), [(0, 100), (100, 90), (150, 10)], {}, 150, (150, 10)),
        ((0, 100), [(0, 100), (150, 85), (160, 0)], {}, 160, (160, 0)),
    ],
)
def test_forecast_outside_the_range_of_the_model_keeps_the_curve(tmp_path, limits_mw, points, state, p_mw, expected):
    model = create_model_with_curve(limits_mw, points)
    model.update("G3", state)
    generators = apply_forecast(model, tmp_path, f"element,p_mw\ngen.G3,{p_mw}\n").generators
    q_max_mvar = compute_reactive_maximum(generators, 2, generators.p_max_mw[2])
    assert (generators.p_max_mw[2], q_max_mvar) == pytest.approx(expected)


def test_schedule_beyond_the_capability_curve_is_refused(tmp_path):
    model = create_model_with_curve((-200, 200), PUMP_POINTS)
    model.update("G3", PUMP_STATE)
    with pytest.raises(InputError, match="must run at -210 MW, but its capability curve covers -200 to 200 MW"):
        apply_forecast(model, tmp_path, "element,p_mw\ngen.G3,-210\n")
