"""Look-ahead in seeded closed loops on small grids with exact forecasts, against no look-ahead and against Ipopt.

    python -m benchmarks.closed_loops --first-seed 1000 --count 500

Ipopt runs only where the loop with look-ahead fails or sheds load. The exit status is 1 if any loop misses a target.
`--trace` prints each interval of the first seed instead.
"""

import argparse
import json
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tdopf.cpu import count_cores
from tdopf.formats.result.files import decode_table
from testbed.closed_loop.loops import Comparison, compare_loops, run_loop
from testbed.closed_loop.scenarios import create_scenario


def compare_seed(seed: int) -> Comparison:
    with tempfile.TemporaryDirectory() as name:
        return compare_loops(create_scenario(seed, Path(name)))


def print_interval(index: int, outcome: dict[str, bytes] | Exception) -> None:
    if isinstance(outcome, Exception):
        print(index, outcome)
        return
    columns = (("generators", "p_mw"), ("ders", "p_kw"), ("ders", "stored_kwh"), ("buses", "price_per_mwh"))
    values = (decode_table(outcome[f"{table}.parquet"])[name].to_numpy().round(3).tolist() for table, name in columns)
    summary = json.loads(outcome["summary.json"])
    print(index, *values, *summary["solve_path"], *summary["warnings"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--trace", action="store_true")
    options = parser.parse_args()
    if options.trace:
        with tempfile.TemporaryDirectory() as name:
            run_loop(
                create_scenario(options.first_seed, Path(name)), has_advisory=True, observe_interval=print_interval
            )
        return
    with ProcessPoolExecutor(count_cores()) as pool:
        results = list(pool.map(compare_seed, range(options.first_seed, options.first_seed + options.count)))
    for each in results:
        if misses := each.list_misses():
            print(f"seed {each.seed} {each.offsets}: {'; '.join(misses)}: {each.planned}, cost ratio {each.cost_ratio}")
    for name in ("planned", "myopic"):
        loops = [getattr(each, name) for each in results]
        counts = {
            key: sum(len(getattr(each, key)) for each in loops)
            for key in ("failed", "shedding", "unplanned", "rejected")
        }
        print(f"{name}: intervals {counts}; highest price {max(each.largest_price for each in loops):.0f} $/MWh")
    ratios = sorted(each.cost_ratio for each in results if each.cost_ratio)
    print(f"cost ratio of {len(ratios)} loops: median {ratios[len(ratios) // 2]:.5f}, highest {ratios[-1]:.5f}")
    print("loops that Ipopt cannot serve either:", sum(each.is_servable is False for each in results))
    print("loops with a miss:", dict(misses := Counter(name for each in results for name in each.list_misses())))
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
