"""The treatment of each field and column."""

import re

import numpy as np
import pytest

from tdopf.formats.codec import encode_value
from tdopf.formats.matpower.fields import COLUMNS, Treatment, classify_column
from tdopf.formats.matpower.reader import convert_case, import_matpower, parse_matpower
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.matpower.writer import format_matpower
from tdopf.model.errors import InputError

CASE = """function mpc = example
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
 1 3 1 2 3 4 1 1 0 115 1 1.05 0.95 0 0 0 0;
 2 2 90 30 0 0 1 1 0 115 1 1.05 0.95 0 0 0 0;
 3 1 0 0 0 0 1 1 0 115 1 1.05 0.95 0 0 0 0;
];
mpc.gen = [
 1 0 0 200 -200 1 100 1 300 0 10 250 -150 150 -50 60 0 0 0 0 0 0 0 0 0;
 2 0 0 0 -20 1 100 1 0 -40 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0;
];
mpc.branch = [
 1 2 0.02 0.1 0.01 200 0 0 1.01 2 1 -30 30 0 0 0 0 0 0 0 0;
 1 3 0.02 0.1 0.01 200 0 0 0 0 1 -30 30 0 0 0 0 0 0 0 0;
];
mpc.gencost = [2 0 0 2 10 0 0 0; 2 0 0 2 50 0 0 0; 1 0 0 2 -200 -100 200 100; 2 0 0 3 0.1 0 0 0];
mpc.dcline = [2 3 1 0 0 0 0 1 1 2 20 -5 6 -7 8 1 0.02 0 0 0 0 0 0];
mpc.dclinecost = [2 0 0 2 3 0];
mpc.reserves.zones = [1 0]; mpc.reserves.req = 5; mpc.reserves.cost = 1;
"""


@pytest.mark.parametrize("matrix", COLUMNS)
def test_exactly_the_honoured_columns_have_an_effect(matrix):
    original = encode_value(parse_matpower(CASE, "case.m"))

    def has_effect(index, change):
        fields = evaluate_case(CASE, "case.m")
        fields[matrix][0, index] += change
        try:
            return encode_value(convert_case(fields, "case.m").network) != original
        except InputError:
            return True

    expected = [column for column in COLUMNS[matrix] if classify_column(matrix, column) is Treatment.HONOURED]
    assert [column for k, column in enumerate(COLUMNS[matrix]) if has_effect(k, 1) or has_effect(k, -1)] == expected


@pytest.mark.parametrize("field", ["A", "N", "softlims.RATE_A.cost", "sys_wide_zip_loads.pw", "bus3p", "storage"])
def test_field_that_would_change_the_problem_is_refused_by_name(field):
    with pytest.raises(InputError, match=rf"mpc\.{field.partition('.')[0]}: .* are not supported"):
        parse_matpower(f"{CASE}mpc.{field} = [1 2];", "case.m")
    assert import_matpower(f"{CASE}mpc.{field} = [];", "case.m").warnings == ()


@pytest.mark.parametrize("field", ["busdc", "convdc", "branchdc", "dcbus", "dcconv", "dcbranch", "busDC", "branch_dc"])
def test_dc_grid_table_is_refused_by_name(field):
    with pytest.raises(InputError, match=rf"mpc\.{field}: DC grids are not supported"):
        parse_matpower(f"{CASE}mpc.{field} = [1 2];", "case.m")


def test_unknown_field_gets_a_warning():
    (warning,) = import_matpower(f"{CASE}mpc.branch_currents = [1 2];", "case.m").warnings
    assert warning == "case.m: fields that MATPOWER does not define are ignored: mpc.branch_currents"


def test_generator_features_are_read_and_written():
    network = parse_matpower(CASE, "case.m")
    assert network.generators.capability_curve.tolist() == [[10, 250, -150, 150, -50, 60], [0] * 6]
    np.testing.assert_array_equal(network.generators.q_per_p, [np.nan, 0.5])
    assert network.generators.reactive_cost.segment_slope.tolist() == [0.5]
    assert encode_value(parse_matpower(format_matpower(network, "a"), "a.m")) == encode_value(network)


def test_load_with_two_reactive_limits_keeps_a_free_power_factor_with_a_warning():
    network, (warning,) = import_matpower(CASE.replace("0 -20", "5 -20"), "case.m")
    assert network.generators.q_per_p is None
    assert "1 dispatchable load(s) have a free power factor" in warning


@pytest.mark.parametrize(
    ("curve", "message"),
    [
        ("10 10 -150 150 -50 60", "Pc1 and Pc2 are both 10"),
        ("10 250 0 0 0 0", "the capability curve has no reactive range"),
        ("10 250 210 220 230 240", "no output within Pmin 0, Pmax 300, Qmin -200 and Qmax 200"),
        ("10 250 -150 NaN -50 60", "Qc1max is nan"),
    ],
)
def test_invalid_capability_curve_is_refused(curve, message):
    with pytest.raises(InputError, match=re.escape(f"gen 1 (bus 1): {message}")):
        parse_matpower(CASE.replace("10 250 -150 150 -50 60", curve), "case.m")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("[2 3 1 0", "[2 2 1 0", "dcline 1 (2 to 2): both ends are on the same bus"),
        ("2 20 -5", "21 20 -5", "dcline 1 (2 to 3): Pmin 21 is above Pmax 20"),
        ("2 20 -5", "-0.5 0 -5", "no flow within Pmin -0.5 and Pmax 0 covers loss0 1"),
        ("2 20 -5", "-80 20 -5", "dcline 1 (2 to 3): loss0 1 and loss1 0.02 make the losses negative in reverse flow"),
        ("1 0.02 0 0 0", "1 2 0 0 0", "loss1 is 2; expected a fraction below 1"),
        ("[2 0 0 2 3 0]", "[2 0 0 2 3 0; 2 0 0 2 3 0]", "mpc.dclinecost has shape (2, 6); expected 1 rows"),
    ],
)
def test_invalid_dc_line_is_refused(old, new, message):
    with pytest.raises(InputError, match=re.escape(message)):
        parse_matpower(CASE.replace(old, new), "case.m")


def test_reversible_dc_line_with_proportional_losses_gets_a_warning():
    (warning,) = import_matpower(CASE.replace("2 20 -5", "-20 20 -5"), "case.m").warnings
    assert "dcline 1: loss1 lowers the losses in reverse flow" in warning


def test_dc_line_supplies_an_island_with_its_own_reference():
    buses = parse_matpower(CASE + "mpc.branch(2, 11) = 0; mpc.bus(3, 3) = 5;", "case.m").buses
    assert buses.in_service.all() and buses.is_reference.tolist() == [True, False, True]


VERSION_1_CASE = """function mpc = example
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.05 0.95; 2 1 90 30 0 0 1 1 0 115 1 1.05 0.95];
mpc.gen = [1 0 0 200 -200 1 100 1 300 0 0 7.5 0 0];
mpc.branch = [1 2 0.02 0.1 0 200 0 0 0 0 1 1.5 2.5 -1.4 -2.4];
mpc.areas = [1 1];
mpc.gencost = [2 0 0 2 10 0];
"""


@pytest.mark.parametrize(
    "text",
    [
        VERSION_1_CASE,
        VERSION_1_CASE + "mpc.version = '1';",
        VERSION_1_CASE.replace("mpc.", "").replace("mpc", "[baseMVA, bus, gen, branch, areas, gencost]"),
    ],
    ids=["inferred", "stated", "separate_matrices"],
)
def test_results_in_a_version_1_case_are_not_read_as_limits(text):
    network, warnings = import_matpower(text, "case.m")
    assert (network.branches.angle_min_deg[0], network.branches.angle_max_deg[0]) == (-np.inf, np.inf)
    assert network.generators.capability_curve is None and warnings == ()


def test_version_1_case_with_two_extra_branch_columns_gets_a_warning():
    (warning,) = import_matpower(VERSION_1_CASE.replace(" -1.4 -2.4", ""), "case.m").warnings
    assert "add mpc.version = '2' if they are" in warning


def test_wide_generator_table_implies_version_2():
    text = CASE.replace("mpc.version = '2';", "")
    assert encode_value(parse_matpower(text, "case.m")) == encode_value(parse_matpower(CASE, "case.m"))
