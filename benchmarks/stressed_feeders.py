"""Check the rules of emergency limits and of a feeder's shed load on small seeded grids.

    python -m benchmarks.stressed_feeders --seeds 0 200 [--pockets [--fixed-bus]]
    python -m benchmarks.stressed_feeders --release OTHER_CHECKOUT/.venv/bin/python

Each seed is solved with and without its shortage, each with and without [shortage]. A variant without emergency limits
is compared with Ipopt. Each broken rule is printed, and makes the exit status 1.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import SolveError
from tdopf.solver.warmup import load_kernels
from testbed.oracle.monolithic import IpoptError, solve_monolithic_grid
from testbed.stressed_feeders import EMERGENCY_LIMITS, create_pocket_case, create_stressed_case

_VOLTAGE_MARGIN_PU, _CURRENT_MARGIN, _COST_TOLERANCE = 0.005, 0.03, 1e-5


class Outcome(NamedTuple):
    error: str
    summary: dict
    excesses: dict  # By feeder and limit, the largest relative excess of an emergency limit.
    bus_voltages: list


def solve_directory(directory):
    try:
        files = solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
    except SolveError as error:
        return Outcome(str(error), {}, {}, [])
    excesses = {}
    for row in decode_table(files["violations.parquet"]).to_pylist() if "violations.parquet" in files else ():
        if row["exceeds_emergency"]:
            key = row["feeder"], row["limit"]
            excesses[key] = max(excesses.get(key, 0), abs(row["value"] / row["emergency_bound"] - 1))
    voltages = decode_table(files["buses.parquet"])["vm_pu"].to_pylist()
    return Outcome("", json.loads(files["summary.json"]), excesses, voltages)


def list_deepened_excesses(case, ordinary, short):
    """An overvoltage or an overload may rise to what the feeder has at a bus voltage of 1 pu."""
    for (feeder, limit), excess in short.excesses.items():
        before, bus = ordinary.excesses.get((feeder, limit), 0), case.feeder_buses[int(feeder[1:])] - 1
        distance_pu = abs(ordinary.bus_voltages[bus] - 1) * (1 + before)
        margin = _CURRENT_MARGIN if limit == "current_max" else _VOLTAGE_MARGIN_PU
        has_overvoltage = any(each == "voltage_max" for _, each in ordinary.excesses | short.excesses)
        if excess > before + margin + 1.3 * distance_pu * (limit != "voltage_min" or has_overvoltage):
            yield f"the shortage takes {limit} of {feeder} from {before:.4f} to {excess:.4f} beyond its emergency limit"


def check_rules(root, case, release):
    outcomes, findings = {}, []
    for is_short in (False, True):
        write_grid = partial(case.write_grid, is_short=is_short, emergency_limits=EMERGENCY_LIMITS)
        name = "short" if is_short else "ample"
        plain = solve_directory(directory := write_grid(root / name))
        priced = solve_directory(write_grid(root / f"{name}-priced", shortage={}))
        outcomes[is_short] = plain, priced
        if priced.error or plain.error.startswith("did not converge"):
            findings.append(f"{name}: {priced.error and 'with [shortage]: '}{priced.error or plain.error}")
        elif not (is_short or plain.error) and priced.summary["unserved_mw"] > case.feeder_mw.sum():
            findings.append(f"{name}: {priced.summary['unserved_mw']:.4f} MW are shed")
        elif not (is_short or plain.error) and priced.summary["unserved_mw"] and plain.excesses:
            findings.append(f"{name}: {priced.summary['unserved_mw']:.4f} MW are shed beside an unavoidable excess")
        published = release and plain.error and solve_with_release(release, directory)
        if published and not (is_short and published["emergency_feeder_count"]):
            findings.append(f"{name}: the release publishes it; {plain.error}")
    if not (ordinary := outcomes[False][0]).error:
        for short in outcomes[True]:
            findings += list_deepened_excesses(case, ordinary, short)
    summaries = [outcome.summary for pair in outcomes.values() for outcome in pair]
    return findings, [each["master_iterations"] for each in summaries if each.get("unserved_mw")]


def solve_with_release(python, directory):
    output = directory / "release"
    command = [python, "-m", "tdopf", "solve", str(directory), "--output", str(output)]
    has_failed = subprocess.run(command, capture_output=True, check=False).returncode
    return None if has_failed else json.loads((output / "summary.json").read_text())


def compare_with_oracle(root, seed):
    directory = create_stressed_case(seed, is_healthy=True).write_grid(
        root / "healthy", is_short=True, shortage={}, secondary_cost_scale=0
    )
    if (outcome := solve_directory(directory)).error:
        return [f"healthy: {outcome.error}"], []
    iterations = [outcome.summary["master_iterations"]] if outcome.summary["unserved_mw"] else []
    try:
        oracle = solve_monolithic_grid(read_grid_directory(directory, process_count=1))
    except IpoptError:
        return [], iterations
    gap = (outcome.summary["objective"] + outcome.summary["penalty_cost"]) / (
        oracle.objective + oracle.penalty_cost
    ) - 1
    return [f"healthy: the cost is {gap:.2e} above Ipopt's"] if gap > _COST_TOLERANCE else [], iterations


def check_seed(seed, release, has_pocket, has_fixed_bus):
    with tempfile.TemporaryDirectory() as directory:
        if has_pocket:
            return check_rules(Path(directory), create_pocket_case(seed, has_fixed_bus=has_fixed_bus), release)
        first = check_rules(Path(directory), create_stressed_case(seed), release)
        second = compare_with_oracle(Path(directory), seed)
    return first[0] + second[0], first[1] + second[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs=2, default=(0, 100), metavar=("START", "END"))
    parser.add_argument("--release", help="the Python of another version, which solves each case that fails")
    parser.add_argument("--pockets", action="store_true", help="up to eight buses with distant congestion; no Ipopt")
    parser.add_argument("--fixed-bus", action="store_true", help="the pockets' network has a bus at its voltage limits")
    parser.add_argument("--processes", type=int)
    arguments, iterations, failure_count = parser.parse_args(), [], 0
    load_kernels()
    with ProcessPoolExecutor(arguments.processes) as executor:
        seeds = range(*arguments.seeds)
        options = {"release": arguments.release, "has_pocket": arguments.pockets, "has_fixed_bus": arguments.fixed_bus}
        results = executor.map(partial(check_seed, **options), seeds)
        for seed, (findings, counts) in zip(seeds, results, strict=True):
            iterations, failure_count = iterations + counts, failure_count + bool(findings)
            for finding in findings:
                print(f"{seed}: {finding}", flush=True)
    median, high, largest = np.percentile(iterations or [0], [50, 90, 100])
    print(f"{failure_count} of {len(seeds)} seeds break a rule")
    print(
        f"Iterations of {len(iterations)} results that shed load: p50 {median:.0f}, p90 {high:.0f}, max {largest:.0f}"
    )
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
