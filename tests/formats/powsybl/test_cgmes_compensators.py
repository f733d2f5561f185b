"""A static var compensator's range follows the square of its bus's voltage, within its terminal's limit."""

import numpy as np
import pytest

from tdopf.model.converter_limits import compute_reactive_ranges
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize(
    ("voltage_pu", "limit_mva", "expected_mvar"),
    [(0.8, None, [-32, 64]), (1.2, None, [-72, 144]), (0.8, 90, [-32, 64]), (1.1, 90, [-60.5, 90])],
)
def test_range_follows_the_voltage(voltage_pu, limit_mva, expected_mvar):
    model = CgmesModel()
    properties = {"capacitiveRating": 484, "inductiveRating": -968, "slope": 0, "voltageSetPoint": 220}
    properties["sVCControlMode"] = ":SVCControlMode.voltage"
    state = {"q": 0, "RegulatingCondEq.controlEnabled": False}
    model.add_equipment("StaticVarCompensator", "SVC", ["B"], properties, state)
    if limit_mva:
        model.add_limit("SVC_T1", limit_mva, "ApparentPowerLimit")
    ranges_mvar = compute_reactive_ranges(model.convert().network, np.full(2, voltage_pu))
    assert ranges_mvar[:, 2] == pytest.approx(expected_mvar)
