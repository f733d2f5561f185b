"""Spans of time as log records of level DEBUG. ``benchmarks.time_breakdown`` joins those of all processes."""

import logging
import time

logger = logging.getLogger(__name__)


def is_tracing() -> bool:
    return logger.isEnabledFor(logging.DEBUG)


def record_span(kind: str, started_at: float, **fields: object) -> None:
    """Log a span from the ``time.monotonic`` reading ``started_at`` until the record's time."""
    if is_tracing():
        logger.debug(kind, extra={"seconds": time.monotonic() - started_at, **fields})
