"""Compilation of all the solver's kernels ahead of the first solve."""

import multiprocessing
from collections.abc import Callable
from functools import cache, partial
from typing import Any

import numpy as np
from numba import typeof

from tdopf.cpu import count_cores
from tdopf.model.minimal import build_minimal_feeder, build_minimal_network
from tdopf.solver.compilation import is_cached
from tdopf.solver.complementarity import center_pairs
from tdopf.solver.dynamic_blocks import DynamicSize
from tdopf.solver.feeder import assembly, newton, recursion, transfers
from tdopf.solver.feeder.formulation import Formulation
from tdopf.solver.feeder.network import STATIC_CONDUCTOR_COUNTS
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.static_blocks import make_size
from tdopf.solver.two_stage import solve_two_stage


def _solve_minimal_grid() -> None:
    feeder = build_minimal_feeder()
    solve_two_stage(build_minimal_network(), [feeder.name], [feeder.bus_number], SerialPool([FeederSolver(feeder)]))


def _list_specializations() -> list[Callable[[], None]]:
    """Return a function that compiles each kernel specialization that a feeder may need, slowest first."""
    feeder = build_minimal_feeder()
    formulation = Formulation(feeder)
    subproblem = Subproblem(formulation, formulation.build_problem(feeder.conditions, 1.0))
    tree, work, point, sensitivities = (
        subproblem.system.tree,
        subproblem.work,
        subproblem.iterate.point,
        subproblem.sensitivities,
    )
    arrays, weights = subproblem.pack_arrays(), (0.0, 0.0, 0.0, 0.0)
    calls: list[tuple[Any, ...]] = [
        (newton.assemble_terms, arrays, 0.0, 0.0, (0.0, 0.0), 0.0, 0.0, False),
        (newton.compute_step, arrays, weights, 0.0, 0.0, (0.0, 0.0), 0.0),
        (newton.take_step, arrays, weights, 0.0, 0.0),
    ]
    for size in (DynamicSize(0, work.arena), *map(make_size, reversed(STATIC_CONDUCTOR_COUNTS))):
        calls.append((recursion.eliminate_clusters, size, 0, 0, *tree, point, work.is_monitored, work.reduced_hessian))
        calls.append((recursion.substitute_clusters, size, 0, 0, *tree, sensitivities.point))
        calls.append((assembly.assemble_network, size, 0, 0, *tree, point))
    calls.append((transfers.condense_ratio, 0, *tree[:2], subproblem.problem.controls, np.empty(0), point, 0.0, work))
    calls.append((transfers.recover_ratio, 0, *tree[:2], 0, point, work, sensitivities))
    calls.append((newton.project_controls, arrays))
    calls.append((center_pairs, subproblem.iterate.slack, subproblem.iterate.dual, 1.0, 1.0))
    return [partial(kernel.compile, tuple(map(typeof, arguments))) for kernel, *arguments in calls]


def _run_task(index: int) -> None:
    _list_tasks()[index]()


@cache
def _list_tasks() -> list[Callable[[], None]]:
    return [_solve_minimal_grid, *_list_specializations()]


@cache
def load_kernels() -> None:
    """Load every kernel, first filling the disk cache in parallel if it is empty. Leaves no thread running."""
    tasks = _list_tasks()
    if not is_cached(recursion.eliminate_clusters) and not multiprocessing.current_process().daemon:
        with multiprocessing.get_context("fork").Pool(min(len(tasks), count_cores())) as pool:
            pool.map(_run_task, range(len(tasks)), chunksize=1)
    for task in tasks:
        task()
