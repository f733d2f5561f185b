"""The known issues of CGMES models. Each test asserts the right behaviour."""

import re
import zipfile
from dataclasses import replace

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.grid.model_blobs import decode_header, encode_header
from tdopf.formats.powsybl.conversion import convert_model
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_cgmes_topology import apply_forecast
from tests.formats.powsybl.test_powsybl import build_archive, format_object, write_grid
from tests.support.cgmes_files import CgmesModel

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the import checks an injection's limit")
def test_forecast_above_the_limit_of_a_load_terminal_is_refused(tmp_path):
    model = CgmesModel()
    model.add_limit("LOAD_T1", 350, "ApparentPowerLimit")
    with pytest.raises(InputError, match="350"):
        apply_forecast(model, tmp_path, "element,scale\nbus.*,1.5\n")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="limits on DC terminals are not read")
def test_dc_schedule_above_the_limit_of_its_terminal_is_refused(powsybl):
    with zipfile.ZipFile(powsybl.create_four_substations_node_breaker_network().save_to_binary_buffer("CGMES")) as file:
        files = {name: file.read(name).decode() for name in file.namelist()}
    eq_name = next(name for name in files if name.endswith("_EQ.xml"))
    terminal_id = re.search(r'<cim:DCTerminal rdf:ID="([^"]+)"', files[eq_name])[1]
    limit = {"OperationalLimit.OperationalLimitSet": "#_SET", "OperationalLimit.OperationalLimitType": "#_TYPE"}
    objects = [
        format_object("OperationalLimitType", "_TYPE", {"IdentifiedObject.name": "PATL"}),
        format_object("OperationalLimitSet", "_SET", {"OperationalLimitSet.Terminal": f"#{terminal_id}"}),
        format_object("CurrentLimit", "_LIMIT", limit | {"CurrentLimit.value": "1"}),
    ]
    files[eq_name] = files[eq_name].replace("</rdf:RDF>", f"{''.join(objects)}</rdf:RDF>")
    with pytest.raises(InputError, match="CurrentLimit 'LIMIT'"):
        convert_model(ConversionTask(build_archive(files), {}, (0.9, 1.1)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the machines of a unit have fixed shares")
def test_machine_gets_the_share_of_one_that_a_forecast_stops(tmp_path):
    model = CgmesModel()
    for identifier in ("G3", "G4"):
        model.add_machine(identifier, "B", (0, 100), "PLANT")
    assert apply_forecast(model, tmp_path, "element,in_service\ngen.G4,false\n").generators.p_max_mw[2] == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored model does not show that it was misread")
def test_version_3_model_keeps_the_schedule_of_an_equivalent(tmp_path):
    model = CgmesModel()
    model.add_injection("EQUIVALENT", "A", -40)
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    grid = read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)
    network = grid.header.transmission
    network = replace(network, generators=replace(network.generators, is_scheduled=None))
    blob = encode_header(replace(grid.header, transmission=network))
    index = index_grid(replace(grid, header=decode_header(blob[:8] + bytes([3]) + blob[9:])))
    assert parse_forecast(b"element,scale\ngen.*,0.8\n", index).transmission.generators.p_max_mw[0] == 40
