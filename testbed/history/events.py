"""The record of a run: one JSON line per HTTP request, and every table and result file under its SHA-256."""

import hashlib
import threading
from enum import StrEnum
from typing import Any

import msgspec

FINAL_STATUSES = ("published", "failed", "missed_deadline", "superseded", "withdrawn")
TABLE_NAMES = ("buses", "generators", "boundaries", "ders", "devices", "nodes", "limits")
RESULT_FILES = ("summary.json", *(f"{name}.parquet" for name in TABLE_NAMES))


def split_case_id(case_id):
    """Return the forecast time and the revision."""
    time, _, revision = case_id.partition("-r")
    return time, int(revision or 0)


def join_case_id(time, revision):
    return f"{time}-r{revision}" if revision else time


class Operation(StrEnum):
    SUBMIT = "submit"
    WITHDRAW = "withdraw"
    READ_STATUS = "read_status"
    READ_LATEST = "read_latest"
    READ_TABLE = "read_table"
    READ_INFO = "read_info"
    READ_BY_TIME = "read_by_time"  # The result that a bare forecast time stands for.
    READ_FILE = "read_file"
    ADD_GRID = "add_grid"
    DELETE_GRID = "delete_grid"
    SET_POLICY = "set_policy"
    ROTATE_TOKEN = "rotate_token"
    CREATE_TOKEN = "create_token"
    REVOKE_TOKEN = "revoke_token"
    CONTRIBUTE = "contribute"
    READ_SETPOINTS = "read_setpoints"  # A long poll for one feeder's part of the latest result.
    READ_MERGED_TABLE = "read_merged_table"  # READ_TABLE reads the submitted one.
    READ_REPORT = "read_report"  # Of the N-1 screening.
    READ_SERIES = "read_series"
    CREATE_BATCH = "create_batch"
    READ_BATCH = "read_batch"
    CANCEL_BATCH = "cancel_batch"
    RESEND = "resend"  # A copy of an earlier write, which a proxy delivers after a conflicting one.


class Phase(StrEnum):
    REFERENCE = "reference"  # Before any fault.
    LOAD = "load"
    READ_BACK = "read_back"  # After the last fault, or before the grid's deletion.
    DELETION = "deletion"  # From the end of that read-back until the grid has been added again.


class Event(msgspec.Struct, omit_defaults=True):
    """One request. ``started`` and ``ended`` are Unix times on the recording machine."""

    operation: Operation
    started: float
    ended: float
    status_code: int | None  # None: no response, so the outcome is unknown.
    case_id: str = ""  # For READ_LATEST and READ_BY_TIME, the case that was returned. IDs sort in forecast order.
    body: dict[str, Any] = {}
    digest: str = ""  # Of the table sent, or of the table or file received.
    file_name: str = ""
    url: str = ""
    phase: Phase = Phase.LOAD
    token: str = ""  # Empty for the recorder's own token, which is never rotated.
    request: dict[str, Any] = {}  # The JSON body that was sent.
    scope: str = ""  # Of ``token``; for ROTATE_TOKEN, of the new token. A named token's is its name.
    batch_id: str = ""  # Only for the operations on a batch, which have no ``case_id``.
    etag: str = ""  # What a write sent as If-Match.
    feeder: str = ""  # For CONTRIBUTE and READ_SETPOINTS.
    forecast_time: str = ""  # For CONTRIBUTE, which has no ``case_id``; the start of a READ_SERIES.
    element: str = ""  # For READ_SERIES.
    replay_of: str = ""  # For the SUBMIT of a study. Without a table, the replay has that case's.
    expected_status: str = ""  # For CONTRIBUTE: merged, or excluded if the rows make the case infeasible.

    @property
    def is_success(self):
        return self.status_code in (200, 202, 204)

    @property
    def case_status(self):
        """The status of ``case_id`` that the response implies, if any."""
        if (
            not self.is_success
            or not self.case_id
            or self.operation in (Operation.READ_TABLE, Operation.READ_MERGED_TABLE)
        ):
            return None
        has_status = self.operation in (Operation.SUBMIT, Operation.WITHDRAW, Operation.READ_STATUS)
        return self.body["status"] if has_status else "published"


class History:
    def __init__(self, directory):
        self.directory = directory
        self._events_path = directory / "events.jsonl"
        self._lock = threading.Lock()
        (directory / "blobs").mkdir(parents=True, exist_ok=True)
        self._events_path.touch()

    def append_event(self, event):
        with self._lock, self._events_path.open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    def read_events(self):
        with self._lock:
            return msgspec.json.Decoder(Event).decode_lines(self._events_path.read_bytes())

    def get_blob_path(self, digest):
        return self.directory / "blobs" / digest

    def store_blob(self, data):
        digest = hashlib.sha256(data).hexdigest()
        with self._lock:
            if not self.get_blob_path(digest).exists():
                self.get_blob_path(digest).write_bytes(data)
        return digest
