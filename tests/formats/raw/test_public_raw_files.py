"""Public RAW files against their own totals and solved states.

TDOPF_PUBLIC_RAW names a directory with the subdirectories andes, matpower, powermodels and powsybl. Each holds the RAW
files of that project's repository, without their directories.
"""

import os
import re
from pathlib import Path

import numpy as np
import pytest

from tdopf.model.errors import InputError
from tdopf.model.transmission import find_bus_indices
from testbed.oracle.raw_state import compute_stored_mismatch, read_stored_case
from tests.support.raw_files import convert_raw_text

pytestmark = pytest.mark.skipif("TDOPF_PUBLIC_RAW" not in os.environ, reason="TDOPF_PUBLIC_RAW is not set")

VOLTAGE_TOLERANCE_PU = 1e-4  # The files have five decimals for voltages, ratios and impedances.
SOLVED_FILES = [
    *(f"andes/{name}.raw" for name in ("ieee14", "npcc", "wecc", "wecc179", "wscc9")),
    *(f"powermodels/case{size}.raw" for size in (24, 30, 73)),
    *(f"powsybl/IEEE {name}.RAW" for name in ("30 bus", "39 bus", "57 bus", "118 Bus", "RTS 96 bus (1)")),
    *(f"powsybl/{name}.RAW" for name in ("Illinois200", "SouthCarolina500", "Texas2000_June2016", "uiuc-150bus")),
    *(
        f"powsybl/IEEE_14_{name}.raw"
        for name in ("bus_nodeBreaker_rev35", "bus_whitespaceAsDelimiter", "isolated_buses")
    ),
    *(f"powsybl/TwoWindingsTransformer{name}.raw" for name in ("Phase", "SecondRatio")),
    *(f"powsybl/{name}.raw" for name in ("IEEE_30_bus", "remoteControl", "two_area_case", "WSCC 9 bus")),
]
UNSOLVED_FILES = [
    *(f"andes/{name}.raw" for name in ("N44_BC", "ieee39", "kundur", "wscc9_3wxfr")),
    *(f"powermodels/{name}.raw" for name in ("case3", "case5_alc", "frankenstein_20", "case4_3wtf_vnom0_cw3")),
    *(f"powermodels/{name}_test.raw" for name in ("three_winding", "two-terminal-hvdc", "vsc-hvdc")),
    *(f"powsybl/{name}.raw" for name in ("IEEE300Bus", "IEEE_24_bus_rev35", "SwitchedShunt", "twoSubstations_rev35")),
]


def read_public_text(name):
    return (Path(os.environ["TDOPF_PUBLIC_RAW"]) / name).read_text(encoding="latin-1")


@pytest.mark.parametrize("name", SOLVED_FILES + UNSOLVED_FILES)
def test_counts_and_totals_equal_those_of_the_file(name):
    text = read_public_text(name)
    network, case = convert_raw_text(text).network, read_stored_case(text)
    assert len(network.buses.number) == len(case.voltage_by_bus) + case.star_point_count
    assert len(network.branches.in_service) == case.branch_count
    assert len(network.generators.in_service) == len(case.generation_mva)
    assert network.generators.p_max_mw.sum() == pytest.approx(case.capacity_mw)
    assert (network.buses.load_mw + 1j * network.buses.load_mvar).sum() == pytest.approx(case.load_mva)


@pytest.mark.parametrize("name", SOLVED_FILES)
def test_network_balances_at_the_stored_state(name):
    text = read_public_text(name)
    mismatch_mva, strength_mva = compute_stored_mismatch(convert_raw_text(text).network, read_stored_case(text))
    assert np.abs(mismatch_mva / strength_mva).max() < VOLTAGE_TOLERANCE_PU


@pytest.mark.parametrize(
    ("name", "bus_numbers"),
    [
        pytest.param("powsybl/IEEE300Bus.raw", [119, 120], id="line-commutated converters"),
        pytest.param("powsybl/twoSubstations_rev35.raw", [2, 4, 5], id="three windings"),
        pytest.param("andes/N44_BC.raw", [5101, 5501], id="line shunts"),
    ],
)
def test_equipment_balances_in_a_partly_consistent_state(name, bus_numbers):
    text = read_public_text(name)
    network = convert_raw_text(text).network
    mismatch_mva, strength_mva = compute_stored_mismatch(network, read_stored_case(text))
    assert (
        np.abs(mismatch_mva / strength_mva)[find_bus_indices(network.buses, bus_numbers)].max() < VOLTAGE_TOLERANCE_PU
    )


def test_matpower_export_is_read_once_its_zero_ratio_is_corrected():
    lines = read_public_text("matpower/t_case9_save2psse.raw").splitlines()
    with pytest.raises(InputError, match="line 40: transformer '9-4-1': WINDV is '0'"):
        convert_raw_text("\n".join(lines))
    lines[39] = re.sub("0", "1", lines[39], count=1)
    network, case = convert_raw_text("\n".join(lines)).network, read_stored_case("\n".join(lines))
    assert (len(network.branches.in_service), network.buses.load_mw.sum()) == (case.branch_count, case.load_mva.real)
