"""Forecast times as RFC 3339 text."""

from datetime import UTC, datetime

from tdopf.model.errors import InputError


def parse_time(text: str) -> datetime:
    """Parse an RFC 3339 time and convert it to UTC."""
    try:
        time = datetime.fromisoformat(text.strip().upper())
        if time.tzinfo is not None:
            return time.astimezone(UTC)
    except (ValueError, OverflowError) as error:
        raise InputError(f"time {text!r} is not an RFC 3339 time such as 2025-06-21T10:05:00Z") from error
    raise InputError(f"time {text!r} has no UTC offset; append Z or an offset such as +02:00")


def format_time(time: datetime) -> str:
    """Return the canonical RFC 3339 spelling of ``time``, which is also the case ID of its forecast."""
    return time.astimezone(UTC).isoformat().replace("+00:00", "Z")
