"""Time ``grid add`` and the export of every feeder on a new cluster, through the command line alone.

python -m testbed.real_day.grid real --feeders 2400 --forecasts
python -m benchmarks.grid_commands real real/forecasts/144.parquet
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def run_command(*arguments: object) -> tuple[dict, float]:
    """Return the JSON output of a tdopf command, and its duration in seconds."""
    started = time.perf_counter()
    command = [sys.executable, "-m", "tdopf", *map(str, arguments), "--json"]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    return json.loads(output), time.perf_counter() - started


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("forecast", type=Path)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as directory:
        data_option = f"--data-dir={directory}/cluster"
        try:
            status, _ = run_command("cluster", "up", data_option)
            os.environ.update(TDOPF_URL=",".join(status["urls"]), TDOPF_TOKEN=status["token"])
            grid_import, add_seconds = run_command("grid", "add", options.grid_directory)
            print(f"grid add: {add_seconds:.1f} s", flush=True)
            grid = grid_import["grid"]["name"]
            run_command("submit", grid, options.forecast, "--time", "2026-06-21T12:00:00Z", "--wait")
            export, export_seconds = run_command("export", "opendss", grid, "--output", f"{directory}/scripts")
            print(f"export of {len(export['files'])} feeders: {export_seconds:.1f} s")
        finally:
            run_command("cluster", "down", data_option)


if __name__ == "__main__":
    main()
