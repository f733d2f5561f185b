"""Tables and progress bars for people. Values are printed as text, never as markup."""

import math
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager

import click

ReportProgress = Callable[[int, int | None], None]


def _count_decimals(column: Sequence[object]) -> int:
    """Return the fewest decimal places that show each float of ``column`` to about six significant digits."""
    values = [value for value in column if isinstance(value, float) and math.isfinite(value)]
    maximum = max(6 - len(f"{max(map(abs, values), default=0):.0f}"), 2)
    return next((count for count in range(maximum) if all(round(value, count) == value for value in values)), maximum)


def _format_cell(value: object, decimal_count: int) -> str:
    if value is None:
        return ""
    if isinstance(value, float):
        return f"{value:z,.{decimal_count}f}"
    return "".join(character if character.isprintable() else " " for character in str(value))


def print_fields(fields: Mapping[str, object]) -> None:
    """Print one ``label  value`` line for each field that is not None."""
    width = max(map(len, fields))
    for label, value in fields.items():
        if value is not None:
            click.echo(f"{click.style(label.ljust(width), bold=True)}  {_format_cell(value, _count_decimals([value]))}")


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, numeric ones right-aligned."""
    columns = []
    for column in zip(headers, *rows, strict=True):
        decimal_count = _count_decimals(column)
        cells = [_format_cell(value, decimal_count) for value in column]
        align = str.rjust if any(isinstance(value, int | float) for value in column) else str.ljust
        width = max(map(len, cells))
        columns.append([align(cell, width) for cell in cells])
    header, *lines = ("  ".join(cells).rstrip() for cells in zip(*columns, strict=True))
    click.echo("\n".join([click.style(header, bold=True), *lines]))


@contextmanager
def show_progress(description: str, *, is_enabled: bool = True) -> Iterator[ReportProgress]:
    """Yield ``report_progress(completed_count, total_count)``, which draws a bar if standard error is a terminal."""
    if not (is_enabled and sys.stderr.isatty()):
        yield lambda completed_count, total_count: None
        return

    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    columns = (
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TextColumn("{task.fields[count]}"),
        TimeElapsedColumn(),
    )
    with Progress(*columns, console=Console(stderr=True), transient=True, redirect_stdout=False) as progress:
        task = progress.add_task(description, total=None, count="")

        def report_progress(completed_count: int, total_count: int | None) -> None:
            count = f"{completed_count}/{total_count}" if total_count else completed_count
            progress.update(task, completed=completed_count, total=total_count or None, count=count)

        yield report_progress
