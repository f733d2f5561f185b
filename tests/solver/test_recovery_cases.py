"""Each input of fixtures/recovery/cases.toml has its outcome within its iteration limit."""

import pytest

from tdopf.solver.interface import InfeasibleError
from testbed.recovery_cases import CASES, solve_case


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_case_has_its_outcome_within_its_iteration_limit(case, tmp_path):
    def check_iteration(report):
        assert report.iteration <= case["iteration_limit"]

    if "reason" in case:
        with pytest.raises(InfeasibleError, match=case["reason"]):
            solve_case(case, tmp_path, check_iteration)
    else:
        assert solve_case(case, tmp_path, check_iteration)["objective"] == pytest.approx(case["objective"], rel=1e-5)
