"""Which inputs of tests/fixtures/recovery/cases.toml lose their outcome without each start or search."""

import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any
from unittest.mock import patch

from tdopf.solver.interface import IterationReport, SolveError
from tdopf.solver.master import diagnosis
from tdopf.solver.master.starts import Start, Starts
from tdopf.solver.master.verdict import Diagnosis
from testbed.recovery_cases import CASES, solve_case


def list_omissions() -> Iterator[tuple[str, AbstractContextManager]]:
    is_applicable = Starts._is_applicable
    yield "nothing", nullcontext()
    for start in list(Start)[2:]:
        yield (
            start,
            patch.object(
                Starts, "_is_applicable", lambda self, each, start=start: each != start and is_applicable(self, each)
            ),
        )
    yield "the last mirrored searches", patch.object(diagnosis, "_search_mirrored_dispatches", return_value=False)
    yield "second_diagnosis", patch.object(Diagnosis, "_repeat_diagnosis")
    yield "collapse_test", patch.object(Diagnosis, "_diagnose_collapse")


def measure_case(case: dict[str, Any]) -> tuple[bool, int]:
    """Return whether ``case`` has its outcome, and its iterations."""
    reports: list[IterationReport] = []
    with tempfile.TemporaryDirectory() as directory:
        try:
            objective = solve_case(case, Path(directory), reports.append)["objective"]
            is_expected = "objective" in case and abs(objective / case["objective"] - 1) < 1e-5
        except SolveError as error:
            is_expected = "reason" in case and str(error).startswith("infeasible") and case["reason"] in str(error)
    return is_expected, reports[-1].iteration


def print_stage_report() -> None:
    for name, omission in list_omissions():
        with omission:
            outcomes = {case_name: measure_case(case) for case_name, case in CASES.items()}
        lost_names = [case_name for case_name, (is_expected, _) in outcomes.items() if not is_expected]
        counts = [count for _, count in outcomes.values()]
        print(f"without {name}: loses {', '.join(lost_names) or 'none'}; iterations {counts}", flush=True)
