"""Structured logs: one JSON object per line on standard error, which the supervisor directs to a file."""

import logging
import os
import shutil
from datetime import UTC, datetime
from pathlib import Path

import msgspec

MAX_LOG_BYTES = 16 << 20

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Writes the entries of a call's ``extra`` as top-level fields."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields |= {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=_convert_value).decode()


def _convert_value(value: object) -> object:
    return value.tolist() if hasattr(value, "tolist") else str(value)


def configure_logging(process_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("tdopf").setLevel(os.environ.get("TDOPF_LOG_LEVEL", "INFO").upper())
    logging.captureWarnings(True)


def rotate_logs(log_directory: Path, max_bytes: int = MAX_LOG_BYTES) -> None:
    """Copy each oversized log to ``<name>.log.1`` and truncate it; its writer keeps appending to the same file."""
    for path in log_directory.glob("*.log"):
        if path.stat().st_size > max_bytes:
            shutil.copyfile(path, path.with_suffix(".log.1"))
            os.truncate(path, 0)


def read_log_tail(path: Path, max_characters: int = 3000) -> str:
    return path.read_text(errors="replace")[-max_characters:].replace("\\n", "\n") if path.exists() else ""
