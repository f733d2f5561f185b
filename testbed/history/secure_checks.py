"""The guarantees about a secure grid's results, recomputed from the downloaded tables and the grid's own files.

Each check yields one message per violation. Unlike `tdopf verify`, none trusts a result's initial state.
"""

import json
import math
from collections.abc import Iterator
from datetime import datetime
from functools import cached_property
from itertools import pairwise

import pyarrow.parquet as pq

from testbed.history.client_checks import CaseHistory, group_cases
from testbed.history.events import Event, History, Operation, split_case_id
from testbed.history.secure_grid import (
    INTERFACE,
    INTERVAL_SECONDS,
    ZONE,
    Battery,
    Row,
    SecureLimits,
    decode_rows,
    select_binding_rows,
)

_POWER_TOLERANCE_MW = 2e-4  # The release check's is 1e-4.
_ENERGY_TOLERANCE = 1e-5  # Of the capacity.
# Of the cost with its penalties. The second applies if the replay has rounded a device differently.
_REPLAY_TOLERANCE, _ROUNDED_REPLAY_TOLERANCE = 1e-4, 1e-2
_MAX_TAP_CHANGE, _MAX_CAPACITOR_CHANGE = 4 * 0.00625, 1.0  # The default move limits, in units of `setting`.
_RESERVE_HOURS = 1.0
_FALLBACK_WARNING = "without its look-ahead plan"
_MIN_GENEROUS_DEADLINE_SECONDS = 600.0


class Result:
    """A published case whose table and files have been read."""

    def __init__(self, case_id: str, case: CaseHistory, history: History) -> None:
        self.case_id, self.case, self._history = case_id, case, history
        self.digests = {event.file_name: event.digest for event in case.select_successes(Operation.READ_FILE)}
        self._rows: dict[str, list[Row]] = {}

    @cached_property
    def summary(self) -> Row:
        return json.loads(self._history.get_blob_path(self.digests["summary.json"]).read_bytes())

    @cached_property
    def forecast_rows(self) -> list[Row]:
        reads = self.case.select_successes(Operation.READ_MERGED_TABLE) or self.case.select_successes(
            Operation.READ_TABLE
        )
        return decode_rows(self._history.get_blob_path(reads[0].digest).read_bytes())

    @property
    def time(self) -> datetime:
        return datetime.fromisoformat(split_case_id(self.case_id)[0])

    def read_rows(self, name: str) -> list[Row]:
        """Return no rows if the result lacks the table."""
        if name not in self._rows:
            digest = self.digests.get(f"{name}.parquet")
            self._rows[name] = pq.read_table(self._history.get_blob_path(digest)).to_pylist() if digest else []
        return self._rows[name]

    def get_stated_values(self, column: str) -> dict[tuple[str, str], float]:
        """Return the forecast's cells of the binding interval, by feeder and element."""
        rows = select_binding_rows(self.forecast_rows)
        return {(row.get("feeder", ""), row["element"]): row[column] for row in rows if column in row}

    def get_outputs_mw(self) -> dict[int, float]:
        return {row["gen"]: row["p_mw"] for row in self.read_rows("generators")}

    def get_battery_states(self) -> dict[tuple[str, str], tuple[float, float]]:
        """Return each battery's kWh at the interval's start and its kW, by feeder and element."""
        outputs_mw = self.get_outputs_mw()
        return {(row["feeder"], row["element"]): (row["stored_kwh"], row["p_kw"]) for row in self.read_rows("ders")} | {
            ("", f"gen.{row['gen']}"): (row["stored_kwh"], outputs_mw[row["gen"]] * 1e3)
            for row in self.read_rows("batteries")
        }


Results = dict[str, Result]


def collect_results(cases: dict[str, CaseHistory], history: History) -> Results:
    """``check_durability`` reports a published case that was not read back."""
    return {
        case_id: Result(case_id, case, history)
        for case_id, case in cases.items()
        if case.is_published and case.select_successes(Operation.READ_INFO)
    }


def iterate_successions(results: Results) -> Iterator[tuple[Result, Result, float]]:
    """Yield each result with the last revision of the preceding published time, and the intervals between them."""
    revisions: dict[datetime, list[Result]] = {}
    for case_id in sorted(results):
        revisions.setdefault(results[case_id].time, []).append(results[case_id])
    for (earlier_time, earlier), (time, later) in pairwise(revisions.items()):
        yield from ((each, earlier[-1], (time - earlier_time).total_seconds() / INTERVAL_SECONDS) for each in later)


def _has_origin(result: Result, previous: Result) -> bool:
    """Return whether the initial state of ``result`` has exactly the outputs and device settings of ``previous``."""
    rows = reversed(result.read_rows("initial_state"))  # The rows of the plan's terms are last, and repeat names.
    state = {(row["feeder"] or "", row["element"]): row for row in rows}
    expected = {("", f"gen.{row}", "p_mw"): mw for row, mw in previous.get_outputs_mw().items()}
    expected |= {(row["feeder"], row["element"], "p_kw"): row["p_kw"] for row in previous.read_rows("ders")}
    expected |= {(row["feeder"], row["element"], "setting"): row["setting"] for row in previous.read_rows("devices")}
    return all(state.get(key[:2], {}).get(key[2]) == value for key, value in expected.items())


def check_origins(results: Results) -> Iterator[str]:
    """A forecast starts from the last published result: no failed case, study or replaced revision leaves a trace."""
    for result, previous, _ in iterate_successions(results):
        if not _has_origin(result, previous):
            yield f"the initial state of {result.case_id} does not have the setpoints of {previous.case_id}"


def check_ramps(results: Results, limits: SecureLimits) -> Iterator[str]:
    for result, previous, interval_count in iterate_successions(results):
        measured_mw, in_service = map(result.get_stated_values, ("measured_p_mw", "in_service"))
        outputs_mw, previous_mw = result.get_outputs_mw(), previous.get_outputs_mw()
        for row, ramp_mw in limits.ramp_mw.items():
            key = ("", f"gen.{row}")
            origin_mw, count = (measured_mw[key], 1.0) if key in measured_mw else (previous_mw[row], interval_count)
            if not in_service.get(key, True):
                origin_mw, count = 0.0, 0.0
            if abs(outputs_mw[row] - origin_mw) > count * ramp_mw + _POWER_TOLERANCE_MW:
                yield f"gen.{row} ramps from {origin_mw} to {outputs_mw[row]} MW in {result.case_id}, with {count=}"


def check_device_moves(results: Results) -> Iterator[str]:
    """No forecast of the workload states a device's setting."""
    for result, previous, _ in iterate_successions(results):
        for row, origin in zip(result.read_rows("devices"), previous.read_rows("devices"), strict=True):
            limit = _MAX_TAP_CHANGE if row["element"].startswith("transformer.") else _MAX_CAPACITOR_CHANGE
            if abs(row["setting"] - origin["setting"]) > limit + 1e-9:
                yield f"{row} of {result.case_id} has moved from {origin['setting']}"


def _advance_energy(battery: Battery, stored_kwh: float, p_kw: float, interval_count: float) -> float:
    drawn_kw = p_kw / battery.efficiency if p_kw > 0 else p_kw * battery.efficiency
    return stored_kwh - drawn_kw * interval_count * INTERVAL_SECONDS / 3600


def check_energy(results: Results, limits: SecureLimits) -> Iterator[str]:
    """A battery starts with the energy that its last setpoint has left, and has enough for its setpoint and award."""
    for result, previous, interval_count in iterate_successions(results):
        stated_kwh = result.get_stated_values("stored_kwh")
        states, previous_states = result.get_battery_states(), previous.get_battery_states()
        awards_kw = {("", f"gen.{row['gen']}"): 1e3 * row["reserve_mw"] for row in result.read_rows("reserves")}
        for key, battery in limits.batteries.items():
            tolerance_kwh = _ENERGY_TOLERANCE * battery.capacity_kwh
            carried_kwh = _advance_energy(battery, *previous_states[key], interval_count)
            expected_kwh = stated_kwh.get(key, min(max(carried_kwh, battery.floor_kwh), battery.capacity_kwh))
            if abs(states[key][0] - expected_kwh) > tolerance_kwh:
                yield f"{key} starts {result.case_id} with {states[key][0]} kWh; expected {expected_kwh}"
            final_kwh = _advance_energy(battery, expected_kwh, states[key][1], 1.0)
            if not battery.floor_kwh - tolerance_kwh <= final_kwh <= battery.capacity_kwh + tolerance_kwh:
                yield f"{key} ends {result.case_id} with {final_kwh} kWh, outside the range of {battery}"
            usable_kwh = min(expected_kwh, final_kwh) - battery.floor_kwh
            if awards_kw.get(key, 0.0) * _RESERVE_HOURS / battery.efficiency > usable_kwh + 2 * tolerance_kwh:
                yield f"{key} holds {awards_kw.get(key)} kW of reserve in {result.case_id}, with {usable_kwh} kWh"


def check_requirements(results: Results, limits: SecureLimits) -> Iterator[str]:
    """The forecast's reserve is held within the headroom or reported short, and its interface limit holds."""
    for case_id, result in results.items():
        outputs_mw = result.get_outputs_mw()
        awards_mw = {row["gen"]: row["reserve_mw"] for row in result.read_rows("reserves")}
        for row, award_mw in awards_mw.items():
            if outputs_mw[row] + award_mw > limits.p_max_mw[row] + _POWER_TOLERANCE_MW:
                yield f"the award of gen.{row} in {case_id}, {award_mw} MW, exceeds its headroom"
        shortfall_mw = result.get_stated_values("requirement_mw").get(("", ZONE), 0.0) - sum(awards_mw.values())
        if shortfall_mw > result.summary["reserve_shortfall_mw"] + 10 * _POWER_TOLERANCE_MW:
            yield f"{case_id} lacks {shortfall_mw} MW of reserve, and reports {result.summary['reserve_shortfall_mw']}"
        (flow_mw,) = [row["p_mw"] for row in result.read_rows("interfaces")]
        if flow_mw > result.get_stated_values("flow_max_mw").get(("", INTERFACE), math.inf) + _POWER_TOLERANCE_MW:
            yield f"the interface of {case_id} carries {flow_mw} MW, above the forecast's flow_max_mw"


def check_shortages(results: Results) -> Iterator[str]:
    """The table, the summary and the case's record state the same shed load, and such a result is degraded."""
    for case_id, result in results.items():
        summary, record = result.summary, result.case.final_record or result.summary
        shed_mw = sum(row["p_mw"] for row in result.read_rows("shedding"))
        if any(abs(each["unserved_mw"] - shed_mw) > _POWER_TOLERANCE_MW for each in (summary, record)):
            yield f"{case_id} sheds {shed_mw} MW, and reports {summary['unserved_mw']} and {record['unserved_mw']}"
        if (shed_mw or summary["reserve_shortfall_mw"]) and not summary["degraded"]:
            yield f"{case_id} sheds load or lacks reserve, but is not degraded"


def check_security_reports(results: Results, limits: SecureLimits) -> Iterator[str]:
    """A result lists every selected outage, and has its own report from the moment that it is visible."""
    outages = {f"gen.{row}" for row in limits.p_max_mw if row != limits.largest_row}
    outages |= {f"branch.{row}" for row in range(1, limits.branch_count + 1)}
    for case_id, result in results.items():
        rows, violations = result.read_rows("security_outages"), result.read_rows("security_violations")
        tripped = {element for (_, element), value in result.get_stated_values("in_service").items() if not value}
        if sorted(listed := [row["outage"] for row in rows]) != sorted(outages - tripped):
            yield f"the outages of {case_id} differ from the selected ones in {(outages - tripped) ^ set(listed)}"
        is_unresolved = any(row["status"] == "not_converged" for row in rows) or not all(
            row["is_priced"] for row in violations
        )
        statuses = {result.summary["security"], (result.case.final_record or result.summary)["security"]}
        if len(statuses) > 1 or None in statuses or (is_unresolved and statuses != {"unresolved"}):
            yield f"{case_id} has the security {statuses}; its tables are {'' if is_unresolved else 'not '}unresolved"
        for read in result.case.select_successes(Operation.READ_REPORT):
            values = [row["value"] for row in read.body["violations"]]
            is_own = read.body["status"] == "completed" and read.body["summary"]["outage_count"] == len(rows)
            if not is_own or values != [row["value"] for row in violations[:100]]:
                yield f"{read.url} gave a report at {read.started} that is not that of {case_id}: {read.body['status']}"


def check_plan_reports(results: Results) -> Iterator[str]:
    """A result with advisory intervals has its plan, or else a warning with the reason."""
    for case_id, result in results.items():
        has_plan = result.summary["look_ahead_minutes"] > 0
        has_warning = any(_FALLBACK_WARNING in warning for warning in result.summary["warnings"])
        if has_plan + has_warning != (select_binding_rows(result.forecast_rows) != result.forecast_rows):
            yield f"{case_id} has {has_plan=} and {has_warning=}"
        if has_plan != ("plan.parquet" in result.digests):
            yield f"{case_id} has {has_plan=} and the files {sorted(result.digests)}"


def check_lost_intervals(cases: dict[str, CaseHistory], studies: dict[str, CaseHistory]) -> Iterator[str]:
    """A plan never loses an interval: a failed forecast fails without its advisory intervals too, and none is late."""
    for study_id, study in studies.items():
        original = cases.get(original_id := study.submissions[0].replay_of)
        if original and "failed" in original.final_statuses and study.is_published:
            yield f"{original_id} failed, but {study_id} is published from the same state without its plan"
    for case_id, case in cases.items():
        record = case.final_record or {}
        if record.get("status") == "missed_deadline" and record["deadline_seconds"] >= _MIN_GENEROUS_DEADLINE_SECONDS:
            yield f"{case_id} missed a deadline of {record['deadline_seconds']} s"
        if (record.get("reason") or "").startswith(("internal error", "release check failed")):
            yield f"{case_id} failed: {record['reason']}"


def check_contributed_limits(results: Results) -> Iterator[str]:
    """Every contribution of the workload curtails its feeder's PV systems."""
    for case_id, result in results.items():
        for read in result.case.select_successes(Operation.READ_SETPOINTS):
            pv_kw = sum(der["p_kw"] for der in read.body["ders"] if der["element"].startswith("pvsystem."))
            if read.body["contribution"] == "merged" and pv_kw > 1e3 * _POWER_TOLERANCE_MW:
                yield f"the rows of {read.feeder} are merged in {case_id}, but its PV systems deliver {pv_kw} kW"


def check_series(events: list[Event], results: Results) -> Iterator[str]:
    """A series has one row of every time that was published before the read, with its newest revision's values."""
    for read in events:
        if read.operation is not Operation.READ_SERIES or not read.is_success:
            continue
        description = f"the series of {read.element} on {read.url} at {read.started}"
        case_ids = {row["forecast_time"]: row["case_id"] for row in read.body["rows"]}
        if [row["forecast_time"] for row in read.body["rows"]] != sorted(case_ids):
            yield f"{description} repeats a time, or is not in order"
        for row in read.body["rows"]:
            result = results.get(row["case_id"])
            if not result or result.get_outputs_mw()[int(read.element.removeprefix("gen."))] != row["p_mw"]:
                yield f"{description} has a value that {row['case_id']} has not published"
        for case_id, result in results.items():
            is_expected = case_id >= read.forecast_time and result.case.final_before < read.started
            if is_expected and case_ids.get(split_case_id(case_id)[0], "") < case_id:
                yield f"{description} lacks {case_id}"


def check_replays(results: Results, studies: dict[str, CaseHistory], study_results: Results) -> Iterator[str]:
    """The replay of a published forecast is published, from the same state and plan, at the same cost."""
    for study_id, study in studies.items():
        if not (original := results.get(study.submissions[0].replay_of)):
            continue
        if not (replay := study_results.get(study_id)):
            yield f"the replay {study_id} of {original.case_id} ended as {study.final_record}"
        elif replay.digests["initial_state.parquet"] != original.digests["initial_state.parquet"]:
            yield f"the replay {study_id} has another initial state than {original.case_id}"
        else:
            has_same_devices = replay.read_rows("devices") == original.read_rows("devices")
            costs = [each.summary["objective"] + each.summary["penalty_cost"] for each in (original, replay)]
            if not math.isclose(*costs, rel_tol=_REPLAY_TOLERANCE if has_same_devices else _ROUNDED_REPLAY_TOLERANCE):
                yield f"{original.case_id} and its replay {study_id} cost {costs} $/h, with {has_same_devices=}"


def check_study_origins(results: Results, study_results: Results) -> Iterator[str]:
    """A single study starts from a result that was ``latest`` between its submission and its end."""
    for study_id, study in study_results.items():
        if study.case.submissions[0].replay_of:
            continue
        earlier_ids = [key for key, result in results.items() if result.case.final_before < study.case.submitted_after]
        candidates = [
            result
            for case_id, result in results.items()
            if case_id >= max(earlier_ids, default="") and result.case.final_after < study.case.final_before
        ]
        if not any(_has_origin(study, result) for result in candidates):
            yield f"{study_id} starts from none of {[result.case_id for result in candidates]}"


def iterate_secure_checks(
    history: History, study_history: History, limits: SecureLimits
) -> Iterator[tuple[str, Iterator[str]]]:
    events = history.read_events()
    cases, studies = group_cases(events), group_cases(study_history.read_events())
    studies = {key: study for key, study in studies.items() if study.submissions and "." not in key}  # No batch's.
    results, study_results = collect_results(cases, history), collect_results(studies, study_history)
    yield "contributed_limits", check_contributed_limits(results)
    yield "device_moves", check_device_moves(results)
    yield "energy", check_energy(results, limits)
    yield "lost_intervals", check_lost_intervals(cases, studies)
    yield "origins", check_origins(results)
    yield "plan_reports", check_plan_reports(results)
    yield "ramps", check_ramps(results, limits)
    yield "replays", check_replays(results, studies, study_results)
    yield "requirements", check_requirements(results | study_results, limits)
    yield "security_reports", check_security_reports(results | study_results, limits)
    yield "series", check_series(events, results)
    yield "shortages", check_shortages(results | study_results)
    yield "study_origins", check_study_origins(results, study_results)
