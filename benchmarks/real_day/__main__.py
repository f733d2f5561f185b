"""The real day: 288 forecasts of a PGLib network with public feeders, PV, batteries and wind at negative offers.

    python -m benchmarks.real_day --feeders 2400
    python -m benchmarks.real_day --secure --feeders 2400
    python -m benchmarks.real_day --as-found --feeders 100 --case rts_gmlc
    python -m benchmarks.real_day --feeders 200 --case case2312_goc --local --hours 6-8 17.5-19
    PYTHONPATH=OTHER_CHECKOUT/src python -m benchmarks.real_day

The as-found day has the feeders' own ratings, 0.95-1.05 pu, emergency limits, load shedding, six more utility models,
a line outage and a generator trip. The secure day adds N-1 security, a reserve, interface limits, one hour of
look-ahead and 100 operators' contributions, and enters midnight from the evening before. Advisory intervals have
forecast errors, and foresee no trip. A result that is cut short, lacks its security, its plan or a contribution, or has
an unpriced overload, counts as infinite latency. For the costs and the outages without a power flow of the plain
optimum, run the day with --local --screen instead of --security.

Ramp limits, device positions and stored energy are carried from each result to the next forecast; batteries are idle
after a failure. Each range of hours starts cold, on a new cluster. A forecast that is not published counts as infinite
latency and iterations, and makes the exit status 1. The last form measures another version's cluster.

Each forecast's line has its latency, the seconds of the work after its publication, for which the next forecast waits,
the CPU time of its whole interval, and its objective and penalties.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from benchmarks.measurement import print_report, summarize_values
from benchmarks.real_day import security
from testbed.real_day.devices import DeviceCounter
from testbed.real_day.forecasts import INTERVAL_COUNT, INTERVALS_PER_HOUR, RealDay, format_forecast_time

_GRID_OPTIONS = ("feeders", "case", "seed", "load_floor", "secondary_cost_scale", "month")
_MAX_LISTED_FAILURES, _MAX_REASON_LENGTH = 6, 130
_SECURE_LOOK_AHEAD_MINUTES, _SECURE_LEAD_IN_HOURS, _SECURE_CONTRIBUTION_COUNT = 60, 3.0, 100
_STOP_WARNING = "the solve was cut short"  # Not imported, so that earlier versions can be measured.
# Whether the preceding interval and the present one shed load.
_SHORTAGE_STEPS = {"new": (False, True), "continuing": (True, True), "ended": (True, False)}


@dataclass
class Sample:
    time: str
    is_cold: bool  # No earlier forecast of its range was published.
    elapsed_seconds: float
    core_seconds: float
    reason: str
    summary: dict[str, Any] = field(default_factory=dict)  # Empty unless published.
    operations: dict[str, int] = field(default_factory=dict)
    phase_seconds: dict[str, float] = field(default_factory=dict)
    unpriced_counts: dict[str, int] | None = None  # Of the violations after outages, by unit.
    lacks_plan: bool = False  # It has advisory intervals, but was published without a plan.
    stored_mwh: float = 0.0  # In all batteries, after the interval.
    is_lead_in: bool = False  # It only leads to the measured intervals.
    follows_trip: bool = False  # An outage begins with it, which no earlier forecast has announced.
    excluded_count: int = 0  # Of its contributions.
    settling_seconds: float = 0.0  # Of the work between its publication and the next forecast.

    @property
    def is_cut_short(self) -> bool:
        return any(text.startswith(_STOP_WARNING) for text in self.summary.get("warnings", ()))

    @property
    def latency_seconds(self) -> float:
        is_whole = self.summary and not security.is_fallback(self.summary) and "MVA" not in (self.unpriced_counts or ())
        return (
            self.elapsed_seconds
            if is_whole and not (self.lacks_plan or self.is_cut_short or self.excluded_count)
            else math.inf
        )

    @property
    def iteration_count(self) -> float:
        return self.summary.get("master_iterations", math.inf)

    @property
    def unserved_mw(self) -> float:
        return self.summary.get("unserved_mw", 0.0)


def parse_hours(text: str) -> range:
    start, stop = (round(float(hour) * INTERVALS_PER_HOUR) for hour in text.split("-"))
    if not 0 <= start < stop <= INTERVAL_COUNT:
        raise argparse.ArgumentTypeError(f"expected START-END with 0 <= START < END <= 24, got {text!r}")
    return range(start, stop)


def write_grid(directory: Path, options: argparse.Namespace) -> None:
    """Write the grid with this checkout's tdopf, whichever version PYTHONPATH selects for the measurement."""
    values = {name.replace("_", "-"): getattr(options, name) for name in _GRID_OPTIONS}
    arguments = [f"--{name}={value}" for name, value in values.items() if value is not None]
    arguments += ["--as-found"] * options.as_found + ["--without-shortage"] * options.without_shortage
    arguments += ["--reserves"] * options.reserves + ["--interfaces"] * options.interfaces
    arguments += ["--security"] * options.security
    root = Path(__file__).resolve().parents[2]
    environment = os.environ | {"PYTHONPATH": f"{root}:{root / 'src'}"}
    subprocess.run([sys.executable, "-m", "testbed.real_day", directory, *arguments], env=environment, check=True)


def open_driver(directory: Path, options: argparse.Namespace) -> AbstractContextManager:
    if options.local:
        from benchmarks.real_day import local

        return local.open_driver(directory, options.processes, options.screen)
    from benchmarks.real_day import cluster

    return cluster.open_driver(directory, options.processes, options.set)


def run_intervals(
    driver: Any,
    day: RealDay,
    indices: range,
    look_ahead_minutes: int = 0,
    error_scale: float = 1.0,
    lead_in_count: int = 0,
    contribution_count: int = 0,
) -> Iterator[Sample]:
    devices, is_cold = DeviceCounter(), True
    for index in range(indices.start - lead_in_count, indices.stop):
        forecast_time = format_forecast_time(index)
        merged_count = contribution_count
        if contribution_count and hasattr(driver, "contribute_rows"):
            driver.contribute_rows(day.encode_contributions(index, contribution_count), forecast_time)
            merged_count = 0
        table = day.encode_forecast(index, look_ahead_minutes, error_scale, merged_count)
        outcome = driver.solve_forecast(table, forecast_time)
        sample = Sample(forecast_time[11:16], is_cold, outcome.elapsed_seconds, outcome.core_seconds, outcome.reason)
        if outcome.files:
            is_cold = False
            sample.phase_seconds, sample.excluded_count = outcome.phase_seconds, outcome.excluded_count
            sample.settling_seconds = outcome.settling_seconds
            sample.summary = json.loads(outcome.files["summary.json"])
            sample.unpriced_counts = security.count_unpriced_violations(outcome.files)
            sample.operations = devices.count_operations(outcome.files["devices.parquet"])
            sample.lacks_plan = look_ahead_minutes > 0 and not sample.summary.get("look_ahead_minutes")
            day.advance_storage(outcome.files["ders.parquet"])
        sample.follows_trip = day.has_new_outage(index)
        sample.stored_mwh, sample.is_lead_in = day.stored_kwh.sum() / 1e3, index < indices.start
        print(format_sample(sample), flush=True)
        yield sample


def format_sample(sample: Sample) -> str:
    details = sample.reason or (
        f"+{sample.settling_seconds:.1f} s {sample.core_seconds:4.0f} core-s  {sample.iteration_count:4} iterations  "
        f"{sample.summary['objective']:.2f}+{sample.summary.get('penalty_cost', 0.0):.0f} $/h  "
        f"{sample.operations.get('tap steps', 0)} tap steps  {' '.join(sample.summary['solve_path'])}"
    )
    if sample.lacks_plan:
        details += "  " + next(text for text in sample.summary["warnings"] if "plan" in text)[: 2 * _MAX_REASON_LENGTH]
    details += "  cut short" * sample.is_cut_short + f"  {sample.excluded_count} excluded" * bool(sample.excluded_count)
    if sample.unserved_mw:
        details += f"  {sample.unserved_mw:.2f} MW shed"
    if counts := sample.summary.get("security_details"):
        unpriced = "".join(f", {count} unpriced in {unit}" for unit, count in (sample.unpriced_counts or {}).items())
        details += f"  {sample.summary['security']}: {counts['penalty_cost']:.0f} $/h, "
        details += f"{counts['unsolved_count']} without a power flow{unpriced}"
    return f"{sample.time} {sample.elapsed_seconds:7.2f} s  {details}"


def summarize_samples(samples: Sequence[Sample]) -> dict[str, Any]:
    cold, warm = ([sample for sample in samples if sample.is_cold == is_cold] for is_cold in (True, False))
    published = [sample for sample in samples if sample.summary]
    infeasible_count = sum("infeasible:" in sample.reason for sample in samples)
    counts = {"submitted": len(samples), "published": len(published), "called infeasible": infeasible_count}
    if any(
        sample.lacks_plan or sample.summary["look_ahead_minutes"]
        for sample in published
        if "look_ahead_minutes" in sample.summary
    ):
        counts["without their plan"] = sum(sample.lacks_plan for sample in published)
    counts["cut short"] = sum(sample.is_cut_short for sample in published)
    counts["with exclusions"] = sum(bool(sample.excluded_count) for sample in published)
    report: dict[str, Any] = {"forecasts": counts}
    report["cost, $"] = {
        name: sum(sample.summary.get(name, 0.0) for sample in published) / INTERVALS_PER_HOUR
        for name in ("objective", "penalty_cost")
    }
    report["stored MWh at the end"] = samples[-1].stored_mwh
    for kind, group in (("warm", warm), ("cold", cold)):
        report[f"{kind} latency, s"] = summarize_values(sample.latency_seconds for sample in group)
        report[f"{kind} iterations"] = summarize_values(sample.iteration_count for sample in group)
    if trips := [sample for sample in warm if sample.follows_trip]:
        report["warm latency after a trip, s"] = {sample.time: sample.latency_seconds for sample in trips}
    for phase in dict.fromkeys(phase for sample in warm for phase in sample.phase_seconds):
        seconds = (sample.phase_seconds[phase] for sample in warm if phase in sample.phase_seconds)
        report[f"warm phase: {phase}, s"] = summarize_values(seconds)
    if any(sample.unserved_mw for sample in samples):
        report["unserved MWh"] = sum(sample.unserved_mw for sample in samples) / INTERVALS_PER_HOUR
        steps = [(last, sample) for last, sample in pairwise(samples) if not sample.is_cold]
        for kind, states in _SHORTAGE_STEPS.items():
            group = [sample for last, sample in steps if (last.unserved_mw > 0, sample.unserved_mw > 0) == states]
            report[f"iterations of {kind} shortages"] = summarize_values(sample.iteration_count for sample in group)
    if screened := [sample for sample in published if sample.summary.get("security")]:
        report |= security.summarize_security(
            [sample.summary for sample in screened], [sample.unpriced_counts for sample in screened]
        )
    report["core-seconds per warm interval"] = summarize_values(sample.core_seconds for sample in warm)
    report["work after a publication, s"] = summarize_values(sample.settling_seconds for sample in published)
    report["warm starts abandoned"] = sum(not sample.summary["warm_started"] for sample in warm if sample.summary)
    operations: Counter[str] = Counter()
    for sample in published:
        operations.update(sample.operations)
    report |= operations
    report["results in which no device moved"] = sum(
        not any(sample.operations.values()) for sample in published if sample.operations
    )
    if held := [sample.summary["held_device_count"] for sample in published if "held_device_count" in sample.summary]:
        report["held devices"] = {"results": sum(map(bool, held)), "total": sum(held), "max": max(held)}
    return report


def print_failures(samples: Sequence[Sample]) -> None:
    failures = [sample for sample in samples if not sample.summary]
    for sample in failures[:_MAX_LISTED_FAILURES]:
        print(f"failed at {sample.time}: {sample.reason[:_MAX_REASON_LENGTH]}")
    if others := failures[_MAX_LISTED_FAILURES:]:
        print(f"{len(others)} more failures, from {others[0].time} to {others[-1].time}, are listed above")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--feeders", type=int, default=200)
    parser.add_argument("--as-found", action="store_true", help="run the as-found day")
    parser.add_argument("--without-shortage", action="store_true", help="omit the as-found day's [shortage]")
    parser.add_argument(
        "--secure",
        action="store_true",
        help="--as-found --security --reserves --interfaces --look-ahead 60 --contributions 100, and from "
        "midnight --lead-in 3",
    )
    parser.add_argument("--look-ahead", type=int, metavar="MINUTES", help="the horizon of the advisory intervals")
    parser.add_argument("--contributions", type=int, metavar="COUNT", help="of the feeders whose operators send rows")
    parser.add_argument("--deadline", type=float, default=90.0, metavar="SECONDS", help="of each forecast on a cluster")
    parser.add_argument("--forecast-error", type=float, default=1.0, metavar="SCALE", help="of those; 0 is exact")
    parser.add_argument("--lead-in", type=float, metavar="HOURS", help="start this much earlier; reported apart")
    parser.add_argument("--security", action="store_true", help="secure every branch and generator outage")
    parser.add_argument("--screen", action="store_true", help="with --local: report the excesses of an unsecured day")
    parser.add_argument("--reserves", action="store_true", help="hold spinning reserve for the largest unit")
    parser.add_argument("--interfaces", action="store_true", help="limit the imports of up to four areas")
    parser.add_argument("--case", help="rts_gmlc or a PGLib case; default: case2000_goc or case10192_epigrids, by size")
    parser.add_argument("--month", type=int, help="of rts_gmlc's series: 1, 4, 8 or 10; default 8")
    parser.add_argument("--grid-dir", type=Path, help="keep the grid here; if it exists, use it as it is")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--load-floor", type=float, help="the constant fraction of the transmission load; default 0")
    parser.add_argument("--secondary-cost-scale", type=float, help="default: the grid setting's default")
    parser.add_argument("--hours", type=parse_hours, nargs="+", default=[range(INTERVAL_COUNT)], metavar="START-END")
    parser.add_argument("--local", action="store_true", help="solve with LocalSolver, without a cluster or a deadline")
    parser.add_argument("--processes", type=int, help="workers or local processes; default: one per core")
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.NAME=VALUE", help="a cluster setting")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every sample to FILE")
    options = parser.parse_args()
    if options.secure:
        options.as_found = options.security = options.reserves = options.interfaces = True
    if options.look_ahead is None:
        options.look_ahead = _SECURE_LOOK_AHEAD_MINUTES * options.secure
    if options.contributions is None:
        options.contributions = _SECURE_CONTRIBUTION_COUNT * options.secure
    if options.screen and (options.security or not options.local):
        parser.error("--screen needs --local, and excludes --security and --secure")

    samples: list[Sample] = []
    with tempfile.TemporaryDirectory(prefix="tdopf-benchmark-") as temporary:
        directory = options.grid_dir or Path(temporary)
        if not (directory / "grid.toml").exists():
            write_grid(directory, options)
        for indices in options.hours:
            default_hours = _SECURE_LEAD_IN_HOURS * (options.secure and indices.start == 0)
            lead_in_count = round(INTERVALS_PER_HOUR * (default_hours if options.lead_in is None else options.lead_in))
            with open_driver(directory, options) as driver:
                day, driver.deadline_seconds = RealDay(directory), options.deadline
                samples += run_intervals(
                    driver,
                    day,
                    indices,
                    options.look_ahead,
                    options.forecast_error,
                    lead_in_count,
                    options.contributions,
                )
    print()
    print_failures(samples)
    report = summarize_samples([sample for sample in samples if not sample.is_lead_in])
    if lead_in := [sample for sample in samples if sample.is_lead_in]:
        report["lead-in"] = summarize_samples(lead_in)["forecasts"]
    print_report(report, samples, options.json)
    sys.exit(not all(sample.summary for sample in samples))


if __name__ == "__main__":
    main()
