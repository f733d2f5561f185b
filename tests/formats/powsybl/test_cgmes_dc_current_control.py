"""An HVDC line whose converter controls its current."""

import io
import re
import zipfile

import pytest

from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.conversion import convert_model
from tests.support.cgmes_files import CgmesModel

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl")


def build_archive_with_dc_link(powsybl, *, controls_current, unused_target_kv=0):
    """Return a model whose line-commutated link takes 200 MW, or 500 A at 400 kV, beside a line of 60 MVA."""
    model = CgmesModel()
    model.add_limit("L1_T1", 60, "ApparentPowerLimit")
    network = powsybl.load_from_binary_buffer(io.BytesIO(model.build_archive()))
    for node in "AB":
        network.create_lcc_converter_stations(
            id=f"LCC_{node}", voltage_level_id=f"LEVEL_{node}", bus_id=node, power_factor=0.99, loss_factor=0
        )
    network.create_hvdc_lines(
        id="DC",
        converter_station1_id="LCC_A",
        converter_station2_id="LCC_B",
        r=1,
        nominal_v=400,
        max_p=300,
        target_p=200,
        converters_mode="SIDE_1_RECTIFIER_SIDE_2_INVERTER",
    )
    buffer = io.BytesIO()
    with zipfile.ZipFile(network.save_to_binary_buffer("CGMES")) as source, zipfile.ZipFile(buffer, "w") as target:
        for name in source.namelist():
            text = source.read(name).decode()
            if controls_current and "SSH" in name:  # ACDCConverter.p keeps its 200 MW.
                text = text.replace("CsPpccControlKind.activePower", "CsPpccControlKind.dcCurrent")
                text = re.sub(r"(<cim:ACDCConverter.targetPpcc>)[^<]*", r"\g<1>0", text)
                text = re.sub(r"(<cim:CsConverter.targetIdc>)[^<]*", r"\g<1>500", text)
                text = re.sub(r"(targetUdc>)0(\.0*)?<", rf"\g<1>{unused_target_kv}<", text)
            target.writestr(name, text)
    return buffer.getvalue()


@pytest.mark.parametrize("unused_target_kv", [0, 500])
def test_link_under_current_control_keeps_its_schedule(powsybl, unused_target_kv):
    data = build_archive_with_dc_link(powsybl, controls_current=True, unused_target_kv=unused_target_kv)
    lines = convert_model(ConversionTask(data, {}, (0.9, 1.1))).network.dc_lines
    assert lines.p_max_mw[0] == pytest.approx(200, abs=1)
