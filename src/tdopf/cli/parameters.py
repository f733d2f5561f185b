"""Parameter types and options that several commands share."""

import re
from pathlib import Path
from typing import Any

import click

INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
INPUT_DIRECTORY = click.Path(exists=True, file_okay=False, path_type=Path)
OUTPUT_DIRECTORY = click.Path(file_okay=False, path_type=Path)

grid_directory_argument = click.argument("grid_directory", metavar="GRID_DIR", type=INPUT_DIRECTORY)
time_option = click.option("--time", default="latest", help="A forecast time or a study ID.")
processes_option = click.option(
    "--processes", "process_count", type=click.IntRange(min=1), help="Count of processes.  [default: one per core]"
)
cache_option = click.option(
    "--cache/--no-cache", "uses_cache", default=True, help="Reuse imported feeders from ~/.cache/tdopf/feeders."
)

_SECONDS_PER_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


class Duration(click.ParamType):
    """A positive number with the unit s, m, h or d, converted to seconds. ``forever`` is infinite, if allowed."""

    name = "duration"

    def __init__(self, *, allow_forever: bool = False) -> None:
        self._allow_forever = allow_forever

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        text = str(value).strip()
        if self._allow_forever and text.lower() == "forever":
            return float("inf")
        match = re.fullmatch(r"(\d+\.?\d*) ?([smhd])", text)
        if not match or not float(match[1]):
            self.fail(f"{value!r} is not a positive duration such as 90s, 5m, 12h or 30d", param, ctx)
        return float(match[1]) * _SECONDS_PER_UNIT[match[2]]


def format_duration(seconds: float | None) -> str:
    if seconds is None:
        return "forever"
    unit = next((unit for unit in "dhm" if seconds % _SECONDS_PER_UNIT[unit] == 0), "s")
    return f"{seconds / _SECONDS_PER_UNIT[unit]:g}{unit}"


class CountRange(click.ParamType):
    """``MIN:MAX``, or one count for both."""

    name = "min:max"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> tuple[int, int]:
        match = re.fullmatch(r"(\d+)(?:[:-](\d+))?", str(value).strip())
        if not match:
            self.fail(f"{value!r} is not a range such as 400:3000", param, ctx)
        return int(match[1]), int(match[2] or match[1])
