"""The move limits of devices hold per interval, however often forecasts arrive."""

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from testbed.service import format_interval
from tests.support.engine_results import read_grid

TAP_STEP = 0.00625
REGULATOR = """New Transformer.r buses=[a b] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1 wdg=2 numtaps=32
New RegControl.r transformer=r winding=2 vreg=120 ptratio=60
New Load.b bus1=b kv=12.47 kw=3000 kvar=0 model=2"""
HEADER = "feeder,element,setting,voltage_min_pu,voltage_max_pu\n,bus.2,,0.999,1.001\nf,limits,,0.85,1.15\n"


@pytest.mark.parametrize(("max_tap_moves", "minutes"), [(1, range(11)), (4, range(11)), (3, [0, 2, 3, 7, 10])])
def test_tap_has_its_whole_limit_once_per_interval(tmp_path, max_tap_moves, minutes):
    grid = read_grid(tmp_path, REGULATOR, optimize_discrete_controls=True, max_tap_moves=max_tap_moves)
    positions = []
    with LocalSolver(grid, process_count=1) as solver:
        for minute in minutes:
            forecast = parse_forecast((HEADER + "f,transformer.r,1.1,,\n" * (not minute)).encode(), solver.index)
            files = solver.solve_forecast(forecast, forecast_time=format_interval(minute / 5))
            assert verify_result(grid, forecast, files).passed
            positions.append(round(decode_table(files["devices.parquet"])["setting"][0].as_py() / TAP_STEP))
    assert (positions[0] - np.array(positions)).tolist() == [max_tap_moves * minute // 5 for minute in minutes]
