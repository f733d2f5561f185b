"""The other spellings of xsd:boolean."""

import pytest

from tests.support.cgmes_files import CgmesModel, find_row

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("is_open", [1, " true\n"])
def test_breaker_is_open_in_each_spelling_of_true(is_open):
    model = CgmesModel()
    model.add_line("L2", "A1", "B")
    model.add_breaker("CB", "A", "A1", is_open=is_open)
    converted = model.convert()
    assert not converted.network.branches.in_service[find_row(converted, "L2")]


@pytest.mark.parametrize("value", [0, 1])
@pytest.mark.parametrize(("identifier", "name"), [("L2", "Equipment.inService"), ("L2_T1", "ACDCTerminal.connected")])
def test_line_follows_a_numeric_status(identifier, name, value):
    model = CgmesModel()
    model.add_line("L2", "A", "B")
    model.update(identifier, {name: value})
    converted = model.convert()
    assert converted.network.branches.in_service[find_row(converted, "L2")] == value
