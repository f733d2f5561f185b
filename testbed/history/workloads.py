"""Sequences of writes that a campaign repeats, each on a grid of its own. The checks, not these, judge the replies."""

import itertools
import random
import secrets
from concurrent.futures import ThreadPoolExecutor

from tdopf.api.errors import UnavailableError
from testbed.cluster import wait_until
from testbed.history.events import RESULT_FILES, Event, Operation, Phase
from testbed.history.local_audit import LocalAudit

PROGRESS_TIMEOUT_SECONDS = 300.0
# Later than every allocated time, so that only the token can be the reason to refuse it.
_REVOKED_CASE_ID = "2025-12-01T00:00:00Z"
_GOOD_ROW, _BAD_ROW = "load.ld0,0.9,", "limits,,0.01"


class Workload:
    """Waits for one publication by the random submitters of ``Recorder.record_load``."""

    submitter_count = 2
    probe_name = ""  # Seeds the client that repeats ``probe_gateway`` on each gateway. Without one, there is none.

    def __init__(self, audit: LocalAudit, generator: random.Random) -> None:
        self.audit, self.generator = audit, generator

    def run_cycle(self) -> None:
        self.wait_for_publication()

    def wait_for_publication(self) -> None:
        count = len(self.audit.published_ids)
        wait_until(lambda: len(self.audit.published_ids) > count, PROGRESS_TIMEOUT_SECONDS)

    def probe_gateway(self, url: str, generator: random.Random) -> None:
        raise NotImplementedError

    def record_read_back(self) -> None:
        self.audit.record_read_back()

    def create_feeder_token(self, feeder: str) -> tuple[Event, dict[str, str]]:
        """Return the creation, and the fields of a request with the new token."""
        fields = {"scope": f"operator-{secrets.token_hex(4)}", "token": secrets.token_hex(16)}
        grant = {"name": fields["scope"], "token": fields["token"], "actions": ["read", "contribute"]}
        request = {"tokens": [grant | {"grids": [self.audit.grid_name], "feeders": [feeder]}]}
        return self.audit.retry_request(Operation.CREATE_TOKEN, request=request), fields

    def submit_forecast(self, **fields: str) -> Event:
        table = self.generator.choice(self.audit.tables)
        case_id = self.audit.allocate_case_id()
        return self.audit.retry_request(Operation.SUBMIT, case_id, table=table, deadline=600.0, **fields)

    def resend_write(self, original: Event) -> None:
        self.audit.retry_request(Operation.RESEND, original=original)

    def publish_forecast(self) -> str:
        return self.audit.wait_for_case(self.submit_forecast()).case_id


class CorrectionWorkload(Workload):
    """Withdraws a pending and a published case, and corrects a withdrawn and a published one."""

    submitter_count = 0

    def run_cycle(self) -> None:
        audit = self.audit
        for _ in range(4):  # A withdrawal gets 409 if the case is published first.
            earlier_id = audit.allocate_case_id()
            withdrawal = audit.retry_request(Operation.WITHDRAW, self.submit_forecast().case_id)
            if withdrawal.is_success:
                break
        # The earlier time is accepted if the withdrawal preceded the publication, and refused otherwise.
        audit.wait_for_case(audit.retry_request(Operation.SUBMIT, earlier_id, table=audit.tables[0], deadline=600.0))
        for table in audit.tables:
            correction = audit.solve_table(table, is_correction=True)
            audit.retry_request(Operation.READ_BY_TIME, withdrawal.case_id)
        for case_id in (withdrawal.case_id, correction.case_id):
            audit.retry_request(Operation.WITHDRAW, case_id)


class RetentionWorkload(Workload):
    """Shortens the retention periods until a result has expired, and then removes them."""

    submitter_count = 0

    def run_cycle(self) -> None:
        previous_id = max(self.audit.published_ids)
        older_id, latest_id = self.publish_forecast(), self.publish_forecast()
        for case_id in (previous_id, older_id):
            self.audit.read_case(case_id)
        shortening = self._set_periods(self.generator.uniform(2.5, 3.5), self.generator.uniform(0.1, 1.0))
        for file_name in ("nodes.parquet", "summary.json"):
            self._wait_for_expiry(older_id, file_name)
            self.audit.retry_request(Operation.READ_FILE, latest_id, file_name=file_name)
        self._set_periods(None, None)
        self.resend_write(shortening)

    def _set_periods(self, result_seconds: float | None, nodes_seconds: float | None) -> Event:
        request = {"result_retention_seconds": result_seconds, "nodes_retention_seconds": nodes_seconds}
        return self.audit.retry_request(Operation.SET_POLICY, request=request)

    def _wait_for_expiry(self, case_id: str, file_name: str) -> None:
        wait_until(
            lambda: not self.audit.retry_request(Operation.READ_FILE, case_id, file_name=file_name).is_success,
            PROGRESS_TIMEOUT_SECONDS,
        )


class DeletionWorkload(Workload):
    """Deletes the grid while a case is pending, adds it again, and submits the same forecast times."""

    submitter_count = 0

    def __init__(self, audit: LocalAudit, generator: random.Random) -> None:
        super().__init__(audit, generator)
        self._case_ids = sorted(audit.published_ids)

    def run_cycle(self) -> None:
        audit = self.audit
        audit.record_read_back(self._case_ids, urls=[])
        audit.phase = Phase.DELETION
        self._case_ids.append(self.submit_forecast().case_id)
        deletion = audit.retry_request(Operation.DELETE_GRID)
        audit.retry_request(Operation.READ_FILE, self._case_ids[0], file_name=self.generator.choice(RESULT_FILES))
        audit.add_grid(retried_errors=[UnavailableError])
        audit.phase = Phase.LOAD
        self.resend_write(deletion)
        for case_id in self._case_ids:
            audit.retry_request(Operation.READ_STATUS, case_id)
        audit.restart_case_ids()
        self._case_ids = [self.publish_forecast() for _ in range(self.generator.randint(1, 3))]


class StudyWorkload(Workload):
    """Runs a study and a batch across a publication, and withdraws another of each while it is pending."""

    submitter_count = 0
    probe_name = "study-probe"

    def __init__(self, audit: LocalAudit, generator: random.Random) -> None:
        super().__init__(audit, generator)
        self.recorder = audit.create_study_recorder()
        self._case_ids: list[str] = []
        self._batch_ids: list[str] = []
        self._batch_numbers = itertools.count()

    def run_cycle(self) -> None:
        """Each upload of a batch pauses for the other workloads' forecasts, so independent ones are concurrent."""
        with ThreadPoolExecutor(1) as executor:
            withdrawal = executor.submit(self._withdraw_studies)
            self._complete_studies()
            withdrawal.result()

    def _complete_studies(self) -> None:
        recorder, tables = self.recorder, self.audit.tables
        study = self._submit_study(f"study-{secrets.token_hex(8)}", self.generator.choice(tables), 600.0)
        batch_id = self._submit_batch(tables)
        self.publish_forecast()
        self._submit_study(f"study-{batch_id}.{len(tables):04}", tables[0])
        recorder.wait_for_case(study)
        wait_until(
            lambda: recorder.retry_request(Operation.READ_BATCH, batch_id=batch_id).body.get("status") != "running",
            PROGRESS_TIMEOUT_SECONDS,
        )

    def _withdraw_studies(self) -> None:
        recorder, tables = self.recorder, self.audit.tables

        def try_withdrawal() -> bool:
            """It gets 409 if the study is published first."""
            study = self._submit_study(f"study-{secrets.token_hex(8)}", tables[0], 600.0)
            return recorder.retry_request(Operation.WITHDRAW, study.case_id).is_success

        wait_until(try_withdrawal, PROGRESS_TIMEOUT_SECONDS)
        cancelled_id = self._submit_batch(tables)
        recorder.retry_request(Operation.CANCEL_BATCH, batch_id=cancelled_id)
        self._submit_study(f"study-{cancelled_id}.{len(tables):04}", tables[0])

    def probe_gateway(self, url: str, generator: random.Random) -> None:
        """Read a recent study and a recent batch from ``url``."""
        if self._batch_ids:
            case_id = generator.choice(self._case_ids[-12:])
            self.recorder.send_request(url, Operation.READ_BATCH, batch_id=generator.choice(self._batch_ids[-3:]))
            self.recorder.send_request(url, Operation.READ_STATUS, case_id)
            self.recorder.send_request(url, Operation.READ_FILE, case_id, generator.choice(RESULT_FILES))

    def record_read_back(self) -> None:
        super().record_read_back()
        self.recorder.record_read_back(self._case_ids, urls=[])

    def _submit_study(self, case_id: str, table: bytes, deadline_seconds: float | None = None, **fields: str) -> Event:
        self._case_ids.append(case_id)
        return self.recorder.retry_request(Operation.SUBMIT, case_id, table=table, deadline=deadline_seconds, **fields)

    def _submit_batch(self, tables: list[bytes]) -> str:
        """Create a batch with ``tables``, and one more study that is not submitted yet."""
        self._batch_ids.append(batch_id := f"b{next(self._batch_numbers)}")
        request = {"study_count": len(tables) + 1, "stores_nodes": True}
        self.recorder.retry_request(Operation.CREATE_BATCH, batch_id=batch_id, request=request)
        with ThreadPoolExecutor(len(tables)) as executor:
            list(executor.map(self._submit_study, [f"study-{batch_id}.{i:04}" for i in range(len(tables))], tables))
        return batch_id


class TokenWorkload(Workload):
    """Replaces the read and the submit token, at once or after an overlap, and keeps using the revoked ones."""

    submitter_count = 0
    probe_name = "probe"

    def __init__(self, audit: LocalAudit, generator: random.Random) -> None:
        super().__init__(audit, generator)
        self._tokens = {"read": audit.cluster.tokens.read, "submit": audit.cluster.tokens.submit}
        self._revoked_tokens: dict[str, list[str]] = {"read": [], "submit": []}
        self._rotations: dict[str, Event] = {}
        self._newest_id = max(audit.published_ids)

    def run_cycle(self) -> None:
        for scope, previous_token in list(self._tokens.items()):
            token = secrets.token_hex(16)
            for overlap_seconds in self.generator.choice([(0,), (86_400, 0)]):
                self._use_token(scope, previous_token)
                request = {"token": token, "overlap_seconds": overlap_seconds}
                rotation = self.audit.retry_request(Operation.ROTATE_TOKEN, scope=scope, request=request)
            self.resend_write(self._rotations.get(scope, rotation))
            self._rotations[scope] = rotation
            self._tokens[scope] = token
            self._revoked_tokens[scope].append(previous_token)
            self.audit.retry_request(Operation.READ_LATEST, scope=scope, token=previous_token)
            self._use_token(scope, token)

    def probe_gateway(self, url: str, generator: random.Random) -> None:
        """Send one request of each kind to ``url`` with a recently revoked token."""
        for scope, operation, case_id in (
            ("read", Operation.READ_FILE, self._newest_id),
            ("submit", Operation.WITHDRAW, self._newest_id),
            ("submit", Operation.SUBMIT, _REVOKED_CASE_ID),
        ):
            if tokens := self._revoked_tokens[scope][-2:]:
                file_name = generator.choice(RESULT_FILES) if operation is Operation.READ_FILE else ""
                fields = {"scope": scope, "token": generator.choice(tokens)}
                self.audit.send_request(url, operation, case_id, file_name, self.audit.tables[0], **fields)

    def record_read_back(self) -> None:
        super().record_read_back()
        self.audit.read_case(_REVOKED_CASE_ID)

    def _use_token(self, scope: str, token: str) -> None:
        if scope == "read":
            self.audit.retry_request(Operation.READ_LATEST, scope=scope, token=token)
        else:
            self._newest_id = self.submit_forecast(scope=scope, token=token).case_id


class OperatorWorkload(Workload):
    """Creates a feeder's token, contributes rows with it, reads its setpoints, and revokes it.

    In some cycles, another feeder contributes rows that make the case infeasible.
    """

    submitter_count = 0
    probe_name = "operator-probe"

    def __init__(self, audit: LocalAudit, generator: random.Random) -> None:
        super().__init__(audit, generator)
        self._feeder, self._other_feeder = audit.grid.header.feeder_names[:2]
        self._valid_fields: dict[str, str] = {}
        self._revoked_fields: list[dict[str, str]] = []
        # The merge is deterministic, so every later case with these rows has the table of this one.
        audit.phase = Phase.REFERENCE
        audit.read_case(self._publish_with_rows({}, has_bad_rows=False))
        audit.phase = Phase.LOAD

    def run_cycle(self) -> None:
        audit, (creation, fields) = self.audit, self.create_feeder_token(self._feeder)
        self._valid_fields = fields
        self._publish_with_rows(fields, has_bad_rows=len(self._revoked_fields) % 2 == 0)
        for feeder in (self._feeder, self._other_feeder):
            audit.retry_request(Operation.READ_SETPOINTS, feeder=feeder, **fields)
        audit.retry_request(Operation.READ_SETPOINTS, feeder=self._other_feeder)
        audit.retry_request(Operation.REVOKE_TOKEN, scope=fields["scope"], request={"names": [fields["scope"]]})
        self._revoked_fields.append(fields)
        self.resend_write(creation)
        audit.retry_request(Operation.READ_SETPOINTS, feeder=self._feeder, **fields)

    def probe_gateway(self, url: str, generator: random.Random) -> None:
        """Long-poll ``url`` with the newest token, and read and write with a recently revoked one."""
        self.audit.send_request(url, Operation.READ_SETPOINTS, is_poll=True, feeder=self._feeder, **self._valid_fields)
        if self._revoked_fields:
            fields = generator.choice(self._revoked_fields[-2:]) | {"feeder": self._feeder}
            self.audit.send_request(url, Operation.READ_SETPOINTS, **fields)
            table = _format_rows(self._feeder, _GOOD_ROW)
            self.audit.send_request(url, Operation.CONTRIBUTE, table=table, forecast_time=_REVOKED_CASE_ID, **fields)

    def _publish_with_rows(self, fields: dict[str, str], *, has_bad_rows: bool) -> str:
        audit, case_id = self.audit, self.audit.allocate_case_id()
        contributions = [(self._feeder, _GOOD_ROW, "merged", fields), (self._other_feeder, _BAD_ROW, "excluded", {})]
        for feeder, row, status, token_fields in contributions[: 1 + has_bad_rows]:
            options = {"feeder": feeder, "forecast_time": case_id, "expected_status": status} | token_fields
            audit.retry_request(Operation.CONTRIBUTE, table=_format_rows(feeder, row), **options)
        audit.wait_for_case(audit.retry_request(Operation.SUBMIT, case_id, table=audit.tables[0], deadline=600.0))
        return case_id


def _format_rows(feeder: str, row: str) -> bytes:
    return f"feeder,element,scale,ampacity_scale\n{feeder},{row}\n".encode()
