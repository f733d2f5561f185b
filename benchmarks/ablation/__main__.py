"""What each of the solver's mechanisms gains: iterations, CPU time and failures under variants of SolverOptions.

    python -m benchmarks.ablation run runs.jsonl --grids DIRECTORY --seeds 1 2 [--only NAME ...]
    python -m benchmarks.ablation run runs.jsonl --grids DIRECTORY --variants FILE --combinations 100
    python -m benchmarks.ablation report runs.jsonl
    python -m benchmarks.ablation stages

The first form runs every chain without a variant, and under each variant of variants.toml. Iteration counts are
chaotic, so small effects need many runs. The second form gives each run a random subset of the variants, so that it
informs about all of them; use it for many variants that are expected to be harmless.
`stages` omits each start and search in turn, and lists the inputs of tests/fixtures/recovery that lose their outcome.
"""

import argparse
import json
import os
import random
import tomllib
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path
from typing import Any

from benchmarks.ablation.chains import prepare_grid, solve_chain
from benchmarks.ablation.report import print_report, read_runs
from benchmarks.ablation.stages import print_stage_report
from benchmarks.ablation.workloads import Chain, list_full_chains, list_small_chains
from tdopf.results.pipeline import load_result_kernels
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.warmup import load_kernels

Variants = dict[str, dict[str, Any]]  # By name, the fields of SolverOptions that it changes.


def list_runs(arguments: argparse.Namespace) -> list[tuple[Chain, Variants]]:
    """Return this shard's runs in a random order, so that an interrupted benchmark is an unbiased sample."""
    variants = tomllib.loads(arguments.variants.read_text())
    names, generator, runs = list(variants) if arguments.only is None else arguments.only, random.Random(0), []
    for seed in arguments.seeds:
        for chain in (list_full_chains if arguments.full_scale else list_small_chains)(seed):
            subsets = [
                [name for name in names if generator.random() < arguments.probability]
                for _ in range(arguments.combinations)
            ] or [[], *([name] for name in names)]
            if not arguments.workloads or chain.workload in arguments.workloads:
                runs += [(chain, {name: variants[name] for name in subset}) for subset in subsets]
    generator.shuffle(runs)
    shard_index, shard_count = arguments.shard
    return runs[shard_index::shard_count]


def measure_chain(chain: Chain, variants: Variants, arguments: argparse.Namespace) -> dict[str, Any]:
    options, start_cpu_seconds = DEFAULT_OPTIONS, sum(os.times()[:4])
    for changes in variants.values():
        options = replace(options, **changes)
    solves = solve_chain(chain, options, arguments.grids, arguments.iteration_limit, arguments.processes_per_run)
    cpu_seconds = max(sum(os.times()[:4]) - start_cpu_seconds, 0.01)
    return {"chain": str(chain), "variants": list(variants), "cpu_seconds": cpu_seconds, "solves": solves}


def run_benchmark(arguments: argparse.Namespace) -> None:
    runs = list_runs(arguments)
    load_kernels()
    load_result_kernels()
    for spec in sorted({chain.grid for chain, _ in runs}):
        prepare_grid(spec, arguments.grids, arguments.processes)
    worker_count = arguments.processes // arguments.processes_per_run
    with ProcessPoolExecutor(worker_count) as executor, arguments.output.open("a") as output:
        for future in as_completed([executor.submit(measure_chain, *run, arguments) for run in runs]):
            print(json.dumps(future.result()), file=output, flush=True)
    print_report(read_runs([arguments.output]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("report").add_argument("paths", type=Path, nargs="+", metavar="OUTPUT")
    commands.add_parser("stages")
    add_argument = commands.add_parser("run").add_argument
    add_argument("output", type=Path, help="each run is appended to this file as a line of JSON")
    add_argument("--grids", type=Path, required=True, help="keep the grids in this directory, and reuse them")
    add_argument("--seeds", type=int, nargs="+", default=[1])
    add_argument("--full-scale", action="store_true", help="2,400 feeders instead of 100 to 300")
    add_argument("--workloads", nargs="+", choices=("pglib", "generated", "flat", "real", "found", "infeasible"))
    add_argument("--variants", type=Path, default=Path(__file__).with_name("variants.toml"))
    add_argument("--only", nargs="*", metavar="NAME", help="use only these variants")
    add_argument("--combinations", type=int, default=0, help="random subsets of the variants per chain")
    add_argument("--probability", type=float, default=0.2, help="with which a variant is in such a subset")
    add_argument("--iteration-limit", type=int, default=150, help="a longer solve fails, and counts as this")
    add_argument("--processes", type=int, default=os.cpu_count(), help="default: one per core")
    add_argument("--processes-per-run", type=int, default=1)
    add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"), help="for several machines")
    arguments = parser.parse_args()
    if arguments.command == "run":
        run_benchmark(arguments)
    elif arguments.command == "stages":
        print_stage_report()
    else:
        print_report(read_runs(arguments.paths))


if __name__ == "__main__":
    main()
