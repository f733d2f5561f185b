from datetime import datetime

import numpy as np
import pytest

from tdopf.model.circuit import DerKind
from tdopf.model.errors import InputError
from tdopf.synthetic.forecasts import ForecastSchedule, ForecastSeries
from testbed.oracle.monolithic import resolve_forecast
from testbed.random_grids import create_forecast


def collect_loads_mw(generated, index, forecast_format="parquet", **events):
    forecast = create_forecast(generated.directory, generated.grid, index, forecast_format, **events)
    network, _, conditions = resolve_forecast(generated.grid, forecast)
    return np.concatenate([network.buses.load_mw, *(each.load_kw / 1000 for each in conditions)])


def compute_irradiance_by_feeder(generated, index):
    _, feeders, conditions = resolve_forecast(
        generated.grid, create_forecast(generated.directory, generated.grid, index)
    )
    return [
        each.der_p_max_kw[is_pv].sum() / feeder.circuit.ders.nominal_kw[is_pv].sum()
        for feeder, each in zip(feeders, conditions, strict=True)
        if (is_pv := feeder.circuit.ders.kind == DerKind.PV_SYSTEM).any()
    ]


def test_forecast_names_every_load_and_pv_system(generated):
    rows = ForecastSeries(generated.directory).build_table(0).to_pylist()
    buses = generated.grid.header.transmission.buses
    expected = {(None, f"bus.{number}") for number in buses.number[buses.load_mw > 0]}
    for feeder in generated.grid.feeders:
        loads, ders = feeder.circuit.loads, feeder.circuit.ders
        expected |= {(feeder.name, name.decode()) for name in (*loads.name, *ders.name[ders.kind == DerKind.PV_SYSTEM])}
    assert {(row["feeder"], row["element"]) for row in rows} == expected


def test_forecast_depends_on_its_time_and_not_on_its_index(generated):
    series = ForecastSeries(generated.directory, ForecastSchedule(datetime.fromisoformat("2025-06-21T11:00+02:00")))
    assert series.format_time(13) == "2025-06-21T10:05:00Z"
    assert series.encode_forecast(13) == generated.summary.forecasts["2025-06-21T10:05:00Z"].read_bytes()


def test_csv_and_parquet_hold_the_same_forecast(generated):
    expected = collect_loads_mw(generated, 0, generator_loss_index=0)
    np.testing.assert_allclose(collect_loads_mw(generated, 0, "csv", generator_loss_index=0), expected, rtol=1e-14)


@pytest.mark.parametrize(("index", "factor"), [(4, 1), (5, 1.15), (16, 1.15), (17, 1)])
def test_load_step_raises_every_load_for_one_hour(generated, index, factor):
    expected = factor * collect_loads_mw(generated, index)
    np.testing.assert_allclose(collect_loads_mw(generated, index, load_step_index=5), expected, rtol=2e-4)


def test_generator_loss_removes_only_the_largest_generator(generated):
    forecast = create_forecast(generated.directory, generated.grid, 3, generator_loss_index=3)
    largest = generated.grid.header.transmission.generators.p_max_mw.argmax()
    assert np.flatnonzero(~forecast.transmission.generators.in_service).tolist() == [largest]


def test_loads_ramp_in_the_morning_with_individual_noise(generated):
    at_five, at_eight = collect_loads_mw(generated, -60), collect_loads_mw(generated, -24)
    ratio = at_eight[at_five > 0] / at_five[at_five > 0]
    assert 1.25 < ratio.mean() < 1.45
    assert ratio.std() > 0.03


def test_cloud_fronts_shade_some_feeders_and_nights_are_dark(generated):
    assert max(np.ptp(compute_irradiance_by_feeder(generated, index)) for index in range(24, 42, 3)) > 0.4
    assert max(compute_irradiance_by_feeder(generated, 168)) == 0


def test_start_time_without_an_offset_is_refused():
    with pytest.raises(InputError, match="start_time 2025-01-01T00:00:00 must have a UTC offset"):
        ForecastSchedule(datetime(2025, 1, 1))


def test_directory_that_was_not_generated_is_refused(tmp_path):
    with pytest.raises(InputError, match="not the forecast basis of a generated grid"):
        ForecastSeries(tmp_path)
