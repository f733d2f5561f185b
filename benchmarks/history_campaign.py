"""Run the campaign of partitions, failed and slow hosts with any seed and length. Requires root, iproute2 and strace.

    python -m benchmarks.history_campaign OUTPUT_DIR --seed 2 --rounds 5
    python -m benchmarks.history_campaign OUTPUT_DIR --secure 200 --sites

The histories and the nodes' logs remain in OUTPUT_DIR. The exit status is 1 on a violation or a gap in the coverage.
"""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

from testbed.history.campaign import run_campaign
from testbed.history.client_checks import count_final_statuses
from testbed.history.coverage import find_coverage_gaps
from testbed.history.faults import SLOW_FAULTS, Scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="how often each kind of fault is injected")
    parser.add_argument("--hosts", type=int, choices=(3, 5), default=3, help="each has a replica")
    parser.add_argument("--sites", action="store_true", help="five hosts: two sites and a witness")
    parser.add_argument("--slow", choices=list(SLOW_FAULTS), help="inject only a slow link or disk")
    parser.add_argument("--part", type=int, choices=(0, 1), help="inject half of the faults, as one test does")
    parser.add_argument("--secure", type=int, default=0, metavar="BUSES", help="a closed loop with N-1 and look-ahead")
    parser.add_argument("--fault", action="append", default=[], help="inject only these faults, in this order")
    options = parser.parse_args()
    part = (0, 1) if options.part is None else (options.part, 2)
    scenario = Scenario(
        5 if options.sites else options.hosts, options.sites, options.slow, *part, options.secure, tuple(options.fault)
    )
    options.output_directory.mkdir(parents=True)
    report = run_campaign(options.output_directory.resolve(), options.seed, scenario, options.rounds)
    gaps = list(find_coverage_gaps(report))
    summary = {
        "status_codes": Counter(str(event.status_code) for events in report.events.values() for event in events),
        "cases": {name: count_final_statuses(events) for name, events in report.events.items()},
        "faults": [f"{fault.name} {fault.url} {fault.started:.1f} {fault.ended:.1f}" for fault in report.faults],
        "backups": len(report.backups),
        "coverage_gaps": gaps,
        "violations": {name: {"count": len(found), "first": found[:5]} for name, found in report.violations.items()},
    }
    print(json.dumps(summary, indent=1))
    sys.exit(bool(report.violations or gaps))


if __name__ == "__main__":
    main()
