"""Entries of the SSH profile that lack a mandatory property."""

import re
import zipfile

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_powsybl import build_archive
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.parametrize("name", ["EnergyConsumer.q", "ACDCConverter.q"])
def test_entry_that_would_lose_its_stated_value_is_refused(powsybl, name):
    with zipfile.ZipFile(powsybl.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES")) as file:
        files = {path: file.read(path).decode() for path in file.namelist()}
    path = next(path for path in files if path.endswith("_SSH.xml"))
    convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1)))
    files[path] = re.sub(f"<cim:{name}>[^<]*</cim:{name}>", "", files[path])
    with pytest.raises(InputError, match=f"lacks the mandatory {name}"):
        convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1)))


def test_incomplete_entry_is_accepted_only_if_it_has_no_effect():
    model = CgmesModel()
    model.add_equipment("AsynchronousMachine", "M", ["B"], {}, {"RotatingMachine.p": 0, "RotatingMachine.q": 0})
    assert model.convert().network.buses.load_mw.sum() == 300
    model.update("M", {"RotatingMachine.p": 40})
    with pytest.raises(InputError, match=r"'M': .* lacks the mandatory .*asynchronousMachineType"):
        model.convert()
    model.update("M_T1", {"ACDCTerminal.connected": False})
    assert model.convert().network.buses.load_mw.sum() == 300


def convert_dc_lines(powsybl, replacements):
    """Convert a CGMES 3 model with two DC lines, after replacing each regular expression of ``replacements``."""
    network = powsybl.create_four_substations_node_breaker_network()
    with zipfile.ZipFile(network.save_to_binary_buffer("CGMES", {"iidm.export.cgmes.cim-version": "100"})) as file:
        files = {path: file.read(path).decode() for path in file.namelist()}
    for pattern, replacement in replacements.items():
        files = {path: re.sub(pattern, replacement, text) for path, text in files.items()}
    return convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1))).network.dc_lines


@pytest.mark.parametrize("name", ["targetUdc", "targetPpcc"])
def test_converter_may_omit_its_unused_target(powsybl, name):
    lines, expected = convert_dc_lines(powsybl, {f"<cim:ACDCConverter.{name}>0<.*": ""}), convert_dc_lines(powsybl, {})
    for field in ("p_max_mw", "q_max_mvar", "loss_mw"):
        assert getattr(lines, field).tolist() == getattr(expected, field).tolist()


def test_dc_line_that_delivers_power_needs_a_target_of_power(powsybl):
    zero_targets = {r"targetPpcc>[\d.]+<": "targetPpcc>0<"}
    assert not convert_dc_lines(powsybl, zero_targets).p_max_mw.any()
    for replacements in (
        {"<cim:ACDCConverter.targetPpcc>.*": ""},
        zero_targets | {"Kind.activePower": "Kind.dcVoltage"},
    ):
        with pytest.raises(InputError, match=r"'LCC2': ACDCConverter.p is -78.2"):
            convert_dc_lines(powsybl, replacements)


def test_current_control_ignores_the_target_of_power_and_checks_the_stated_power(powsybl):
    control = {"Kind.activePower": "Kind.dcCurrent", "targetIdc>0<": "targetIdc>200<", "Ppcc>80<": "Ppcc>50<"}
    assert convert_dc_lines(powsybl, control).p_max_mw[1] == 80
    with pytest.raises(InputError, match=r"200 A means 79\.9\d* MW, but ACDCConverter.p is 0"):
        convert_dc_lines(powsybl, control | {r"Converter\.p>[-\d.]+<": "Converter.p>0<"})
