"""Exit statuses, errors and JSON output, shared by all commands."""

import json
from enum import IntEnum
from typing import IO, Any

import click

_JSON_META_KEY = "tdopf.as_json"


class ExitStatus(IntEnum):
    FAILED = 1
    BAD_INPUT = 2


class CommandError(click.ClickException):
    """Ends a command with a message on standard error and, under ``--json``, an object on standard output."""

    def __init__(self, message: str, exit_status: ExitStatus = ExitStatus.FAILED) -> None:
        super().__init__(message)
        self.exit_code = exit_status  # type: ignore[misc]
        self._as_json = click.get_current_context().meta.get(_JSON_META_KEY, False)

    def show(self, file: IO[Any] | None = None) -> None:
        if self._as_json:
            click.echo(json.dumps({"error": self.message}))
        super().show(file)


def _record_json_flag(context: click.Context, _: click.Parameter, as_json: bool) -> bool:
    context.meta[_JSON_META_KEY] = as_json
    return as_json


json_option = click.option(
    "--json", "as_json", is_flag=True, callback=_record_json_flag, help="Print one JSON value on standard output."
)


def print_json(value: object, *, indent: int = 2) -> None:
    """Print built-in values, dataclasses or structs as JSON; on one line if ``indent`` is negative."""
    import msgspec

    click.echo(msgspec.json.format(msgspec.json.encode(value), indent=indent))


def append_model_name(element: str | int, name: str | None) -> str:
    return f"{element} ({name})" if name else str(element)
