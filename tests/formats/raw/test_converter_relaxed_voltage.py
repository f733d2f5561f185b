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
from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.model.converter_limits import freeze_reactive_ranges
from tdopf.model.element_index import index_grid
from tdopf.model.island_balance import has_feasible_power_flow
from tdopf.results.pipeline import finalize_transmission
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission
from testbed.oracle.outages import StateReader
from tests.support.raw_files import format_raw_text
from tests.support.transmission_networks import update_rows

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
    assert exported.buses.voltage_min_pu[3] == 0.4


def test_setpoint_is_refused_at_a_voltage_at_which_it_exceeds_the_current_limit(grid, forecast):
    solution = decode_transmission_solution(grid.header, solve_grid(grid, forecast, process_count=1))
    solution = replace(solution, voltage_pu=np.append(solution.voltage_pu[:3], 0.6))
    violations = finalize_transmission(grid.header, forecast.transmission, solution).check.violations
    expected = ("dcline.1", "apparent_power_to_max") if forecast.transmission.dc_lines else ("gen.3", "q_max")
    assert expected in {(each.element, each.limit) for each in violations}


def compute_current(solution):
    """Return the device's current in MVA at 1 pu."""
    power = solution.dc_line_power
    return (abs(solution.generator_q_mvar[2]) if power is None else np.hypot(*power[0, 1::2])) / solution.voltage_pu[3]


def raise_reactive_load(network):
    """Make the load need more than the device has at 0.95 pu."""
    return update_rows(network, "buses", 3, load_mvar=network.buses.load_mvar[3] + 35)


def test_voltage_limit_that_does_not_bind_changes_neither_cost_nor_current(grid, forecast):
    own = parse_forecast(b"element,voltage_min_pu\nbus.4,0.95\n", index_grid(grid))
    first, second = (solve_transmission(raise_reactive_load(each.transmission)) for each in (own, forecast))
    assert second.statistics.objective == pytest.approx(first.statistics.objective, rel=1e-7)
    assert [compute_current(first.solution), compute_current(second.solution)] == pytest.approx([100, 100], abs=1e-2)


@pytest.mark.parametrize(("voltage_max_pu", "is_feasible"), [(1.05, True), (0.95, False)])
def test_feasibility_depends_on_the_voltage_that_the_bus_can_reach(forecast, voltage_max_pu, is_feasible):
    network = update_rows(raise_reactive_load(forecast.transmission), "buses", 3, voltage_max_pu=voltage_max_pu)
    assert has_feasible_power_flow(network, network.buses.in_service) == is_feasible
    if not is_feasible:
        with pytest.raises(InfeasibleError, match=r"bus\.4: reactive power balance has a deficit"):
            solve_transmission(network)


def test_screening_uses_the_range_at_the_voltage_after_the_outage(forecast):
    network = raise_reactive_load(forecast.transmission)
    solution = solve_transmission(network).solution

    def solve_outage(case):
        return StateReader(OperatingPoint(case, solution)).solve_outage(Outage(False, 1))[0]

    voltage_pu = solve_outage(network)
    assert voltage_pu == pytest.approx(solve_outage(freeze_reactive_ranges(network, voltage_pu)), abs=1e-6)
    assert voltage_pu[3] < solve_outage(freeze_reactive_ranges(network, solution.voltage_pu))[3] - 1e-3
