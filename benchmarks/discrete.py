"""Discrete controls and secondary costs against their targets, on one machine. The exit status is 1 on a miss.

python -m benchmarks.discrete intervals --seed 701      2,000 generated intervals with optimized devices, none lost
python -m benchmarks.discrete real-day [--compare]      tap steps of the real day, and its cost of secondary costs
python -m benchmarks.discrete repeat [--devices]        a forecast that follows another and is then repeated
python -m benchmarks.discrete objective                 the rise of the objective that the secondary costs cause
python -m benchmarks.discrete latency                   latency with optimized devices against fixed ones
"""

import argparse
import json
import sys
import tempfile
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from benchmarks import local_job
from benchmarks.local_job import Sample, Workload, summarize_samples, time_solve
from benchmarks.measurement import print_report, summarize_values
from benchmarks.real_day.__main__ import run_intervals
from benchmarks.real_day.local import open_driver
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.local.solve import LocalSolver
from tdopf.model.grid import Grid
from testbed.discrete_controls import enable_discrete_controls
from testbed.real_day.forecasts import INTERVAL_COUNT, RealDay
from testbed.real_day.grid import write_real_grid
from testbed.secondary_costs import count_device_steps, measure_largest_move, set_secondary_cost_scale

LATENCY_RATIO_MAX = 2.0
OBJECTIVE_RISE_MAX = 1e-4
TAP_STEPS_PER_FEEDER_MAX = 18_623 / 5 / 200  # A fifth of a real day's steps in version 0.1.0.
SETTLED_MOVE_MAX, SETTLED_ITERATIONS_MAX = 1e-3, 8

Outcome = tuple[dict[str, Any], bool]  # The report, and whether it meets the target.


def _create_workload(options: argparse.Namespace, seed: int | None = None, **arguments: Any) -> Workload:
    arguments |= {"bus_count": options.buses, "feeder_count": options.feeders, "node_range": tuple(options.nodes)}
    options = argparse.Namespace(**vars(options) | {"seed": options.seed if seed is None else seed})
    with local_job.open_grid_directory(options.grid, options, **arguments) as directory:
        return Workload(directory, options.forecasts, options.processes)


def _solve_tables(
    label: str, grid: Grid, tables: list[bytes], process_count: int | None
) -> Iterator[tuple[Sample, dict[str, bytes]]]:
    with LocalSolver(grid, process_count) as solver:
        for index, table in enumerate(tables):
            yield time_solve(f"{label} #{index}", solver, parse_forecast(table, solver.index))


def measure_intervals(options: argparse.Namespace) -> Outcome:
    samples, held_counts, step_count = [], [], 0
    for seed in range(options.seed, options.seed + options.grids):
        workload, previous = _create_workload(options, seed), None
        grid = enable_discrete_controls(set_secondary_cost_scale(workload.grid, options.secondary_cost_scale))
        for sample, files in _solve_tables(f"seed {seed}", grid, workload.tables, options.processes):
            samples.append(sample)
            if files:
                held_counts.append(json.loads(files["summary.json"])["held_device_count"])
                step_count, previous = step_count + count_device_steps(grid, previous or files, files), files
    counts = {
        "submitted": len(samples),
        "published": len(held_counts),
        "with held devices": sum(map(bool, held_counts)),
    }
    report = {"forecasts": counts, "device steps": step_count, **summarize_samples("all", samples)}
    return report, len(held_counts) == len(samples)


def measure_real_day(options: argparse.Namespace) -> Outcome:
    days = []
    for scale in (options.secondary_cost_scale, 0.0)[: 1 + options.compare]:
        with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as temporary:
            directory, settings = Path(temporary), {"load_floor": options.load_floor, "secondary_cost_scale": scale}
            write_real_grid(directory, options.feeders, seed=options.seed, **settings)
            with open_driver(directory, options.processes) as driver:
                days.append(list(run_intervals(driver, RealDay(directory), range(INTERVAL_COUNT))))
    published = [sample for sample in days[0] if sample.summary]
    tap_step_count = sum(sample.operations.get("tap steps", 0) for sample in published)
    report: dict[str, Any] = {
        "forecasts": {"submitted": INTERVAL_COUNT, "published": len(published)},
        "results with held devices": sum(sample.summary["held_device_count"] > 0 for sample in published),
        "iterations": summarize_values(sample.iteration_count for sample in days[0]),
        "tap steps": tap_step_count,
    }
    if options.compare:
        pairs = [
            (own.summary, plain.summary) for own, plain in zip(*days, strict=True) if own.summary and plain.summary
        ]
        own_cost, plain_cost = (fmean(pair[side]["objective"] for pair in pairs) for side in range(2))
        report["rise of the mean objective"] = own_cost / plain_cost - 1
    is_met = tap_step_count <= TAP_STEPS_PER_FEEDER_MAX * options.feeders and len(published) == INTERVAL_COUNT
    return report, is_met and report.get("rise of the mean objective", 0.0) <= OBJECTIVE_RISE_MAX


def measure_repeats(options: argparse.Namespace) -> Outcome:
    workload = _create_workload(options)
    grid = set_secondary_cost_scale(workload.grid, options.secondary_cost_scale)
    grid = enable_discrete_controls(grid) if options.devices else grid
    tables = workload.tables + workload.tables[-1:] * (options.repeats - 1)
    outcomes = list(_solve_tables("forecast", grid, tables, options.processes))[-options.repeats :]
    if any(sample.reason for sample, _ in outcomes):
        return {"failures": sum(bool(sample.reason) for sample, _ in outcomes)}, False
    rows = [
        {
            "iterations": sample.iterations,
            "largest move": measure_largest_move(grid, previous, files),
            "device steps": count_device_steps(grid, previous, files),
        }
        for (_, previous), (sample, files) in pairwise(outcomes)
    ]
    is_met = all(
        row["iterations"] <= SETTLED_ITERATIONS_MAX
        and row["largest move"] < SETTLED_MOVE_MAX
        and not row["device steps"]
        for row in rows[1:]
    )
    return {f"submission {number}": row for number, row in enumerate(rows, 2)}, is_met


def _compare_grids(options: argparse.Namespace, tables: list[bytes], **grids: Grid) -> tuple[dict[str, Any], list[Any]]:
    """Solve each table on the two grids alternately; return a summary and the pairs of samples."""
    runs = [_solve_tables(label, grid, tables, options.processes) for label, grid in grids.items()]
    pairs = [(first[0], second[0]) for first, second in zip(*runs, strict=True)]
    report: dict[str, Any] = {}
    for side, label in enumerate(grids):
        report |= summarize_samples(label, [pair[side] for pair in pairs])
    return report, pairs


def measure_objective(options: argparse.Namespace) -> Outcome:
    workload = _create_workload(options)
    plain, secondary = (set_secondary_cost_scale(workload.grid, each) for each in (0, options.secondary_cost_scale))
    report, pairs = _compare_grids(options, workload.tables, plain=plain, secondary=secondary)
    report["rise of the objective"] = rise = summarize_values(own.objective / base.objective - 1 for base, own in pairs)
    return report, not any(sample.reason for pair in pairs for sample in pair) and rise["max"] <= OBJECTIVE_RISE_MAX


def measure_latency(options: argparse.Namespace) -> Outcome:
    workload = _create_workload(options)
    grid = set_secondary_cost_scale(workload.grid, options.secondary_cost_scale)
    report, pairs = _compare_grids(options, workload.tables, continuous=grid, discrete=enable_discrete_controls(grid))
    report["latency ratio"] = ratio = summarize_values(discrete.seconds / fixed.seconds for fixed, discrete in pairs)
    report["cost change, $/h"] = summarize_values(discrete.objective - fixed.objective for fixed, discrete in pairs)
    return report, not any(sample.reason for pair in pairs for sample in pair) and ratio["p50"] <= LATENCY_RATIO_MAX


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands, subparsers = {}, parser.add_subparsers(required=True)
    for name, measure in (
        ("intervals", measure_intervals),
        ("real-day", measure_real_day),
        ("repeat", measure_repeats),
        ("objective", measure_objective),
        ("latency", measure_latency),
    ):
        command = commands[name] = subparsers.add_parser(name, parents=[local_job.create_parser("")], add_help=False)
        command.set_defaults(measure=measure)
        command.add_argument("--secondary-cost-scale", type=float, default=1.0)
        if name != "real-day":
            local_job.add_grid_arguments(command)
            command.add_argument("--nodes", type=int, nargs=2, default=(400, 3000), metavar=("MIN", "MAX"))
            command.add_argument("--forecasts", type=int, default=8, help="per grid; the first is cold")
    commands["intervals"].add_argument("--grids", type=int, default=10, help="with consecutive seeds")
    commands["intervals"].set_defaults(buses=200, feeders=40, nodes=(100, 400), forecasts=200)
    commands["real-day"].add_argument("--feeders", type=int, default=200)
    commands["real-day"].add_argument("--load-floor", type=float, default=0.0)
    commands["real-day"].add_argument("--compare", action="store_true", help="repeat the day without secondary costs")
    commands["real-day"].set_defaults(seed=7)
    commands["repeat"].add_argument("--repeats", type=int, default=6, help="submissions of the last forecast")
    commands["repeat"].add_argument("--devices", action="store_true", help="optimize taps and capacitors")
    commands["repeat"].set_defaults(forecasts=2)
    options = parser.parse_args()
    report, is_met = options.measure(options)
    print_report(report, None, None)
    sys.exit(not is_met)


if __name__ == "__main__":
    main()
