"""The engine's rounding errors add up over stiff switches, and must not cause a refusal."""

import numpy as np

from tdopf.synthetic.feeder import generate_feeder
from tdopf.synthetic.feeder_plan import plan_feeders
from tests.support.opendss import import_in_process


def test_feeder_with_many_stiff_switches_imports_like_one_with_ordinary_switches(tmp_path):
    (tmp_path / "feeders").mkdir()
    generate_feeder(tmp_path, next(plan for plan in plan_feeders(2400, (400, 3000), 203) if plan.name == "f1319"))
    path = tmp_path / "feeders" / "f1319.dss"
    assert path.read_text().count("r1=1e-06") > 10
    stiff = import_in_process(path)
    path.write_text(path.read_text().replace("r1=1e-06 r0=1e-06", "r1=1e-04 r0=1e-04"))
    np.testing.assert_allclose(stiff.voltage_pu, import_in_process(path).voltage_pu, atol=2e-5)
