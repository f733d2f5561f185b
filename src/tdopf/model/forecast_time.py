"""Forecast times as RFC 3339 text, and the IDs of a forecast's revisions."""

import re
from datetime import UTC, datetime

from tdopf.model.errors import InputError

_REVISION_SUFFIX = re.compile(r"-r([0-9]{1,3})\Z", re.IGNORECASE)
_MAX_FORECAST_TIME = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)  # A revision adds microseconds to it.
_LEAP_SECOND = re.compile(r"[T ]\d\d:\d\d:60", re.IGNORECASE)


def parse_time(text: str) -> datetime:
    """Parse an RFC 3339 time and convert it to UTC."""
    try:
        time = datetime.fromisoformat(text.strip().upper())
        if time.tzinfo is not None:
            return time.astimezone(UTC)
    except (ValueError, OverflowError) as error:
        if _LEAP_SECOND.search(text):
            raise InputError(f"time {text!r} is a leap second; use the second before or after it") from error
        raise InputError(f"time {text!r} is not an RFC 3339 time such as 2025-06-21T10:05:00Z") from error
    raise InputError(f"time {text!r} has no UTC offset; append Z or an offset such as +02:00")


def format_time(time: datetime) -> str:
    """Return the canonical RFC 3339 spelling of ``time``, which is also the case ID of its forecast."""
    return time.astimezone(UTC).isoformat().replace("+00:00", "Z")


def parse_revision(text: str) -> tuple[datetime, int | None]:
    """Parse a time with an optional suffix such as ``-r1``. The revision is None without the suffix."""
    suffix = _REVISION_SUFFIX.search(text)
    time = parse_time(text[: suffix.start()] if suffix else text)
    if time > _MAX_FORECAST_TIME:
        raise InputError(f"forecast time {text!r} is after {format_time(_MAX_FORECAST_TIME)}")
    return time, int(suffix[1]) if suffix else None


def format_revision(time: datetime, revision: int) -> str:
    """Return the name of exactly one revision. Revision 0 is the forecast that was submitted first."""
    return f"{format_time(time)}-r{revision}"


def format_case_id(time: datetime, revision: int) -> str:
    return format_revision(time, revision) if revision else format_time(time)
