"""Forecasts for the small grids, through the Python client."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime

from tdopf.api.errors import UnavailableError
from tdopf.client import Client
from testbed.service import encode_forecast


def publish_forecast(client: Client, grid: str) -> tuple[float, float]:
    """Return the seconds until acceptance and until publication. A refused submission is repeated for up to 90 s."""
    started, forecast_time = time.monotonic(), format_present_time()
    while time.monotonic() - started < 90:
        with suppress(UnavailableError):
            case = client.submit_forecast(grid, encode_forecast(0.8), forecast_time)
            accepted_seconds = time.monotonic() - started
            is_published = client.wait_for_case(case).status == "published" and client.get_latest(grid)
            return accepted_seconds, time.monotonic() - started if is_published else math.inf
    return math.inf, math.inf


def publish_at_once(urls: list[str], token: str, grids: list[str]) -> list[float]:
    def publish_with_own_client(index: int) -> float:
        with Client(urls[index % len(urls) :] + urls[: index % len(urls)], token) as client:
            return publish_forecast(client, grids[index])[1]

    with ThreadPoolExecutor(len(grids)) as executor:
        return list(executor.map(publish_with_own_client, range(len(grids))))


def format_present_time() -> str:
    return datetime.now(UTC).isoformat()
