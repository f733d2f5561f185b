"""Concurrent submitters and readers that use only the public HTTP API, and record every request, retries included."""

import itertools
import random
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from functools import partial

import httpx

from tdopf.cluster.catalog.priority import MAX_PAUSE_SECONDS
from testbed.history.events import FINAL_STATUSES, RESULT_FILES, Event, Operation, Phase, join_case_id, split_case_id

INFEASIBLE_TABLE = b"feeder,element,scale\n,bus.*,50\n"
_FIRST_CASE_ID = "2025-01-01T00:00:00Z"
_MAX_REVISION = 9  # Up to here, case IDs sort as text.
_REQUEST_TIMEOUT_SECONDS = 3.0
_RECOVERY_TIMEOUT_SECONDS = 180.0
_ROTATION_TIMEOUT_SECONDS = 10.0  # A revocation takes 1.5 s without any fault.
_OVERWRITES = (
    Operation.WITHDRAW,
    Operation.DELETE_GRID,
    Operation.SET_POLICY,
    Operation.ROTATE_TOKEN,
    Operation.CREATE_TOKEN,
    Operation.REVOKE_TOKEN,
    Operation.CANCEL_BATCH,
)
_ROUTES = {
    Operation.SUBMIT: ("PUT", "grids/{grid}/forecasts/{time}-r{revision}"),
    Operation.WITHDRAW: ("DELETE", "grids/{grid}/forecasts/{case_id}"),
    Operation.READ_BY_TIME: ("GET", "grids/{grid}/results/{time}"),
    Operation.READ_STATUS: ("GET", "grids/{grid}/forecasts/{case_id}"),
    Operation.READ_LATEST: ("GET", "grids/{grid}/latest"),
    Operation.READ_TABLE: ("GET", "grids/{grid}/forecasts/{case_id}/table?submitted=true"),
    Operation.READ_MERGED_TABLE: ("GET", "grids/{grid}/forecasts/{case_id}/table"),
    Operation.READ_SETPOINTS: ("GET", "grids/{grid}/latest/feeders/{feeder}?wait=0.5"),
    Operation.CONTRIBUTE: ("PUT", "grids/{grid}/contributions/{forecast_time}"),
    Operation.CREATE_TOKEN: ("POST", "named-tokens"),
    Operation.REVOKE_TOKEN: ("POST", "named-tokens/revocations"),
    Operation.READ_INFO: ("GET", "grids/{grid}/results/{time}-r{revision}"),
    Operation.READ_FILE: ("GET", "grids/{grid}/results/{time}-r{revision}/{file_name}"),
    Operation.READ_REPORT: ("GET", "grids/{grid}/results/{time}-r{revision}/contingencies"),
    Operation.READ_SERIES: (
        "GET",
        "grids/{grid}/series?element={element}&start={forecast_time}&end=2026-01-01T00:00:00Z",
    ),
    Operation.DELETE_GRID: ("DELETE", "grids/{grid}"),
    Operation.SET_POLICY: ("PATCH", "grids/{grid}/policy"),
    Operation.ROTATE_TOKEN: ("PUT", "tokens/{scope}"),
    Operation.CREATE_BATCH: ("PUT", "grids/{grid}/batches/{batch_id}"),
    Operation.READ_BATCH: ("GET", "grids/{grid}/batches/{batch_id}"),
    Operation.CANCEL_BATCH: ("DELETE", "grids/{grid}/batches/{batch_id}"),
}


class Recorder:
    """Drives a grid to which only this ``history`` has submitted. ``tables`` are feasible forecasts."""

    def __init__(self, history, urls, token, grid_name, tables, ca_file=None):
        self.history, self.urls, self.tables = history, list(urls), tables
        self.phase = Phase.LOAD
        self.published_ids = set()
        self.grid_name = grid_name
        self.failover_urls = list(urls)  # The gateway that answered last is first.
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=ca_file),
            timeout=_REQUEST_TIMEOUT_SECONDS,
            trust_env=False,
        )
        self._etags = {}  # By the path that gives them. A submission reuses its grid's until it gets 412.
        self._setpoint_etags = {}  # By gateway.
        self._case_ids = sorted({event.case_id for event in history.read_events()} - {""})
        self.restart_case_ids(max(self._case_ids, default=_FIRST_CASE_ID))

    def restart_case_ids(self, previous_id=_FIRST_CASE_ID):
        """Allocate forecast times from the interval after ``previous_id``."""
        previous_time = datetime.fromisoformat(split_case_id(previous_id)[0])
        self._timestamps = itertools.count(int(previous_time.timestamp()) + 300, 300)

    def allocate_case_id(self):
        case_id = datetime.fromtimestamp(next(self._timestamps), UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        self._case_ids.append(case_id)
        return case_id

    def allocate_correction_id(self):
        forecast_time, revision = split_case_id(max(self._case_ids))
        case_id = join_case_id(forecast_time, min(revision + 1, _MAX_REVISION))
        self._case_ids.append(case_id)
        return case_id

    def format_route(self, event):
        """Return the method, the path below ``/v1/`` and a submission's query parameters."""
        forecast_time, revision = split_case_id(event.case_id)
        names = {
            name: getattr(event, name)
            for name in ("case_id", "file_name", "scope", "batch_id", "feeder", "forecast_time", "element")
        }
        method, template = _ROUTES[event.operation]
        return method, template.format(grid=self.grid_name, time=forecast_time, revision=revision, **names), {}

    def choose_timeout(self, event):
        is_revocation = event.operation in (Operation.ROTATE_TOKEN, Operation.REVOKE_TOKEN)
        return _ROTATION_TIMEOUT_SECONDS if is_revocation else _REQUEST_TIMEOUT_SECONDS

    def send_request(
        self, url, operation, case_id="", file_name="", table=b"", deadline=90.0, original=None, is_poll=False, **fields
    ):
        """Send and record one request. ``fields`` are the event's further fields, such as ``token``.

        ``original`` is the event that ``Operation.RESEND`` repeats. With ``is_poll``, a read of setpoints waits for
        others than those of the gateway's last reply.
        """
        event = Event(operation, time.time(), 0.0, None, case_id, file_name=file_name, url=url, **fields)
        event.phase = self.phase
        if original:
            event.request, event.etag = original.request, original.etag
        etag_path = self._format_etag_path(operation, event.scope)
        headers = {"Authorization": f"Bearer {event.token}"} if event.token else {}
        timeout = self.choose_timeout(event)
        if operation is Operation.SUBMIT and table:
            event.digest = self.history.store_blob(table)
        method, route, query = self.format_route(original or event)
        path = f"{url}/v1/{route}"
        if is_poll and url in self._setpoint_etags:
            headers["If-None-Match"] = self._setpoint_etags[url]
        try:
            if method != "GET" and operation is not Operation.CONTRIBUTE:
                event.etag = event.etag or self._etags.get(etag_path) or self._read_etag(url, etag_path)
                headers |= {"If-Match": event.etag} if event.etag else {}
            if operation in (Operation.SUBMIT, Operation.CONTRIBUTE):
                headers["Content-Type"] = "application/vnd.apache.parquet" if table[:4] == b"PAR1" else "text/csv"
                query |= {"deadline": deadline} if deadline else {}
                response = self._http.request(
                    method, path, content=table, params=query, headers=headers, timeout=timeout
                )
            else:
                response = self._http.request(
                    method, path, json=event.request or None, headers=headers, timeout=timeout
                )
        except httpx.HTTPError as error:
            event.ended, event.body = time.time(), {"error": repr(error)}
        else:
            event.ended, event.status_code = time.time(), response.status_code
            if event.status_code == 412:
                self._etags.pop(etag_path, None)
            if event.is_success and operation in (
                Operation.READ_TABLE,
                Operation.READ_MERGED_TABLE,
                Operation.READ_FILE,
            ):
                event.digest = self.history.store_blob(response.content)
            elif event.status_code != 204:
                event.body = response.json() if event.is_success else {"error": response.text}
            if event.is_success and operation is Operation.READ_LATEST:
                event.case_id = join_case_id(event.body["forecast_time"], event.body["revision"])
            if event.status_code in (200, 304) and operation is Operation.READ_SETPOINTS:
                forecast_time, revision = (response.headers[f"Tdopf-{name}"] for name in ("Forecast-Time", "Revision"))
                event.case_id = join_case_id(forecast_time, int(revision))
                self._setpoint_etags[url] = response.headers["ETag"]
            if event.is_success and operation is Operation.READ_BY_TIME:
                event.case_id = event.body["case"]["case_id"]
        if event.case_status == "published":
            self.published_ids.add(event.case_id)
        self.history.append_event(event)
        return event

    def retry_request(self, operation, case_id="", urls=None, **options):
        """Repeat a request until it has a definite response. ``urls`` is rotated in place at each failure."""
        is_default = urls is None
        urls = urls or list(self.failover_urls)
        expiry = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        if operation in _OVERWRITES:
            self._refresh_etag(self._format_etag_path(operation, options.get("scope")))
        retried_codes = (None, 429, 500, 503, *([] if operation is Operation.RESEND else [412]))
        while (event := self.send_request(urls[0], operation, case_id, **options)).status_code in retried_codes:
            if time.monotonic() > expiry:
                raise TimeoutError(f"no gateway answered within {_RECOVERY_TIMEOUT_SECONDS} s; last attempt: {event}")
            urls.append(urls.pop(0))
            time.sleep(0.05)
        if is_default:
            self.failover_urls = urls
        return event

    def _format_etag_path(self, operation, scope):
        if operation in (Operation.CREATE_TOKEN, Operation.REVOKE_TOKEN):
            return "named-tokens/etag"
        return f"tokens/{scope}" if operation is Operation.ROTATE_TOKEN else f"grids/{self.grid_name}/etag"

    def _read_etag(self, url, path):
        """Return an empty string if the gateway's release has no entity tags."""
        if (response := self._http.get(f"{url}/v1/{path}")).status_code in (404, 405):
            return ""
        self._etags[path] = etag = response.raise_for_status().headers["ETag"]
        return etag

    def _refresh_etag(self, path):
        """Ask the gateway that answered last, so that a failing one receives the write itself, with a current tag."""
        with suppress(httpx.HTTPError):
            self._read_etag(self.failover_urls[0], path)

    def wait_for_case(self, event, urls=None):
        expiry = time.monotonic() + event.body.get("deadline_seconds", 0) + _RECOVERY_TIMEOUT_SECONDS
        while event.is_success and event.case_status not in FINAL_STATUSES and time.monotonic() < expiry:
            time.sleep(0.05)
            event = self.retry_request(Operation.READ_STATUS, event.case_id, urls)
        return event

    def solve_table(self, table, deadline=600.0, is_correction=False):
        case_id = self.allocate_correction_id() if is_correction else self.allocate_case_id()
        return self.wait_for_case(self.retry_request(Operation.SUBMIT, case_id, table=table, deadline=deadline))

    def record_reference(self):
        """Solve every table without faults. These objectives are the expected ones."""
        self.phase = Phase.REFERENCE
        for table in self.tables:
            if (event := self.solve_table(table)).case_status != "published":
                raise RuntimeError(f"a fault-free forecast was not published: {event}")
            self.read_case(event.case_id)
        self.phase = Phase.LOAD

    @contextmanager
    def record_load(self, seed, submitter_count=3, reader_count=4, max_read_delay=0.08):
        """Run the submitters and readers for the duration of the block."""
        is_stopped = threading.Event()
        run_reader = partial(self._run_reader, max_delay=max_read_delay)
        clients = [self._run_submitter] * submitter_count + [run_reader] * reader_count
        with ThreadPoolExecutor(len(clients)) as executor:
            futures = [
                executor.submit(client, index, random.Random(f"{seed}-{index}"), is_stopped)
                for index, client in enumerate(clients)
            ]
            try:
                yield
            finally:
                is_stopped.set()
        for future in futures:
            future.result()

    def record_read_back(self, case_ids=None, urls=None):
        """Read the final status, table and result of ``case_ids``, and ``latest`` from ``urls``; by default, all."""
        self.phase = Phase.READ_BACK
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(self.read_case, dict.fromkeys(self._case_ids if case_ids is None else case_ids)))
        for url in self.urls if urls is None else urls:
            self.retry_request(Operation.READ_LATEST, urls=[url])
        self.phase = Phase.LOAD

    def read_case(self, case_id):
        """Return the last attempt of each read."""
        reads = [event := self.wait_for_case(self.retry_request(Operation.READ_STATUS, case_id))]
        if event.is_success:
            reads.append(self.retry_request(Operation.READ_TABLE, case_id))
        if event.is_success and event.body.get("contribution_count"):
            reads.append(self.retry_request(Operation.READ_MERGED_TABLE, case_id, file_name="merged table"))
        if event.case_status == "published":
            reads.append(info := self.retry_request(Operation.READ_INFO, case_id))
            # Some results have further files, such as the initial state, which the verifier needs.
            for file_name in dict.fromkeys([*RESULT_FILES, *(info.body["file_sizes"] if info.is_success else ())]):
                reads.append(self.retry_request(Operation.READ_FILE, case_id, file_name=file_name))
        return reads

    def _run_submitter(self, _index, generator, is_stopped):
        urls = list(self.urls)
        while not is_stopped.wait(generator.uniform(0.0, 1.0)):
            if generator.random() < 0.3:
                generator.shuffle(urls)
            table = INFEASIBLE_TABLE if generator.random() < 0.03 else generator.choice(self.tables)
            # A deadline near the solve time makes expiry race with publication.
            deadline = generator.uniform(0.05, 1.0) if generator.random() < 0.15 else 90.0
            reuses_time = self._case_ids and generator.random() < 0.1
            allocate_id = (
                self.allocate_correction_id if self._case_ids and generator.random() < 0.2 else self.allocate_case_id
            )
            case_id = generator.choice(self._case_ids[-3:]) if reuses_time else allocate_id()
            for _ in range(generator.choice([1, 1, 1, 2])):
                event = self.retry_request(Operation.SUBMIT, case_id, urls, table=table, deadline=deadline)
            if generator.random() < 0.08:  # A withdrawal races with the publication.
                self.retry_request(Operation.WITHDRAW, case_id, urls)
            self.wait_for_case(event, urls)

    def _run_reader(self, index, generator, is_stopped, max_delay):
        """Read from one gateway only, so that a gateway that is cut off keeps receiving requests."""
        url = self.urls[index % len(self.urls)]
        while not is_stopped.wait(generator.uniform(0.0, max_delay)):
            latest = self.send_request(url, Operation.READ_LATEST)
            if self._case_ids and generator.random() < 0.3:
                case_id = generator.choice(self._case_ids[-generator.choice([3, len(self._case_ids)]) :])
                self.send_request(url, Operation.READ_STATUS, case_id)
                self.send_request(url, Operation.READ_BY_TIME, case_id)
                for result_id in (case_id, latest.case_id or case_id):
                    self.send_request(url, Operation.READ_FILE, result_id, generator.choice(RESULT_FILES))


class StudyRecorder(Recorder):
    """Records studies, whose case IDs are ``study-REQUEST_ID`` or ``study-BATCH_ID.INDEX``."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._attempted_ids = set()

    def choose_timeout(self, event):
        """A gateway pauses a batch's upload for forecasts. The first attempt may time out in that pause, as any can."""
        if event.operation is not Operation.SUBMIT or "." not in event.case_id:
            return super().choose_timeout(event)
        is_retry = event.case_id in self._attempted_ids
        self._attempted_ids.add(event.case_id)
        return super().choose_timeout(event) + is_retry * MAX_PAUSE_SECONDS

    def format_route(self, event):
        grid_path = f"grids/{self.grid_name}"
        name, _, index = event.case_id.removeprefix("study-").partition(".")
        if event.operation is Operation.SUBMIT and index:
            return "PUT", f"{grid_path}/batches/{name}/studies/{int(index)}", {}
        if event.operation is Operation.SUBMIT and event.replay_of:
            collection = "studies" if event.digest else "replays"
            return "POST", f"{grid_path}/forecasts/{event.replay_of}/{collection}", {"request_id": name}
        if event.operation is Operation.SUBMIT:
            return "POST", f"{grid_path}/studies", {"request_id": name}
        if event.operation in (Operation.READ_INFO, Operation.READ_FILE):
            return "GET", f"{grid_path}/results/{event.case_id}/{event.file_name}".rstrip("/"), {}
        return super().format_route(event)
