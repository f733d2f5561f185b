"""The fraction of several hosts' CPU time that was not idle, such as during `benchmarks.batch`.

    python -m benchmarks.host_utilization record > HOST.jsonl       # On each host, until it is stopped.
    python -m benchmarks.host_utilization report START END *.jsonl  # In Unix times, as that benchmark prints them.

Time that a hypervisor has stolen counts as busy, and is also reported by itself.
"""

import argparse
import json
import time
from pathlib import Path
from typing import NoReturn

import numpy as np
import psutil

_SAMPLE_SECONDS = 0.5
_INTERVAL_COUNT = 30


def record_samples() -> NoReturn:
    while True:
        times = psutil.cpu_times()
        print(json.dumps([time.time(), sum(times[:8]), times.idle + times.iowait, times.steal]), flush=True)
        time.sleep(_SAMPLE_SECONDS)


def read_intervals(path: Path, start: float, end: float) -> np.ndarray:
    """Return the total, idle and stolen core-seconds (rows) of equal intervals (columns)."""
    times, *counters = np.array([json.loads(line) for line in path.read_text().splitlines()]).T
    if not times[0] <= start < end <= times[-1]:
        raise SystemExit(f"{path} covers {times[0]:.1f} to {times[-1]:.1f}, not {start} to {end}")
    return np.diff([np.interp(np.linspace(start, end, _INTERVAL_COUNT + 1), times, values) for values in counters])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("record")
    report = commands.add_parser("report")
    report.add_argument("start", type=float)
    report.add_argument("end", type=float)
    report.add_argument("paths", type=Path, nargs="+")
    options = parser.parse_args()
    if options.command == "record":
        record_samples()
    hosts = {str(path): read_intervals(path, options.start, options.end) for path in options.paths}
    for name, (total, idle, stolen) in (hosts | {"all hosts": np.sum(list(hosts.values()), axis=0)}).items():
        timeline = " ".join(f"{percent:3.0f}" for percent in 100 * (1 - idle / total))
        print(f"busy {1 - idle.sum() / total.sum():6.1%}  stolen {stolen.sum() / total.sum():5.1%}  {timeline}  {name}")


if __name__ == "__main__":
    main()
