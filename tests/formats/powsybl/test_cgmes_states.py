"""The service states and the profiles of CGMES models."""

import re
import zipfile

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_powsybl import build_archive, format_object
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]

OUT_OF_SERVICE = {"Equipment.inService": False}


@pytest.fixture(scope="module")
def dc_profiles(powsybl):
    """The files of a model with the HVDC lines HVDC1 and HVDC2."""
    network = powsybl.create_four_substations_node_breaker_network()
    with zipfile.ZipFile(network.save_to_binary_buffer("CGMES")) as archive:
        return {name: archive.read(name).decode() for name in archive.namelist()}


def test_unit_out_of_service_stops_its_machine():
    model = CgmesModel()
    model.update("UNIT_G1", OUT_OF_SERVICE)
    assert model.convert().network.generators.in_service.tolist() == [False, True]


def test_only_line_of_a_model_can_be_out_of_service():
    model = CgmesModel()
    model.update("L1", OUT_OF_SERVICE)
    converted = model.convert()
    assert converted.network.branches.in_service.tolist() == [False] and not converted.warnings


def test_service_flag_that_leaves_no_network_applies_only_to_the_classes_that_use_it():
    model = CgmesModel()
    for identifier in ("L1", "LOAD", "G1"):
        model.update(identifier, OUT_OF_SERVICE)
    converted = model.convert()
    assert converted.network.branches.in_service.all() and converted.network.buses.load_mw.sum() == 300
    assert converted.network.generators.in_service.tolist() == [False, True]
    assert "Equipment.inService is ignored for ACLineSegment, EnergyConsumer," in converted.warnings[0]


@pytest.mark.parametrize("part", ["segment", "terminal", "switch"])
def test_open_dc_equipment_stops_its_line(dc_profiles, part):
    files = dict(dc_profiles)
    eq_name, ssh_name = (next(name for name in files if name.endswith(f"_{profile}.xml")) for profile in ("EQ", "SSH"))
    terminal = next(
        match
        for match in re.finditer(r'<cim:DCTerminal rdf:ID="([^"]+)">.*?</cim:DCTerminal>', files[eq_name], re.DOTALL)
        if '"#_HVDC1"' in match[0]
    )
    state = format_object("Equipment", "#_HVDC1", {"Equipment.inService": "false"})
    if part == "terminal":
        pattern = rf'(about="#{re.escape(terminal[1])}">\s*<cim:ACDCTerminal.connected>)true'
        files[ssh_name], state = re.sub(pattern, r"\1false", files[ssh_name]), ""
    elif part == "switch":
        node = re.search(r'DCNode rdf:resource="([^"]+)"', terminal[0])[1]
        objects = [terminal[0].replace(node, "#_NODE"), format_object("DCNode", "_NODE", {})]
        objects.append(format_object("DCBreaker", "_K", {"IdentifiedObject.name": "K"}))
        for number, target in enumerate((node, "#_NODE"), 1):
            properties = {"DCTerminal.DCConductingEquipment": "#_K", "DCBaseTerminal.DCNode": target}
            objects.append(
                format_object("DCTerminal", f"_K{number}", properties | {"ACDCTerminal.sequenceNumber": str(number)})
            )
        files[eq_name], state = files[eq_name].replace(terminal[0], "".join(objects)), state.replace("HVDC1", "K")
    files[ssh_name] = files[ssh_name].replace("</rdf:RDF>", f"{state}</rdf:RDF>")
    lines = convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1))).network.dc_lines
    assert lines.in_service.tolist() == [False, True]


def test_second_steady_state_is_refused_if_it_differs():
    model = CgmesModel()
    model.area = "later"
    model.update("LOAD", {"p": "300.0", "q": 30})
    assert model.convert().network.buses.load_mw.sum() == 300
    model.update("LOAD", {"p": 200})
    with pytest.raises(InputError, match=r"EnergyConsumer\.p is '300' in first_SSH\.xml and '200' in later_SSH\.xml"):
        model.convert()


def test_mismatch_of_a_stored_solution_is_no_load():
    model = CgmesModel()
    model.define("SvInjection", "MISMATCH", {"TopologicalNode": "#B", "pInjection": 25, "qInjection": 0}, "SV")
    assert model.convert().network.buses.load_mw.sum() == 300


def test_difference_model_is_refused():
    model = CgmesModel()
    files = {f"{profile}.xml": model.format_profile(area, profile) for area, profile in model.files}
    files["changes.xml"] = files["SSH.xml"].replace("md:FullModel", "md:DifferenceModel")
    with pytest.raises(InputError, match=r"changes\.xml: a difference model is not supported"):
        convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1)))


def test_capitalized_boolean_is_read():
    model = CgmesModel()
    model.update("G1", {"Equipment.inService": "False"})
    assert model.convert().network.generators.in_service.tolist() == [False, True]
