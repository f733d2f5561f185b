"""A permanent limit of 0 or less on a generating unit is refused for any number of machines."""

import pytest

from tdopf.model.errors import InputError
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("class_name", ["ActivePowerLimit", "ApparentPowerLimit"])
@pytest.mark.parametrize("value", [0, -1])
def test_limit_is_refused_while_a_machine_is_in_service(value, class_name):
    model = CgmesModel()
    for machine in ("G3", "G4"):
        model.add_machine(machine, "A", unit="UNIT")
    model.add_limit("UNIT", value, class_name)
    for machine in ("G3", "G4"):
        with pytest.raises(InputError, match=r"GeneratingUnit 'UNIT'.*limit of 0"):
            model.convert()
        model.update(f"{machine}_T1", {"ACDCTerminal.connected": False})
    assert model.convert().network.generators.in_service.tolist() == [True, True, False, False]
