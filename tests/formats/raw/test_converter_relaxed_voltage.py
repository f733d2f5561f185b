"""A lower voltage limit at the bus of a converter or compensator leaves a feasible case feasible."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.local.export import export_matpower
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.results.pipeline import finalize_transmission
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission
from tests.support.raw_files import format_raw_text

# The load needs more reactive power than the device has at 0.4 pu.
RECORDS = {
    "converter": {
        "load": "4,'1 ',1,1,1,90,45",
        "vsc": "'V',1,0.5\n1,1,1,300,1,0,0,0,0,0,1,999,-999\n4,2,1,80,1,0,0,0,0,251.02186,1,999,-999",
    },
    "compensator": {"load": "4,'1 ',1,1,1,10,90", "facts": "'STATCOM',4,0,1,0,0,1.0,100"},
}


@pytest.fixture(params=RECORDS)
def grid(tmp_path, request):
    bus, branch = "4,'BUS 4',230,1,1,1,1,1.0,0.0,1.05,0.95", "3,4,'1 ',0.01,0.08,0.0,30"
    (tmp_path / "case.raw").write_text(format_raw_text(bus=bus, branch=branch, **RECORDS[request.param]))
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,10\n")
    (tmp_path / "grid.toml").write_text('name = "g"\ntransmission = "case.raw"\ngenerator_costs = "costs.csv"\n')
    return read_grid_directory(tmp_path, process_count=1)


@pytest.fixture
def forecast(grid):
    return parse_forecast(b"element,voltage_min_pu\nbus.4,0.4\n", index_grid(grid))


def test_case_is_published_verified_and_exported_at_a_lower_voltage_limit(grid, forecast):
    files = solve_grid(grid, forecast, process_count=1)
    assert not verify_result(grid, forecast, files).violations
    exported = parse_matpower(export_matpower(grid.header, forecast.transmission, files), "export")
    solution = decode_transmission_solution(grid.header, files)
    check_transmission(findings := Findings(None), exported, solution, np.empty(0, int))
    assert findings.violations == []


def test_wider_reactive_range_is_refused_below_the_voltage_limit_of_the_model(grid, forecast):
    solution = decode_transmission_solution(grid.header, solve_grid(grid, forecast, process_count=1))
    solution = replace(solution, voltage_pu=np.append(solution.voltage_pu[:3], 0.85))
    violations = finalize_transmission(grid.header, forecast.transmission, solution).check.violations
    assert ("bus.4", "voltage_min") in {(each.element, each.limit) for each in violations}
