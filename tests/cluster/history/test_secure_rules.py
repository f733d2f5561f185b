"""Each rule about a secure grid accepts a correct synthetic history, and reports a violation that is planted in it."""

import io
import json
from copy import deepcopy

import pandas as pd
import pytest

from testbed.history.checker import collect_messages
from testbed.history.events import Event, History, Operation
from testbed.history.secure_checks import iterate_secure_checks
from testbed.history.secure_grid import INTERFACE, ZONE, Battery, SecureLimits, encode_rows

FIRST, FAILED, LAST = (f"2025-01-01T00:{minute}:00Z" for minute in (10, 15, 20))
CORRECTION = f"{LAST}-r1"
STORAGE = {"feeder": "f1", "element": "storage.a"}
BATTERIES = {("", "gen.3"): Battery(10_000.0, 0.0, 1.0), ("f1", "storage.a"): Battery(100.0, 20.0, 0.5)}
LIMITS = SecureLimits({1: 200.0, 2: 60.0, 3: 20.0}, {1: 10.0, 2: 2.0}, 1, 1, BATTERIES)


def build_result(outputs_mw, battery_kwh, storage_kwh, origins_mw):
    summary = {"objective": 900.0, "penalty_cost": 100.0, "unserved_mw": 0.0, "reserve_shortfall_mw": 0.0}
    summary |= {"degraded": False, "security": "overloaded", "look_ahead_minutes": 10.0, "warnings": []}
    origins = [{"feeder": None, "element": f"gen.{row}", "p_mw": mw} for row, mw in enumerate(origins_mw, 1)]
    device = {"feeder": "f1", "element": "capacitor.a", "setting": 1.0}
    return {
        "status": "published",
        "summary": summary,
        "forecast": [
            {"element": ZONE, "requirement_mw": 5.0},
            {"element": INTERFACE, "flow_max_mw": 30.0},
            {"element": "bus.*", "scale": 1.0, "offset_minutes": 5},
        ],
        "report": {"status": "completed", "summary": {"outage_count": 3}, "violations": [{"value": 41.0}]},
        "setpoints": {"contribution": "merged", "ders": [{"element": "pvsystem.a", "p_kw": 0.0}]},
        "tables": {
            "generators": [{"gen": row, "p_mw": mw} for row, mw in enumerate(outputs_mw, 1)],
            "batteries": [{"gen": 3, "stored_kwh": battery_kwh}],
            "ders": [STORAGE | {"p_kw": 30.0, "stored_kwh": storage_kwh}],
            "devices": [device],
            "initial_state": [*origins, STORAGE | {"p_kw": 30.0}, dict(device), {"feeder": None, "element": "gen.1"}],
            "reserves": [{"gen": 2, "reserve_mw": 5.0}],
            "interfaces": [{"p_mw": 30.0}],
            "shedding": [{"p_mw": 0.0}],
            "security_outages": [{"outage": name, "status": "solved"} for name in ("branch.1", "gen.2", "gen.3")],
            "security_violations": [{"value": 41.0, "is_priced": True}],
            "plan": [{"p_mw": 1.0}],
        },
    }


def build_record():
    """The last time has two intervals to ramp, and its correction counts from the first time too."""
    first_mw, last_mw, corrected_mw = [100.0, 50.0, 6.0], [120.0, 46.0, 0.0], [80.0, 54.0, 0.0]
    return {
        FIRST: build_result(first_mw, 5000.0, 50.0, first_mw),
        FAILED: {"status": "failed", "reason": "infeasible"},
        LAST: build_result(last_mw, 4000.0, 40.0, first_mw),
        CORRECTION: build_result(corrected_mw, 4000.0, 40.0, first_mw),
        "study-replay": build_result(last_mw, 4000.0, 40.0, first_mw) | {"replay_of": LAST},
        "study-unplanned": {"status": "failed", "replay_of": FAILED},
        "study-single": build_result(corrected_mw, 4000.0, 35.0, corrected_mw),
        "series": [
            {"forecast_time": FIRST, "case_id": FIRST, "p_mw": 100.0},
            {"forecast_time": LAST, "case_id": CORRECTION, "p_mw": 80.0},
        ],
    }


def encode_parquet(rows):
    pd.DataFrame(rows).to_parquet(buffer := io.BytesIO())
    return buffer.getvalue()


def write_case(history, time, case_id, case):
    def add_event(operation, **fields):
        history.append_event(Event(operation, time, time + 0.5, 200, case_id, **fields))

    summary = case.get("summary", {})
    record = {"status": case["status"], "reason": case.get("reason"), "deadline_seconds": 600.0}
    record |= {name: summary.get(name) for name in ("unserved_mw", "security")} | case.get("record", {})
    add_event(Operation.SUBMIT, body=record, replay_of=case.get("replay_of", ""))
    if summary:
        add_event(Operation.READ_INFO)
        add_event(Operation.READ_TABLE, digest=history.store_blob(encode_rows(case["forecast"])))
        add_event(Operation.READ_REPORT, body=case["report"])
        add_event(Operation.READ_SETPOINTS, body=case["setpoints"])
        files = {f"{name}.parquet": encode_parquet(rows) for name, rows in case["tables"].items()}
        for file_name, data in (files | {"summary.json": json.dumps(summary).encode()}).items():
            add_event(Operation.READ_FILE, file_name=file_name, digest=history.store_blob(data))


def find_violated_rules(directory, record):
    forecasts, studies = History(directory / "forecasts"), History(directory / "studies")
    series = {"rows": record.pop("series")}
    for time, (case_id, case) in enumerate(record.items()):
        write_case(studies if case_id.startswith("study-") else forecasts, time, case_id, case)
    forecasts.append_event(Event(Operation.READ_SERIES, 10, 11, 200, body=series, element="gen.1", forecast_time=FIRST))
    return set(collect_messages(iterate_secure_checks(forecasts, studies, LIMITS)))


def test_correct_history_has_no_violation(tmp_path):
    assert find_violated_rules(tmp_path, build_record()) == set()


# The rule, the path of a value in the record, and what replaces it.
PLANTED_VIOLATIONS = [
    ("origins", (CORRECTION, "tables", "initial_state", 0, "p_mw"), 120.0),
    ("origins", (CORRECTION, "tables", "initial_state", 3, "p_kw"), 31.0),
    ("origins", (CORRECTION, "tables", "initial_state", 4, "setting"), 0.0),
    ("ramps", (LAST, "tables", "generators", 0, "p_mw"), 120.01),
    ("ramps", (LAST, "forecast", 0), {"element": "gen.1", "measured_p_mw": 105.0}),
    ("ramps", (LAST, "forecast", 0), {"element": "gen.1", "in_service": False}),
    ("device_moves", (LAST, "tables", "devices", 0, "setting"), 3.0),
    ("energy", (LAST, "tables", "reserves", 0), {"gen": 3, "reserve_mw": 5.0}),
    ("energy", (LAST, "tables", "batteries", 0, "stored_kwh"), 4500.0),
    ("energy", (LAST, "tables", "ders", 0, "stored_kwh"), 45.0),
    ("energy", (LAST, "tables", "ders", 0, "p_kw"), 121.0),
    ("energy", (LAST, "forecast", 0), STORAGE | {"stored_kwh": 60.0}),
    ("requirements", (FIRST, "tables", "reserves", 0, "reserve_mw"), 4.9),
    ("requirements", (FIRST, "tables", "reserves", 0, "reserve_mw"), 10.1),
    ("requirements", (FIRST, "tables", "interfaces", 0, "p_mw"), 30.01),
    ("shortages", (FIRST, "tables", "shedding", 0, "p_mw"), 1.0),
    ("shortages", (FIRST, "record"), {"unserved_mw": 1.0}),
    ("shortages", (FIRST, "summary", "reserve_shortfall_mw"), 1.0),
    ("security_reports", (FIRST, "tables", "security_outages", 0, "outage"), "gen.2"),
    ("security_reports", (FIRST, "tables", "security_outages", 0, "status"), "not_converged"),
    ("security_reports", (FIRST, "tables", "security_violations", 0, "is_priced"), False),
    ("security_reports", (FIRST, "record"), {"security": "secure"}),
    ("security_reports", (FIRST, "summary", "security"), None),
    ("security_reports", (FIRST, "report"), {"status": "pending", "violations": []}),
    ("security_reports", (FIRST, "report", "violations", 0, "value"), 42.0),
    ("plan_reports", (FIRST, "summary", "look_ahead_minutes"), 0.0),
    ("plan_reports", (FIRST, "summary", "warnings"), ["the case is solved without its look-ahead plan: late"]),
    ("lost_intervals", ("study-unplanned", "status"), "published"),
    ("lost_intervals", (FAILED, "status"), "missed_deadline"),
    ("lost_intervals", (FAILED, "reason"), "internal error: KeyError"),
    ("contributed_limits", (FIRST, "setpoints", "ders", 0, "p_kw"), 5.0),
    ("series", ("series", 0, "p_mw"), 101.0),
    ("series", ("series", 1), {"forecast_time": LAST, "case_id": LAST, "p_mw": 120.0}),
    ("series", ("series", slice(0, 1)), []),
    ("series", ("series", slice(0, 0)), [{"forecast_time": LAST, "case_id": LAST, "p_mw": 120.0}]),
    ("replays", ("study-replay",), {"status": "failed", "replay_of": LAST}),
    ("replays", ("study-replay", "tables", "initial_state", 0, "p_mw"), 80.0),
    ("replays", ("study-replay", "summary", "penalty_cost"), 101.0),
    ("study_origins", ("study-single", "tables", "initial_state"), build_record()[LAST]["tables"]["initial_state"]),
]


@pytest.mark.parametrize(("rule", "path", "value"), PLANTED_VIOLATIONS)
def test_planted_violation_is_reported(tmp_path, rule, path, value):
    record = parent = build_record()
    for key in path[:-1]:
        parent = parent[key]
    parent[path[-1]] = deepcopy(value)
    assert find_violated_rules(tmp_path, record) == {rule}
