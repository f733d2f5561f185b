"""Exports, price components, comparisons and N-1 screening of a result that sheds load."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.opendss.export import format_setpoint_script
from tdopf.formats.opendss.replay import replay_setpoints
from tdopf.formats.result.decoding import decode_feeder_solution, decode_transmission_solution
from tdopf.formats.result.files import decode_table
from tdopf.local.export import export_matpower
from tdopf.model.contingency import create_operating_point
from tdopf.results.comparison import compare_results
from tdopf.results.derived_files import derive_file
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission
from testbed.grids import FEEDER_FIXTURES
from tests.support.solved_grid import copy_solved_grid


@pytest.fixture(scope="module")
def short():
    solved = copy_solved_grid(has_shortage=True)
    return solved.grid.header, solved.assemble_files()


def assert_balanced(network, solution):
    no_draw = np.empty(0)
    solution = replace(solution, boundary_p_mw=no_draw, boundary_q_mvar=no_draw, shed_mva=None)
    check_transmission(findings := Findings(None), network, solution, np.empty(0, int))
    assert {violation.limit for violation in findings.violations} == {"apparent_power_max"}


def test_matpower_export_is_a_power_flow_of_the_served_load(short):
    header, files = short
    exported = parse_matpower(export_matpower(header, header.transmission, files), "export")
    assert_balanced(exported, decode_transmission_solution(header, files))


def test_screening_starts_from_the_served_load(short):
    header, files = short
    point = create_operating_point(header, header.transmission, decode_transmission_solution(header, files))
    assert_balanced(point.network, point.solution)


def test_energy_price_is_weighted_by_the_served_load(short):
    header, files = short
    prices = decode_table(derive_file("prices.parquet", header, header.transmission, files)).to_pandas()
    served_mw = parse_matpower(export_matpower(header, header.transmission, files), "export").buses.load_mw
    assert prices.energy_per_mwh.to_numpy() == pytest.approx(np.average(prices.price_per_mwh, weights=served_mw))


def test_comparison_counts_a_missing_row_as_no_shedding(short):
    files, ordinary_files = short[1], copy_solved_grid().assemble_files()
    summary, shedding = json.loads(files["summary.json"]), decode_table(files["shedding.parquet"])
    for sign, pair in ((1, (ordinary_files, files)), (-1, (files, ordinary_files))):
        comparison = compare_results(*pair, 2)
        column = comparison["columns"][0]
        assert (column["table"], column["changed_count"]) == ("shedding", len(shedding))
        assert column["total_change"] == pytest.approx(sign * summary["unserved_mw"])
        assert [(row["feeder"], row["element"]) for row in column["largest"]] == [(None, "bus.10"), ("loops", "bus.10")]
        assert comparison["unserved_mw_change"] == sign * summary["unserved_mw"]
        assert comparison["penalty_cost_change"] == sign * summary["penalty_cost"]
        assert comparison["unmatched_row_counts"] == {}


@pytest.mark.parametrize("name", ["passive", "loops"])
def test_opendss_export_reproduces_a_feeder_that_sheds_load(name):
    solved = copy_solved_grid(has_shortage=True)
    feeder, _, bus_voltage_pu = solved.get_feeder(name)
    solution = decode_feeder_solution(feeder, solved.assemble_files())
    assert solution.shed_fraction > 0.2
    script = format_setpoint_script(feeder, feeder.conditions, solution, bus_voltage_pu)
    replay = replay_setpoints(FEEDER_FIXTURES[name], script)
    assert replay.get_voltage_pu(feeder.circuit) == pytest.approx(solution.voltage_pu, abs=1e-6)
