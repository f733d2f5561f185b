"""CGMES models, against the power flow of the library that reads them."""

import io
import re
import zipfile

import numpy as np
import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.grid.definition import list_element_names, read_grid_definition
from tdopf.formats.powsybl import reader
from tdopf.formats.powsybl.archive import read_archive
from tdopf.formats.powsybl.conversion import convert_model, convert_network
from tdopf.model.curve_fitting import inscribe_capability_curve
from tdopf.model.errors import InputError
from tdopf.model.islands import resolve_islands
from testbed.grids import RAW_TRANSMISSION, SMALL_TRANSMISSION, write_grid_directory
from testbed.oracle.powsybl import compute_largest_mismatch_mva

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")

COSTS = "generator,cost_per_mwh,cost_per_mw2h\n*,20,0.01\n"
LOAD_STATE = {"EnergyConsumer.p": "30", "EnergyConsumer.q": "5"}
MISMATCH_TOLERANCE_MVA = 2e-3  # pypowsybl leaves up to 1e-3 MW at its slack bus.


@pytest.fixture(scope="module")
def profiles(powsybl):
    """The text of each profile of the five-bus case."""
    with zipfile.ZipFile(powsybl.load(RAW_TRANSMISSION).save_to_binary_buffer("CGMES")) as archive:
        return {
            name.removesuffix(".xml").rpartition("_")[2]: archive.read(name).decode() for name in archive.namelist()
        }


def build_archive(files):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def convert_profiles(profiles, **added_objects):
    files = {
        f"{name}.xml": text.replace("</rdf:RDF>", f"{added_objects.get(name, '')}</rdf:RDF>")
        for name, text in profiles.items()
    }
    return convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1)))


def format_object(class_name, reference, properties):
    """A ``reference`` or value that starts with # refers to an object that is defined elsewhere."""
    children = "".join(
        f'<cim:{name} rdf:resource="{value}"/>' if value[0] == "#" else f"<cim:{name}>{value}</cim:{name}>"
        for name, value in properties.items()
    )
    attribute = "about" if reference[0] == "#" else "ID"
    return f'<cim:{class_name} rdf:{attribute}="{reference}">{children}</cim:{class_name}>'


def add_equipment(profiles, class_name, parameters, state, further_objects=""):
    """Convert the case with a further object, NEW, at bus B30."""
    terminal = {"Terminal.ConductingEquipment": "#_NEW", "ACDCTerminal.sequenceNumber": "1"}
    parameters = {"IdentifiedObject.name": "NEW", "Equipment.EquipmentContainer": "#_VL30"} | parameters
    return convert_profiles(
        profiles,
        EQ=format_object(class_name, "_NEW", parameters) + format_object("Terminal", "_T", terminal) + further_objects,
        TP=format_object("Terminal", "#_T", {"Terminal.TopologicalNode": "#_B30"}),
        SSH=format_object(class_name, "#_NEW", state)
        + format_object("Terminal", "#_T", {"ACDCTerminal.connected": "true"}),
    )


def write_grid(directory, transmission, **settings):
    (directory / "costs.csv").write_text(COSTS)
    return write_grid_directory(directory, transmission, **{"generator_costs": "costs.csv", **settings})


@pytest.mark.parametrize(
    ("name", "has_open_end"),
    [
        ("micro_grid_be_network", False),
        ("micro_grid_be_network", True),
        ("micro_grid_nl_network", False),
        ("four_substations_node_breaker_network", False),
        ("eurostag_tutorial_example1_with_tie_lines_and_areas", False),
        ("ieee14", False),
    ],
)
def test_library_example_matches_its_power_flow(powsybl, name, has_open_end):
    model, copy = (getattr(powsybl, f"create_{name}")() for _ in range(2))
    for each in (model, copy):  # The library's power flow has their admittance at one end, and CGMES at both.
        identifiers = list(each.get_boundary_lines().index)
        if identifiers:
            each.update_boundary_lines(id=identifiers, g=[0.0] * len(identifiers), b=[0.0] * len(identifiers))
    for each in (model, copy) if has_open_end else ():
        each.update_lines(id=each.get_lines().index[0], connected2=False)
    task = ConversionTask(copy.save_to_binary_buffer("CGMES").getvalue(), {}, (0.9, 1.1))
    if name.startswith("micro_grid"):  # Its export refers to a boundary set that the library does not provide.
        case = convert_network(copy, task, read_archive(task.data))
    else:
        model, case = powsybl.load_from_binary_buffer(io.BytesIO(task.data)), convert_model(task)
    assert compute_largest_mismatch_mva(model, resolve_islands(case.network, name), case.names) < MISMATCH_TOLERANCE_MVA


def test_cgmes_archive_takes_its_bus_numbers_from_a_table(powsybl, tmp_path):
    powsybl.load(RAW_TRANSMISSION).save(tmp_path / "model.zip", "CGMES")
    (tmp_path / "buses.csv").write_text("id,bus\nB10,1\neast,3\n")
    write_grid(tmp_path, "model.zip", bus_numbers="buses.csv", transmission_voltage_limits_pu=[0.95, 1.05])
    network = read_grid_definition(tmp_path).header.transmission
    assert network.buses.number[:3].tolist() == [1, 3, 1_000_001] and network.buses.load_mw[1] == 70
    assert network.buses.voltage_min_pu[0] == 0.95
    model, names = powsybl.load(tmp_path / "model.zip"), list_element_names(tmp_path)
    assert compute_largest_mismatch_mva(model, network, names) < MISMATCH_TOLERANCE_MVA


@pytest.mark.parametrize(
    ("transmission", "settings", "message"),
    [
        (SMALL_TRANSMISSION, {}, "generator_costs is only for a RAW or CGMES model"),
        ("text.raw", {}, "text.raw: line 1: the version (REV, the third field) is missing"),
        ("text.zip", {}, "text.zip: expected a zip archive of CGMES files"),
        (RAW_TRANSMISSION, {"bus_numbers": "buses.csv"}, "no bus has the identifier or name 'other'"),
    ],
)
def test_invalid_grid_names_the_cause(powsybl, tmp_path, transmission, settings, message):
    for name in ("text.raw", "text.zip", "buses.csv"):
        (tmp_path / name).write_text("id,bus\nother,1\n")
    with pytest.raises(InputError, match=re.escape(message)):
        read_grid_definition(write_grid(tmp_path, transmission, **settings))


def test_missing_library_names_the_extra(monkeypatch):
    monkeypatch.setattr(reader, "find_spec", lambda _: None)
    with pytest.raises(InputError, match=re.escape("pip install 'tdopf[powsybl]'")):
        reader.convert_cgmes_archive(ConversionTask(b"", {}, (0.9, 1.1)))


def test_capability_curve_lies_inside_the_model_polygon():
    points = np.array([[0.0, -50, 60], [40, -30, 58], [100, -20, 20]])
    assert inscribe_capability_curve(points, 0, 100) == (-50, 60, [0, 100, -42, 60, -12, 20])


@pytest.mark.parametrize("missing", ["EQ", "SSH", "TP"])
def test_missing_profile_is_refused_by_name(profiles, missing):
    with pytest.raises(InputError, match=rf"the {missing} \(.*\) profile is missing"):
        convert_profiles({name: text for name, text in profiles.items() if name != missing})


def test_missing_boundary_set_is_refused_by_name(profiles):
    with pytest.raises(InputError, match=r"the boundary set .* undefined TopologicalNode 'XNODE'"):
        convert_profiles(profiles | {"TP": profiles["TP"].replace('resource="#_B30"', 'resource="#_XNODE"', 1)})


def test_common_data_of_another_authority_in_nested_archives_is_read(profiles):
    pattern = re.compile(r"<cim:BaseVoltage .*?</cim:BaseVoltage>", re.DOTALL)
    header = profiles["EQ"].partition("</md:FullModel>")[0].replace("urn:uuid:", "urn:uuid:common")
    common = (
        f"{header.replace('powsybl.org', 'other')}</md:FullModel>{''.join(pattern.findall(profiles['EQ']))}</rdf:RDF>"
    )
    files = profiles | {"EQ": pattern.sub("", profiles["EQ"]), "common": common}
    data = build_archive({f"model/{name}.zip": build_archive({f"{name}.xml": text}) for name, text in files.items()})
    buses = convert_model(ConversionTask(data, {}, (0.9, 1.1))).network.buses
    assert (buses.load_mw.sum(), buses.base_kv.max()) == (120, 230)


def test_equivalent_injection_without_regulation_is_fixed_and_has_no_cost(profiles):
    state = {"EquivalentInjection.p": "40", "EquivalentInjection.q": "10"}
    model = add_equipment(profiles, "EquivalentInjection", {"EquivalentInjection.regulationCapability": "false"}, state)
    generators = model.network.generators
    assert (generators.p_min_mw[-1], generators.p_max_mw[-1]) == (-40, -40)
    assert (generators.q_min_mvar[-1], generators.q_max_mvar[-1]) == (-10, -10)
    assert model.requires_cost == [True, True, True, False]


@pytest.mark.parametrize(("in_service", "expected_mw"), [("true", 150), ("false", 120)])
def test_equipment_out_of_service_is_disconnected(profiles, in_service, expected_mw):
    model = add_equipment(profiles, "EnergyConsumer", {}, LOAD_STATE | {"Equipment.inService": in_service})
    assert model.network.buses.load_mw.sum() == expected_mw


@pytest.mark.parametrize(("name", "is_exponential"), [("pConstantImpedance", "false"), ("qVoltageExponent", "true")])
def test_voltage_dependent_load_is_refused(profiles, name, is_exponential):
    class_name = "LoadResponseCharacteristic"
    response = format_object(
        class_name, "_R", {f"{class_name}.{name}": "1", f"{class_name}.exponentModel": is_exponential}
    )
    with pytest.raises(InputError, match=f"EnergyConsumer 'NEW': voltage-dependent loads .*{name} = 1"):
        add_equipment(profiles, "EnergyConsumer", {"EnergyConsumer.LoadResponse": "#_R"}, LOAD_STATE, response)


def test_equipment_that_the_library_omits_is_refused(profiles):
    with pytest.raises(InputError, match="FrequencyConverter 'NEW': this class"):
        add_equipment(profiles, "FrequencyConverter", {}, {})
