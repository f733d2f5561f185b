"""A generator whose range of power is out of reach within its ramp limit."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.ramps import apply_ramp_limits
from tdopf.model.transmission import UnitRange
from testbed.service import format_interval
from tests.formats.powsybl.test_cgmes_terminal_limits import compute_ramped_ranges
from tests.support.cgmes_files import CgmesModel

RAMP_MW = 8.0


def change_generators(header, ramp_mw=(np.inf, RAMP_MW), **fields):
    generators = replace(header.transmission.generators, **{name: np.array(value) for name, value in fields.items()})
    settings = replace(header.settings, generator_ramp_mw=np.array(ramp_mw))
    return replace(header, settings=settings, transmission=replace(header.transmission, generators=generators))


def test_returning_unit_ramps_to_its_minimum_over_several_intervals(grid):
    grid = replace(grid, header=change_generators(grid.header, p_min_mw=[0.0, 20.0]))
    outputs_mw, warnings = [], []
    with LocalSolver(grid, process_count=1) as solver:
        for interval_index, in_service in enumerate([b"false", b"true", b"true", b"true"]):
            forecast = parse_forecast(b"element,scale,in_service\nbus.*,0.7,\ngen.2,," + in_service, solver.index)
            files = solver.solve_forecast(forecast, forecast_time=format_interval(interval_index))
            assert verify_result(grid, forecast, files).passed
            outputs_mw.append(decode_table(files["generators.parquet"])["p_mw"][1].as_py())
            warnings.append(json.loads(files[SUMMARY_FILE])["warnings"])
    assert outputs_mw[:3] == pytest.approx([0, 8, 16], abs=1e-4) and 20 - 1e-4 <= outputs_mw[3] <= 24 + 1e-4
    expected = ["gen.2 cannot reach its minimum load within its ramp limit, and ramps toward it"]
    assert warnings[1:] == [expected, expected, []]


@pytest.mark.parametrize(
    ("model_mw", "forecast_p_max_mw", "origin_mw", "expected_mw"),
    [
        ((40, 90), 90, 10, 18),
        ((40, 90), 90, -20, 0),  # A measurement of the auxiliary load.
        ((40, 90), 30, 10, 18),
        ((40, 90), 5, 10, 5),
        ((40, 90), 50, 80, 50),  # A lowered maximum takes precedence.
        ((40, 90), 90, 120, 90),
        ((-90, -40), -40, -10, -18),  # A pump starts.
        ((-90, -40), -40, -120, -90),
        ((-90, 90), -40, 50, -40),
    ],
)
def test_only_a_minimum_load_gives_way_to_the_ramp_limit(grid, model_mw, forecast_p_max_mw, origin_mw, expected_mw):
    header = change_generators(grid.header, p_min_mw=[0.0, model_mw[0]], p_max_mw=[500.0, model_mw[1]])
    lowered = change_generators(
        header, p_min_mw=[0.0, min(model_mw[0], forecast_p_max_mw)], p_max_mw=[500.0, forecast_p_max_mw]
    )
    forecast = apply_ramp_limits(create_empty_forecast(lowered), header, np.array([np.nan, origin_mw]))
    generators = forecast.transmission.generators
    assert (generators.p_min_mw[1], generators.p_max_mw[1]) == (expected_mw, expected_mw)


def test_schedule_takes_precedence_over_the_ramp_limit(grid):
    header = change_generators(grid.header, p_min_mw=[0.0, 40.0], p_max_mw=[500.0, 40.0], is_scheduled=[False, True])
    forecast = apply_ramp_limits(create_empty_forecast(header), header, np.array([np.nan, 0.0]))
    assert forecast.transmission.generators.p_min_mw[1] == 40 and not forecast.warnings


def test_machines_of_a_unit_ramp_toward_its_minimum(grid):
    header = change_generators(grid.header, ramp_mw=[5.0, RAMP_MW], p_min_mw=[0.0, 0.0])
    forecast = create_empty_forecast(header)
    generators = replace(forecast.transmission.generators, unit_ranges=(UnitRange(np.arange(2), 60.0, 100.0),))
    forecast = replace(forecast, transmission=replace(forecast.transmission, generators=generators))
    forecast = apply_ramp_limits(forecast, header, np.array([10.0, 0.0]))
    ramped = forecast.transmission.generators
    assert ramped.p_min_mw.tolist() == ramped.p_max_mw.tolist() == [15, 8] and ramped.unit_ranges[0].p_min_mw == 23
    assert forecast.warnings == (
        "gen.1, gen.2 cannot reach their minimum load within their ramp limits, and ramp toward it",
    )


def test_machines_of_a_pump_ramp_toward_its_least_consumption(tmp_path):
    model = CgmesModel()
    for identifier in ("G3", "G4"):
        model.add_machine(identifier, "B", (-200, -80), unit="U")
    assert compute_ramped_ranges(tmp_path, model, "gen.G3,0\ngen.G4,0") == pytest.approx([-10, -10, -10, -10])
