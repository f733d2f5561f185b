"""An overload must not leave later results on a feeder's unstable low-voltage power flow."""

import json
from contextlib import nullcontext

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import SolveError
from tests.solver.test_verdict_causes import read_fixture


def test_nominal_load_after_a_collapse_is_not_degraded():
    with LocalSolver(read_fixture("unstable-power-flow"), 1) as solver:
        for scale in (5.5, 9, 5.5, 4, 3, 2, 1):
            table = f"feeder,element,scale\nf0,load.*,{scale}\nf1,load.*,1.87\n"
            with pytest.raises(SolveError) if scale == 9 else nullcontext():
                files = solver.solve_forecast(parse_forecast(table.encode(), solver.index))
    assert not json.loads(files["summary.json"])["degraded"]
