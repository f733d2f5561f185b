"""The plan beside the binding solve: each case is solved without its terms meanwhile, and then continues with them.

This hides the plan, and keeps the required solve first. But the continuation needs as many iterations as a solve from
the last result, so it gains only while a plan takes longer than a solve. This runs them in turn, so compare the
iterations, in which `plan_calibration` is the first solve.

python -m benchmarks.alternatives.plan_beside_solve --local --look-ahead 60 [OPTIONS OF benchmarks.real_day]
See journal/decisions/plan-placement.md.
"""

from unittest import mock

from benchmarks.real_day.__main__ import main
from tdopf.results.look_ahead.plan_job import PlanState

if __name__ == "__main__":
    with mock.patch.object(PlanState, "lacks_calibration", lambda *_: True):
        main()
