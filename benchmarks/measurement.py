"""Percentiles, CPU time and the printed report. Imports nothing from tdopf, so it serves any version of it."""

import json
import math
import multiprocessing
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any, Protocol

import psutil


class ProcessGroup(Protocol):
    def list_processes(self) -> list[psutil.Process]: ...


def sum_cpu_seconds(cluster: ProcessGroup) -> float:
    return _sum_over_processes(cluster, lambda process: sum(process.cpu_times()[:4]))


def read_cpu_clock() -> float:
    """Return the CPU seconds of this process and its running children, such as those of a ``LocalSolver``."""
    # Linux's clock_getcpuclockid(pid), which Python does not expose. psutil's resolution is only 10 ms.
    clock_ids = [(~child.pid << 3) | 2 for child in multiprocessing.active_children() if child.pid]
    return time.process_time() + sum(map(time.clock_gettime, clock_ids))


def sum_memory_gib(cluster: ProcessGroup) -> float:
    """Return the proportional set size, which counts a page that processes share once."""
    return _sum_over_processes(cluster, lambda process: process.memory_full_info().pss) / 2**30


def _sum_over_processes(cluster: ProcessGroup, measure: Callable[[psutil.Process], float]) -> float:
    total = 0.0
    for process in cluster.list_processes():
        with suppress(psutil.NoSuchProcess):
            total += measure(process)
    return total


def summarize_values(values: Iterable[float]) -> dict[str, float]:
    """Return nearest-rank percentiles, which are observed values even when some are infinite."""
    ordered = sorted(values)
    ranks = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    percentiles = {name: ordered[math.ceil(rank * len(ordered)) - 1] for name, rank in ranks.items() if ordered}
    return {"count": len(ordered), **percentiles}


def print_report(report: dict[str, Any], samples: Any, json_path: Path | None) -> None:
    width = max(map(len, report))
    for name, value in report.items():
        entries = value.items() if isinstance(value, dict) else [("", value)]
        print(f"{name:{width}}  " + "  ".join(f"{key} {_format_number(number)}".strip() for key, number in entries))
    if json_path:
        json_path.write_text(json.dumps({"report": report, "samples": samples}, default=vars, indent=1))


def _format_number(number: float) -> str:
    return str(number) if isinstance(number, int) else f"{number:.4g}"
