"""The time and staleness of the case that ``latest`` names: in JSON bodies, in headers and beside exported files."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Annotated, Any, TypeVar
from urllib.parse import quote, unquote

from msgspec import UNSET, Meta, Struct, UnsetType, json
from msgspec.structs import replace

from tdopf.model.forecast_time import format_case_id, format_time, parse_time

FORECAST_TIME_HEADER = "Tdopf-Forecast-Time"
REVISION_HEADER = "Tdopf-Revision"
STALE_HEADER = "Tdopf-Stale"  # true or false
STALE_REASON_HEADER = "Tdopf-Stale-Reason"  # Percent-encoded and truncated.

_MAX_HEADER_REASON_LENGTH = 200  # A proxy can refuse a response with over 4 kB of headers.

T = TypeVar("T")


class Freshness(Struct, frozen=True):
    """The state of ``latest`` when a request resolved it."""

    forecast_time: datetime
    revision: int
    stale: bool
    stale_reason: str | None

    @property
    def case_id(self) -> str:
        return format_case_id(self.forecast_time, self.revision)

    def format_headers(self) -> dict[str, str]:
        headers = {
            FORECAST_TIME_HEADER: format_time(self.forecast_time),
            REVISION_HEADER: str(self.revision),
            STALE_HEADER: str(self.stale).lower(),
        }
        if self.stale_reason:
            headers[STALE_REASON_HEADER] = quote(self.stale_reason[:_MAX_HEADER_REASON_LENGTH], safe=" :,;'()=")
        return headers


def parse_freshness_headers(headers: Mapping[str, str]) -> Freshness | None:
    if STALE_HEADER not in headers:
        return None
    time, revision = parse_time(headers[FORECAST_TIME_HEADER]), int(headers[REVISION_HEADER])
    reason = unquote(headers.get(STALE_REASON_HEADER, "")) or None
    return Freshness(time, revision, headers[STALE_HEADER] == "true", reason)


class StalenessFields(Struct, frozen=True, kw_only=True):
    """The base of a reply that states its case's time itself. The fields are set if the request named ``latest``."""

    stale: Annotated[bool, Meta(description="Of `latest`; only if the request named it.")] | UnsetType = UNSET
    stale_reason: str | UnsetType | None = UNSET


class FreshnessFields(StalenessFields, frozen=True, kw_only=True):
    """The base of every other reply about one case."""

    forecast_time: Annotated[datetime, Meta(description="Of `latest`; only if the request named it.")] | UnsetType = (
        UNSET
    )
    revision: int | UnsetType = UNSET


def add_freshness(reply: T, freshness: Freshness | None) -> T:
    """Return ``reply`` with the fields of ``freshness`` that it inherits."""
    if freshness is None or not isinstance(reply, StalenessFields):
        return reply
    base_type = FreshnessFields if isinstance(reply, FreshnessFields) else StalenessFields
    return replace(reply, **{name: getattr(freshness, name) for name in base_type.__struct_fields__})


def get_freshness(reply: Any) -> Freshness | None:
    """Return the fields of ``Freshness`` that ``reply`` has; None if its request did not name ``latest``."""
    if reply.stale is UNSET:
        return None
    return Freshness(reply.forecast_time, reply.revision, reply.stale, reply.stale_reason)


class CaseFile(bytes):
    """A downloaded file. ``freshness`` is None unless the request named ``latest``."""

    freshness: Freshness | None = None

    @property
    def stale(self) -> bool | None:
        return self.freshness.stale if self.freshness else None

    @property
    def forecast_time(self) -> datetime | None:
        return self.freshness.forecast_time if self.freshness else None


def format_stale_comment(comment_prefix: str, freshness: Freshness | None) -> str:
    """Return the first line of a script that is exported from a stale result; otherwise an empty string."""
    if not (freshness and freshness.stale):
        return ""
    reason = " ".join((freshness.stale_reason or "").split())[:_MAX_HEADER_REASON_LENGTH]
    reason = reason.encode("ascii", errors="replace").decode()  # The script's encoding is that of its model.
    return f"{comment_prefix} stale: true. This is the result for {freshness.case_id}, but {reason}\n"


@contextmanager
def mark_stale_files(marker_path: Path, freshness: Freshness | None) -> Iterator[None]:
    """Write ``marker_path`` before the files of a stale result, and delete it after those of any other."""
    if is_stale := bool(freshness and freshness.stale):
        marker_path.parent.mkdir(parents=True, exist_ok=True)
        marker_path.write_bytes(json.format(json.encode(freshness)) + b"\n")
    yield
    if not is_stale:
        marker_path.unlink(missing_ok=True)
