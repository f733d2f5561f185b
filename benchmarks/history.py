"""Record what clients send to any cluster and receive from it, and check the record against every guarantee.

    python -m benchmarks.history GRID_DIR HISTORY_DIR reference            # adds the grid; inject no faults yet
    python -m benchmarks.history GRID_DIR HISTORY_DIR record --seconds 300 # inject faults meanwhile, and end them
    python -m benchmarks.history GRID_DIR HISTORY_DIR check AUDIT_LOG...   # every coordinator's audit.jsonl*

GRID_DIR is from `tdopf generate`, with a name that the cluster does not have. The cluster is given by TDOPF_URL,
TDOPF_TOKEN (admin) and TDOPF_CA_FILE. Inject no faults on the recording machine. `check` exits with 1 on a violation.
"""

import argparse
import json
import os
import sys
import time
import tomllib
from pathlib import Path

from tdopf.client import Client
from tdopf.formats.grid.directory import read_grid_directory
from testbed.history.checker import find_violations, summarize_history
from testbed.history.events import History
from testbed.history.recorder import Recorder
from testbed.history.result_checks import read_audit_rounds
from testbed.stored_energy import add_stored_energy


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("grid_directory", type=Path)
    parser.add_argument("history_directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("reference")
    record = commands.add_parser("record")
    record.add_argument("--seconds", type=float, default=300.0)
    record.add_argument("--seed", type=int, default=1)
    check = commands.add_parser("check")
    check.add_argument("audit_logs", type=Path, nargs="+")
    check.add_argument(
        "--outage", type=float, nargs=2, action="append", default=[], help="Unix times between which no majority was up"
    )
    check.add_argument("--clock-tolerance", type=float, default=2.0, help="seconds by which a deadline may move")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    history = History(options.history_directory)
    grid_name = tomllib.loads((options.grid_directory / "grid.toml").read_text())["name"]
    if options.command == "check":
        rounds = read_audit_rounds(options.audit_logs, grid_name)
        grid = read_grid_directory(options.grid_directory)
        violations = find_violations(history, grid, rounds, options.outage, options.clock_tolerance)
        excerpts = {name: {"count": len(messages), "first": messages[:5]} for name, messages in violations.items()}
        print(json.dumps(summarize_history(history, rounds) | {"violations": excerpts}, indent=1))
        sys.exit(bool(violations))

    grid = read_grid_directory(options.grid_directory)
    tables = [add_stored_energy(path.read_bytes(), grid) for path in sorted(options.grid_directory.glob("forecasts/*"))]
    urls, token = os.environ["TDOPF_URL"].split(","), os.environ["TDOPF_TOKEN"]
    recorder = Recorder(history, urls, token, grid_name, tables, os.environ.get("TDOPF_CA_FILE"))
    if options.command == "reference":
        with Client() as client:
            client.add_grid(options.grid_directory)
        recorder.record_reference()
    else:
        with recorder.record_load(options.seed):
            time.sleep(options.seconds)
        recorder.record_read_back()


if __name__ == "__main__":
    main()
