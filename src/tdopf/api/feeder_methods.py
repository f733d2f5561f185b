"""The methods of ``Client`` that a token limited to feeders can use."""

import math
import time
from contextlib import suppress
from datetime import datetime

import httpx

from tdopf.api import types
from tdopf.api.contributions import Contributions
from tdopf.api.errors import NoResultError, UnavailableError
from tdopf.api.freshness import format_stale_comment, get_freshness
from tdopf.api.gateways import GatewayPool, decode_reply, format_path
from tdopf.api.inputs import CaseId, ForecastTable, format_case_name, format_exact_case_id, get_file_name, read_table
from tdopf.api.preconditions import Precondition

# Thousands of operators wait at once, so they renew a long poll and probe its gateway less often than other clients.
_POLL_SECONDS, _PROBE_SECONDS = 30.0, 5.0


class FeederMethods:
    _gateways: GatewayPool

    def get_feeder_setpoints(self, grid: str, feeder: str, case_id: CaseId = types.LATEST) -> types.FeederSetpoints:
        """Return one feeder's part of a result; by default of the latest, with its time and staleness."""
        path = format_path("grids", grid, "results", format_case_name(case_id), "feeders", feeder)
        return self._gateways.request_json("GET", path, types.FeederSetpoints)

    def get_voltage_profile(self, grid: str, feeder: str, case_id: CaseId = types.LATEST) -> types.VoltageProfile:
        path = format_path("grids", grid, "results", format_case_name(case_id), "feeders", feeder, "voltages")
        return self._gateways.request_json("GET", path, types.VoltageProfile)

    def export_opendss(self, grid: str, feeder: str, case_id: CaseId | types.FeederSetpoints = types.LATEST) -> str:
        """Like ``Result.export_opendss``. A reply of ``get_feeder_setpoints`` gives its own case and staleness."""
        freshness = None
        if isinstance(case_id, types.FeederSetpoints):
            assert case_id.case_id
            freshness, case_id = get_freshness(case_id), format_exact_case_id(case_id.case_id)
        path = format_path("grids", grid, "results", format_case_name(case_id), "feeders", feeder, "opendss")
        script = self._gateways.get_case_file(path)
        return format_stale_comment("!", freshness or script.freshness) + script.decode(errors="surrogateescape")

    def wait_for_feeder_setpoints(
        self, grid: str, feeder: str, previous: types.FeederSetpoints | None = None, *, timeout: float = math.inf
    ) -> types.FeederSetpoints | None:
        """Return the latest setpoints once their case or staleness differs from ``previous``; None after ``timeout``.

        An outage is waited out until then.
        """
        path = format_path("grids", grid, "latest", "feeders", feeder)
        headers = {"If-None-Match": types.format_if_none_match(previous.format_etag())} if previous else {}
        expiry = time.monotonic() + timeout
        while True:
            wait = min(max(expiry - time.monotonic(), 0.0), _POLL_SECONDS)
            try:
                with suppress(NoResultError):
                    if body := self._gateways.send_request(
                        "GET",
                        path,
                        httpx.Response.read,
                        headers=headers,
                        wait_seconds=wait,
                        probe_seconds=_PROBE_SECONDS,
                    ):
                        return decode_reply(body, types.FeederSetpoints)
            except UnavailableError:
                if time.monotonic() >= expiry:
                    raise
            if time.monotonic() >= expiry:
                return None

    def contribute_rows(self, grid: str, rows: ForecastTable, forecast_time: str | datetime) -> Contributions:
        """Send forecast rows for some feeders, in place of their earlier ones for that time. Returns once durable."""
        path, body = format_path("grids", grid, "contributions", format_case_name(forecast_time)), read_table(rows)
        headers, query = {"Content-Type": types.detect_table_media_type(body)}, {"file_name": get_file_name(rows)}
        return self._gateways.request_json(
            "PUT",
            path,
            Contributions,
            query=query,
            headers=headers,
            body=body,
            precondition=_create_precondition(grid),
            probe_seconds=_PROBE_SECONDS,
        )

    def withdraw_contribution(self, grid: str, feeder: str, forecast_time: str | datetime) -> None:
        """Keep the feeder's rows for that time out of any forecast or correction that is submitted later."""
        path = format_path("grids", grid, "contributions", format_case_name(forecast_time), "feeders", feeder)
        self._gateways.request_no_content("DELETE", path, precondition=_create_precondition(grid))

    def list_contributions(self, grid: str, case_id: CaseId) -> Contributions:
        """Return who has contributed rows for the token's feeders, and whether the case has merged them."""
        path = format_path("grids", grid, "contributions", format_case_name(case_id))
        return self._gateways.request_json("GET", path, Contributions)


def _create_precondition(grid: str) -> Precondition:
    return Precondition(format_path("grids", grid, "contributions", "etag"), requires_etag=True)
