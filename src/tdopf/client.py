"""The typed client of the HTTP API."""

import os
import tempfile
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Self

import httpx
import msgspec
from msgspec import UNSET, UnsetType

from tdopf.api import batches, types
from tdopf.api.batch_upload import upload_studies
from tdopf.api.errors import (
    ConflictError,
    ExpiredError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
    create_error,
)
from tdopf.api.feeder_methods import FeederMethods
from tdopf.api.freshness import CaseFile, add_freshness, get_freshness
from tdopf.api.gateways import GatewayPool, decode_reply, format_path
from tdopf.api.inputs import CaseId, ForecastTable, format_case_name, get_file_name, read_table
from tdopf.api.preconditions import Precondition, Repetition, has_retention_period
from tdopf.api.result import Result
from tdopf.api.tables import Series
from tdopf.api.token_methods import TokenMethods
from tdopf.model.forecast_time import format_revision

ReportProgress = Callable[[int, int | None], None]

_POLL_SECONDS = 2.0  # A long poll is split into requests of this duration.


class Client(FeederMethods, TokenMethods):
    """A connection to a cluster, which fails over between its gateways. Safe to share between threads.

    ``urls`` (a sequence, or comma-separated), ``token`` and ``ca_file`` default to the environment variables
    ``TDOPF_URL``, ``TDOPF_TOKEN`` and ``TDOPF_CA_FILE``. An attempt fails if its gateway sends nothing for
    ``timeout`` seconds. A gateway that is lost or cut off from the cluster is replaced sooner.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        urls = urls or os.environ.get("TDOPF_URL")
        token = (token or os.environ.get("TDOPF_TOKEN", "")).strip()
        if not urls or not token:
            raise InvalidRequestError("pass urls and token, or set TDOPF_URL and TDOPF_TOKEN")
        urls = urls.strip(", ").split(",") if isinstance(urls, str) else urls
        self._gateways = GatewayPool(urls, token, ca_file or os.environ.get("TDOPF_CA_FILE") or None, timeout)

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def add_grid(
        self, grid_directory: str | os.PathLike[str], *, report_progress: ReportProgress | None = None
    ) -> types.GridImport:
        """Upload a grid directory. If the grid exists and has changed, this makes a new model version."""
        from tdopf.formats.grid.bundle import pack_grid_bundle

        with tempfile.TemporaryDirectory(prefix="tdopf-") as directory:
            bundle_path = Path(directory, "grid.tar.zst")
            name = pack_grid_bundle(Path(grid_directory), bundle_path, report_progress=report_progress)
            with bundle_path.open("rb") as bundle:
                return self._gateways.send_request(
                    "PUT",
                    format_path("grids", name),
                    partial(_read_import_events, report_progress),
                    headers={"Content-Type": types.BUNDLE_MEDIA_TYPE, "Accept": types.JSON_LINES_MEDIA_TYPE},
                    body=bundle,
                    precondition=_create_precondition(name, Repetition.ALWAYS),
                )

    def list_grids(self) -> list[types.GridInfo]:
        return self._gateways.request_json("GET", format_path("grids"), list[types.GridInfo])

    def get_grid(self, grid: str) -> types.GridInfo:
        return self._gateways.request_json("GET", format_path("grids", grid), types.GridInfo)

    def delete_grid(self, grid: str) -> None:
        """Delete ``grid`` with all of its model versions, cases and results. This cannot be undone."""
        precondition = _create_precondition(grid, requires_etag=True)
        self._gateways.request_no_content("DELETE", format_path("grids", grid), precondition=precondition)

    def list_model_versions(self, grid: str) -> list[types.ModelInfo]:
        return self._gateways.request_json("GET", format_path("grids", grid, "models"), list[types.ModelInfo])

    def read_bundle(self, grid: str, *, model: int | None = None) -> bytes:
        """Return the archive from which a model version, by default the current one, was imported."""
        path = format_path("grids", grid, "bundle")
        return self._gateways.send_request("GET", path, httpx.Response.read, query={"model": model})

    def update_policy(
        self,
        grid: str,
        *,
        is_priority: bool | UnsetType = UNSET,
        interval_seconds: float | UnsetType = UNSET,
        result_retention_seconds: float | UnsetType | None = UNSET,
        nodes_retention_seconds: float | UnsetType | None = UNSET,
        screens_contingencies: bool | UnsetType = UNSET,
    ) -> types.GridInfo:
        """Change the given settings of ``grid``. A retention period of None keeps files for ever."""
        update = types.PolicyUpdate(
            is_priority, interval_seconds, result_retention_seconds, nodes_retention_seconds, screens_contingencies
        )
        repetition = Repetition.NEVER if has_retention_period(update) else Repetition.SAME_GRID
        return self._gateways.request_json(
            "PATCH",
            format_path("grids", grid, "policy"),
            types.GridInfo,
            headers={"Content-Type": types.JSON_MEDIA_TYPE},
            body=msgspec.json.encode(update),
            precondition=_create_precondition(grid, repetition, requires_etag=has_retention_period(update)),
        )

    def submit_forecast(
        self, grid: str, forecast: ForecastTable, forecast_time: str | datetime, *, deadline: float | None = None
    ) -> types.Case:
        """Submit a CSV or Parquet file, its bytes, or a data frame. Returns once the forecast is durable."""
        path = format_path("grids", grid, "forecasts", format_case_name(forecast_time))
        return self._send_table(grid, "PUT", path, forecast, {"deadline": deadline})

    def correct_forecast(
        self, grid: str, forecast: ForecastTable, forecast_time: str | datetime, *, deadline: float | None = None
    ) -> types.Case:
        """Submit the next revision of the newest forecast. Its result replaces the earlier one as ``latest``.

        A table that is already a correction of that time gives its case, so the call is safe to repeat. The exception
        is the newest correction if it failed, was late or superseded, or had another model or other contributions.
        """
        forecast_time, table = self.get_case(grid, forecast_time).forecast_time, read_table(forecast)
        corrections: list[types.Case] = []
        with suppress(NotFoundError):
            while True:
                corrections.append(self.get_case(grid, format_revision(forecast_time, len(corrections) + 1)))
        next_id = format_revision(forecast_time, len(corrections) + 1)
        case = next((case for case in reversed(corrections) if self._has_table(case, table)), None)
        if case and not (case is corrections[-1] and self._needs_new_solve(case)):
            warning = f"this table is already case {case.case_id}; to solve it again, submit it for {next_id}"
            return msgspec.structs.replace(case, warnings=(warning,))
        query: dict[str, object] = {"deadline": deadline, "file_name": get_file_name(forecast)}
        return self._send_table(grid, "PUT", format_path("grids", grid, "forecasts", next_id), table, query)

    def withdraw_case(self, grid: str, case_id: CaseId) -> types.Case:
        """End an unpublished case, so that it neither blocks earlier forecast times nor makes ``latest`` stale."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id))
        return self._gateways.request_json(
            "DELETE", path, types.Case, precondition=_create_precondition(grid, requires_etag=True)
        )

    def submit_study(
        self,
        grid: str,
        forecast: ForecastTable,
        forecast_time: str | datetime | None = None,
        *,
        deadline: float | None = None,
    ) -> types.Case:
        """Submit a case that is solved, verified and stored, but never becomes ``latest``."""
        query = {"time": forecast_time and format_case_name(forecast_time), **_create_study_query(deadline)}
        return self._send_table(grid, "POST", format_path("grids", grid, "studies"), forecast, query)

    def replay_case(
        self, grid: str, case_id: CaseId, *, forecast: "ForecastTable | None" = None, deadline: float | None = None
    ) -> types.Case:
        """Solve a stored case again as a study, on its own model version and from its own initial state.

        ``forecast`` replaces its whole table, which ``read_forecast`` returns.
        """
        if forecast is not None:
            path = format_path("grids", grid, "forecasts", format_case_name(case_id), "studies")
            return self._send_table(grid, "POST", path, forecast, _create_study_query(deadline))
        path = format_path("grids", grid, "forecasts", format_case_name(case_id), "replays")
        return self._gateways.request_json(
            "POST",
            path,
            types.Case,
            query=_create_study_query(deadline),
            precondition=_create_precondition(grid, reuses_etag=True),
        )

    def submit_batch(
        self,
        grid: str,
        forecasts: Sequence[ForecastTable] | Mapping[str, ForecastTable],
        *,
        batch_id: str | None = None,
        deadline: float = batches.DEFAULT_DEADLINE_SECONDS,
        stores_nodes: bool = False,
        report_progress: ReportProgress | None = None,
    ) -> batches.Batch:
        """Submit one study per table, and return once all are durable. The first are solved during the upload.

        A study's label is its key in a mapping, else its file name or index. Repeating the call with the same
        ``batch_id`` completes an interrupted upload.
        """
        if isinstance(forecasts, Mapping):
            tables = list(forecasts.items())
        elif isinstance(forecasts, str | bytes):
            raise InvalidRequestError("forecasts must be a sequence or a mapping of tables, not one table")
        else:
            tables = [(get_file_name(table) or str(index), table) for index, table in enumerate(forecasts)]
        batch_id = batch_id or uuid.uuid4().hex[-12:]
        path = format_path("grids", grid, "batches", batch_id)
        body = msgspec.json.encode(batches.BatchRequest(len(tables), deadline, stores_nodes))
        precondition = _create_precondition(grid, reuses_etag=True)
        self._gateways.request_json(
            "PUT",
            path,
            batches.Batch,
            headers={"Content-Type": types.JSON_MEDIA_TYPE},
            body=body,
            precondition=precondition,
        )
        readers = [(label, partial(read_table, table)) for label, table in tables]
        upload_studies(self._gateways, path, precondition, readers, report_progress)
        return self.get_batch(grid, batch_id)

    def get_batch(self, grid: str, batch_id: str, *, wait: float = 0.0) -> batches.Batch:
        """Return a batch's progress, after waiting up to ``wait`` seconds for it to end."""
        path = format_path("grids", grid, "batches", batch_id)
        return self._gateways.request_json("GET", path, batches.Batch, wait_seconds=wait)

    def wait_for_batch(self, batch: batches.Batch, *, report_progress: ReportProgress | None = None) -> batches.Batch:
        """Return ``batch`` once it has ended. An outage is waited out for as long as the batch's deadline."""
        expiry, created_at = time.monotonic() + batch.deadline_seconds, batch.created_at
        while batch.status == "running":
            if report_progress:
                report_progress(batch.finished_count, batch.study_count)
            try:
                batch = self.get_batch(batch.grid, batch.batch_id, wait=_POLL_SECONDS)
            except UnavailableError:
                if time.monotonic() > expiry:
                    raise
            if batch.created_at != created_at:
                raise NotFoundError(
                    f"batch {batch.batch_id} of grid {batch.grid!r} was deleted; another now has its ID", 404
                )
        return batch

    def list_batches(self, grid: str) -> list[batches.Batch]:
        return self._gateways.request_json("GET", format_path("grids", grid, "batches"), list[batches.Batch])

    def cancel_batch(self, grid: str, batch_id: str) -> batches.Batch:
        """Withdraw the batch's pending studies, and refuse further ones. Finished studies keep their results."""
        path = format_path("grids", grid, "batches", batch_id)
        return self._gateways.request_json("DELETE", path, batches.Batch, precondition=_create_precondition(grid))

    def get_batch_summary(self, grid: str, batch_id: str) -> list[batches.StudySummary]:
        """Return one row for each submitted study, in the order of submission."""
        path = format_path("grids", grid, "batches", batch_id, "summary")
        return self._gateways.request_json("GET", path, list[batches.StudySummary])

    def read_batch_summary(self, grid: str, batch_id: str) -> bytes:
        """Return the rows of ``get_batch_summary`` as CSV."""
        return self._gateways.get_bytes(format_path("grids", grid, "batches", batch_id, "summary.csv"))

    def get_case(self, grid: str, case_id: CaseId, *, wait: float = 0.0) -> types.Case:
        """Return a case, after waiting up to ``wait`` seconds for a final status."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id))
        return self._gateways.request_json("GET", path, types.Case, wait_seconds=wait)

    def wait_for_case(self, case: types.Case) -> types.Case:
        """Return ``case`` once its status is final. An outage is waited out for as long as the case's deadline."""
        expiry = time.monotonic() + case.deadline_seconds
        warnings, received_at, freshness = case.warnings, case.received_at, get_freshness(case)
        while not case.status.is_final:
            try:
                case = self.get_case(case.grid, case.case_id, wait=_POLL_SECONDS)
            except UnavailableError:
                if time.monotonic() > expiry:
                    raise
            if case.received_at != received_at:
                raise NotFoundError(
                    f"case {case.case_id} of grid {case.grid!r} was deleted; another now has its ID", 404
                )
        return add_freshness(msgspec.structs.replace(case, warnings=warnings), freshness)

    def list_cases(
        self, grid: str, *, studies: bool = False, before: CaseId | None = None, limit: int | None = None
    ) -> list[types.Case]:
        """Return forecasts, or studies and replays, newest first. ``before`` is the last ID of the previous page."""
        path = format_path("grids", grid, "studies" if studies else "forecasts")
        query = {"before": before and format_case_name(before), "limit": limit}
        return self._gateways.request_json("GET", path, list[types.Case], query=query)

    def read_forecast(self, grid: str, case_id: CaseId, *, submitted: bool = False) -> CaseFile:
        """Return the table of a case; with ``submitted``, without the contributions that were merged into it."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id), "table")
        return self._gateways.get_case_file(path, query={"submitted": "true" if submitted else None})

    def read_initial_state(self, grid: str, case_id: CaseId) -> CaseFile:
        """Return the Parquet table of the state that a case started from, also if it failed."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id), "initial-state")
        return self._gateways.get_case_file(path)

    def list_violations(
        self, grid: str, case_id: CaseId, *, feeder: str | None = None, limit: int | None = None
    ) -> types.BindingLimits:
        """Return the first ``limit`` limits that an infeasible or degraded case exceeds, filtered as binding limits."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id), "violations")
        return self._gateways.request_json("GET", path, types.BindingLimits, query={"feeder": feeder, "limit": limit})

    def read_violations(self, grid: str, case_id: CaseId) -> CaseFile:
        """Return the Parquet table of every limit that an infeasible or degraded case exceeds."""
        path = format_path("grids", grid, "forecasts", format_case_name(case_id), "violations.parquet")
        return self._gateways.get_case_file(path)

    def get_latest(self, grid: str) -> types.LatestSummary:
        return self._gateways.request_json("GET", format_path("grids", grid, "latest"), types.LatestSummary)

    def wait_for_latest(
        self, grid: str, previous: types.LatestSummary | None = None, *, timeout: float = float("inf")
    ) -> types.LatestSummary | None:
        """Return ``latest`` once its result or staleness differs from ``previous``; None after ``timeout`` seconds.

        An outage is waited out until then.
        """
        path = format_path("grids", grid, "latest")
        headers = {}
        if previous:
            etag = types.format_latest_etag(previous.digest, previous.stale_reason, previous.revision)
            headers["If-None-Match"] = types.format_if_none_match(etag)
        expiry = time.monotonic() + timeout
        while True:
            wait = min(max(expiry - time.monotonic(), 0.0), _POLL_SECONDS)
            try:
                try:
                    if body := self._gateways.send_request(
                        "GET", path, httpx.Response.read, headers=headers, wait_seconds=wait
                    ):
                        return decode_reply(body, types.LatestSummary)
                except NotFoundError:
                    self.get_grid(grid)  # Raises for an unknown grid; a grid without a result is polled again.
            except UnavailableError:
                if time.monotonic() >= expiry:
                    raise
            if time.monotonic() >= expiry:
                return None

    def get_result(self, grid: str, case_id: CaseId | types.Case | types.LatestSummary = types.LATEST) -> Result:
        """Return the result of a published case; by default, the latest. A bare time follows corrections.

        A reply of ``get_latest`` or ``wait_for_latest`` gives its own result, with its staleness. So does a ``Case``.
        """
        freshness, headers = None, {}
        if isinstance(case_id, types.Case):
            # A replay's staleness is that of its original.
            freshness = get_freshness(case_id) if case_id.kind is types.CaseKind.FORECAST else None
            headers, case_id = {types.EXPECTED_CASE_HEADER: case_id.format_identity()}, case_id.result_id
        elif isinstance(case_id, types.LatestSummary):
            assert case_id.forecast_time
            freshness, case_id = get_freshness(case_id), format_revision(case_id.forecast_time, case_id.revision)
        path = format_path("grids", grid, "results", format_case_name(case_id))
        info = self._gateways.request_json("GET", path, types.ResultInfo, headers=headers)
        return Result(self._gateways, add_freshness(info, freshness))

    def get_series(self, grid: str, element: str, start: str | datetime, end: str | datetime) -> Series:
        """Return the values of an ``element``, such as bus.7 or feeder.NAME, in each result of a range of times."""
        query: dict[str, object] = {"element": element, "start": format_case_name(start), "end": format_case_name(end)}
        return self._gateways.request_json("GET", format_path("grids", grid, "series"), Series, query=query)

    def get_progress(self, grid: str, case_id: CaseId | None = None) -> types.Progress:
        """Return the iterations of ``case_id`` while it runs; by default, of a running case or the last one."""
        query = {"case": case_id and format_case_name(case_id)}
        return self._gateways.request_json("GET", format_path("grids", grid, "progress"), types.Progress, query=query)

    def get_health(self) -> types.ClusterHealth:
        return self._gateways.request_json("GET", format_path("health"), types.ClusterHealth)

    def acknowledge_metadata_loss(self, grid: str) -> None:
        """Resume serving ``grid`` although etcd has lost some of its publications."""
        path = format_path("grids", grid, "acknowledge-loss")
        self._gateways.request_no_content("POST", path, precondition=_create_precondition(grid))

    def _has_table(self, correction: types.Case, table: bytes) -> bool:
        with suppress(ExpiredError):
            return self.read_forecast(correction.grid, correction.case_id, submitted=True) == table
        try:  # A submission for an existing revision changes nothing, and is compared with the digest in its record.
            self.submit_forecast(correction.grid, table, correction.case_id)
        except ConflictError:
            return False
        return True

    def _needs_new_solve(self, case: types.Case) -> bool:
        has_failed = case.status in (
            types.CaseStatus.FAILED,
            types.CaseStatus.MISSED_DEADLINE,
            types.CaseStatus.SUPERSEDED,
        )
        if has_failed or case.model_number != self.get_grid(case.grid).model.number:
            return True
        with suppress(ExpiredError, NotFoundError):
            return self.list_contributions(case.grid, case.result_id).needs_correction
        return False

    def _send_table(
        self, grid: str, method: str, path: str, forecast: ForecastTable, query: dict[str, object]
    ) -> types.Case:
        body, query = read_table(forecast), {"file_name": get_file_name(forecast)} | query
        headers = {"Content-Type": types.detect_table_media_type(body)}
        return self._gateways.request_json(
            method,
            path,
            types.Case,
            query=query,
            headers=headers,
            body=body,
            precondition=_create_precondition(grid, reuses_etag=True),
        )


def _create_precondition(grid: str, repetition: Repetition = Repetition.SAME_GRID, **options: bool) -> Precondition:
    return Precondition(format_path("grids", grid, "etag"), repetition, **options)


def _create_study_query(deadline: float | None) -> dict[str, object]:
    """Include a unique ``request_id``, with which a request repeated on another gateway gives the same case."""
    return {"deadline": deadline, "request_id": uuid.uuid4().hex[-16:]}


def _read_import_events(report_progress: ReportProgress | None, response: httpx.Response) -> types.GridImport:
    for line in response.iter_lines():
        match msgspec.json.decode(line, type=types.ImportEvent):
            case types.GridImport() as grid_import:
                return grid_import
            case types.ErrorReply() as reply:
                raise create_error(reply)
            case types.ImportProgress(completed_count, total_count) if report_progress:
                report_progress(completed_count, total_count)
    raise UnavailableError("the response ended before the import did")
