"""The table and the verdicts that ``optimality`` and ``degraded_optimality`` print."""

import multiprocessing
import os
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from tdopf.solver.interface import SolveError
from testbed.oracle.classification import Verdict
from testbed.oracle.monolithic import IpoptError


def _compare_seed(compare: Callable[..., Any], *arguments: object) -> Any:
    with tempfile.TemporaryDirectory() as directory:
        try:
            return compare(Path(directory), *arguments)
        except (SolveError, IpoptError) as error:
            return f"{type(error).__name__}: {error}"


def run_comparisons(
    compare: Callable[..., Any], columns: Sequence[str], process_count: int, seeds: range, *arguments: Sequence[object]
) -> list[Any]:
    """Print the attributes ``columns`` of ``compare(directory, seed, ...)`` for each seed; return those that passed."""
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    passed, failed_seeds = [], []
    print(" seed", *columns, "verdict", sep="  ")
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for seed, outcome in zip(seeds, executor.map(partial(_compare_seed, compare), seeds, *arguments), strict=True):
            cells = [outcome]
            if not isinstance(outcome, str):
                cells = [*(f"{getattr(outcome, name):{len(name)}.3g}" for name in columns), outcome.verdict]
            if isinstance(outcome, str) or not outcome.passed:
                failed_seeds.append(seed)
                cells.append("FAILED")
            else:
                passed.append(outcome)
            print(f"{seed:5d}", *cells, sep="  ", flush=True)
    for verdict in Verdict:
        if gaps := [abs(each.cold_start_gap) for each in passed if each.verdict == verdict]:
            print(f"{len(gaps):5d} passed: {verdict}; largest cold_start_gap {max(gaps):.1e}")
    print(f"{len(passed)} of {len(seeds)} passed; failed seeds: {failed_seeds}")
    return passed
