"""The closed loop on a secure grid. The checks, not this, judge the replies."""

import itertools
import random
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from testbed.history.client_checks import group_cases
from testbed.history.events import Event, Operation, split_case_id
from testbed.history.local_audit import SecureAudit
from testbed.history.secure_checks import Result
from testbed.history.secure_grid import (
    INTERFACE,
    SURPLUS_TABLE,
    ZONE,
    Row,
    build_forecast_rows,
    decode_rows,
    encode_rows,
    select_binding_rows,
)
from testbed.history.workloads import StudyWorkload

_LONG_DEADLINE_SECONDS = 600.0
_SERIES_LENGTH = 12


class ClosedLoopWorkload(StudyWorkload):
    """Builds each forecast from the last result, while an operator contributes rows and studies run.

    It repeats a merged contribution, a correction, a tight deadline, a case that leaves no result, and a contribution
    whose token is revoked. A replay, a batch or a study runs beside them.
    """

    audit: SecureAudit

    def __init__(self, audit: SecureAudit, generator: random.Random) -> None:
        super().__init__(audit, generator)
        self._interval_indices = itertools.count(len(audit.tables))
        self._studies = itertools.cycle([self._replay_result, self._run_batch, self._run_study])
        steps = [self._submit_with_contribution, self._submit_correction, self._submit_after_revocation]
        self._steps, self._executor = itertools.cycle(steps), ThreadPoolExecutor(1)
        self._study = self._executor.submit(lambda: None)
        self._feeder = next(each.name for each in audit.grid.feeders if b"pvsystem.pv0" in each.circuit.ders.name)
        self._token_fields: dict[str, str] = {}
        self._latency_seconds = 1.0
        self._result = self._read_result(max(audit.published_ids))

    def run_cycle(self) -> None:
        """Take the next steps, up to a publication. No fault waits for a study, which yields to the forecasts."""
        if self._study.done():
            self._study.result()
            self._study = self._executor.submit(next(self._studies))
        while not self._follow_case(next(self._steps)()):
            pass

    def probe_gateway(self, url: str, generator: random.Random) -> None:
        """Read the latest N-1 report and a series from ``url``, and long-poll it with the newest token."""
        super().probe_gateway(url, generator)
        audit = self.audit
        if (latest := audit.send_request(url, Operation.READ_LATEST)).is_success:
            audit.send_request(url, Operation.READ_REPORT, latest.case_id)
        self._read_series(url, generator)
        audit.send_request(url, Operation.READ_SETPOINTS, is_poll=True, feeder=self._feeder, **self._token_fields)

    def record_read_back(self) -> None:
        """First replay each failed forecast without its advisory intervals."""
        history = self.audit.history
        with self._executor:
            self._study.result()
        self.audit.record_read_back()
        for case_id, case in group_cases(history.read_events()).items():
            if "failed" in case.final_statuses:
                digest = case.select_successes(Operation.READ_TABLE)[0].digest
                rows = decode_rows(history.get_blob_path(digest).read_bytes())
                if (binding_rows := select_binding_rows(rows)) != rows:
                    self._solve_study(encode_rows(binding_rows), case_id)
        self.recorder.record_read_back(self._case_ids, urls=[])

    def _solve_study(self, table: bytes, replay_of: str = "") -> None:
        case_id = f"study-{secrets.token_hex(8)}"
        self.recorder.wait_for_case(self._submit_study(case_id, table, _LONG_DEADLINE_SECONDS, replay_of=replay_of))

    def _replay_result(self) -> None:
        self._solve_study(b"", self._result.case_id)

    def _run_study(self) -> None:
        self._solve_study(self.audit.tables[-1])

    def _run_batch(self) -> None:
        """Its two tables are equal. It has no timeout, because it yields to every forecast."""
        batch_id = self._submit_batch(tables := self.audit.tables[:1])
        self.recorder.wait_for_case(self._submit_study(f"study-{batch_id}.0001", tables[0]))

    def _submit_with_contribution(self) -> Event:
        _, self._token_fields = self.create_feeder_token(self._feeder)
        return self._submit_interval(self._contribute_rows("merged"))

    def _submit_correction(self) -> Event:
        return self._submit_interval(self.audit.allocate_correction_id())

    def _submit_after_revocation(self) -> Event:
        """Two intervals precede that of the contribution, and may still be pending when it is submitted."""
        audit, name = self.audit, self._token_fields["scope"]
        earlier_ids, case_id = [audit.allocate_case_id() for _ in range(2)], self._contribute_rows("excluded")
        audit.retry_request(Operation.REVOKE_TOKEN, scope=name, request={"names": [name]})
        # The plan may be late, and the expiry races with the publication.
        self._submit_interval(earlier_ids[0], self._latency_seconds * self.generator.uniform(0.5, 2.0))
        time.sleep(self._latency_seconds * self.generator.uniform(0.0, 0.5))
        self._lose_interval(earlier_ids[1])
        return self._submit_interval(case_id)

    def _contribute_rows(self, expected_status: str) -> str:
        """Curtail the feeder's PV systems in a new interval, and return that interval's case ID."""
        case_id = self.audit.allocate_case_id()
        table = encode_rows([{"feeder": self._feeder, "element": "pvsystem.*", "scale": 0.0}])
        options = {"feeder": self._feeder, "forecast_time": case_id, "expected_status": expected_status}
        self.audit.retry_request(Operation.CONTRIBUTE, table=table, **options, **self._token_fields)
        return case_id

    def _submit_interval(self, case_id: str, deadline_seconds: float = _LONG_DEADLINE_SECONDS) -> Event:
        rows = build_forecast_rows(self.audit.limits, next(self._interval_indices), self.generator)
        table = encode_rows([*rows, *self._build_live_rows()])
        return self.audit.retry_request(Operation.SUBMIT, case_id, table=table, deadline=deadline_seconds)

    def _lose_interval(self, case_id: str) -> None:
        """Submit a case that fails, or is probably withdrawn, or else superseded by the next one."""
        audit, choice = self.audit, self.generator.random()
        if choice < 0.15:
            audit.wait_for_case(audit.retry_request(Operation.SUBMIT, case_id, table=SURPLUS_TABLE))
            return
        self._submit_interval(case_id)
        if choice < 0.7:
            time.sleep(self._latency_seconds * self.generator.uniform(0.5, 2.0))
            audit.retry_request(Operation.WITHDRAW, case_id)

    def _follow_case(self, submission: Event) -> bool:
        """Return whether the case is published."""
        if (event := self.audit.wait_for_case(submission)).case_status != "published":
            return False
        self._latency_seconds = min(event.body["latency_seconds"], 2 * self._latency_seconds)
        self.audit.retry_request(Operation.READ_REPORT, event.case_id)
        self.audit.retry_request(Operation.READ_SETPOINTS, feeder=self._feeder)
        self._read_series(self.audit.failover_urls[0], self.generator)
        self._result = self._read_result(event.case_id)
        return True

    def _read_series(self, url: str, generator: random.Random) -> None:
        start, _ = split_case_id(sorted(self.audit.published_ids)[-_SERIES_LENGTH:][0])
        element = f"gen.{generator.choice(list(self.audit.limits.p_max_mw))}"
        self.audit.send_request(url, Operation.READ_SERIES, forecast_time=start, element=element)

    def _read_result(self, case_id: str) -> Result:
        return Result(case_id, group_cases(self.audit.read_case(case_id))[case_id], self.audit.history)

    def _build_live_rows(self) -> list[Row]:
        """Return measurements, trips and limits at random, from the last result."""
        limits, generator, result = self.audit.limits, self.generator, self._result
        (feeder, element), battery = generator.choice(list(limits.batteries.items()))
        head = generator.choice(result.read_rows("boundaries"))
        outages = [row["outage"] for row in result.read_rows("security_outages") if row["status"] == "solved"]
        (flow_mw,) = [row["p_mw"] for row in result.read_rows("interfaces")]
        measurements = [
            {"element": f"gen.{row}", "measured_p_mw": mw * generator.uniform(0.98, 1.0)}
            for row, mw in result.get_outputs_mw().items()
            if row in limits.ramp_mw
        ]
        loaded_row = max(limits.ramp_mw, key=result.get_outputs_mw().__getitem__)
        stored_kwh = generator.uniform(battery.floor_kwh, battery.capacity_kwh)
        choices: list[tuple[float, list[Row]]] = [
            (0.3, measurements),
            (0.2, [{"feeder": feeder, "element": element, "stored_kwh": stored_kwh}]),
            (0.2, [{"feeder": head["feeder"], "element": "feeder", "measured_p_mw": head["p_mw"]}]),
            (0.1, [{"feeder": feeder or head["feeder"], "element": "feeder", "in_service": False}]),
            (0.2, [{"element": generator.choice(outages), "in_service": False}]),
            (0.3, [{"element": INTERFACE, "flow_max_mw": flow_mw - 0.5}]),
            (0.1, [{"element": ZONE, "requirement_mw": sum(limits.p_max_mw.values()) * generator.uniform(0.3, 0.8)}]),
            (0.1, [{"element": f"gen.{loaded_row}", "in_service": False}]),  # The others may not ramp up in time.
        ]
        return [row for probability, rows in choices if generator.random() < probability for row in rows]
