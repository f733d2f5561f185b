"""Finds CSV rows that a stray comma or quotation mark has damaged, and that a CSV parser reads without an error."""

import csv
import io
import re
import textwrap
from collections.abc import Sequence

from tdopf.model.errors import InputError

_MAX_QUOTED_LENGTH = 500
_END_MARKER = "\0end"  # A last line, which is a row of its own unless a quotation is still open.
_SPLIT_NUMBER = re.compile(r"(?:^|,) *([+-]?(?:0|[1-9]\d*),(?:\d{3}\.\d+|\d+(?:[eE][+-]?\d+)?)) *(?:,|$)")
# An element's name, a number or a Boolean.
_VALUE_CELL = re.compile(r"\S*(\.\S|\*).*|\W*\d\S*|true|false|yes|no|on|off|[tfyn]", re.IGNORECASE)


def abbreviate_cells(cells: Sequence[str]) -> str:
    return textwrap.shorten(str(list(cells[:_MAX_QUOTED_LENGTH])), _MAX_QUOTED_LENGTH)


def check_rows(body: str, delimiter: str, width: int, source: str) -> None:
    """Raise ``InputError`` for a damaged row of ``body``, whose header has ``width`` cells."""
    lines = io.StringIO(f"{body}\n{_END_MARKER}", newline="")
    row_count, lengths, safe_lengths, suspects = 0, set[int](), set[int](), dict[int, str]()
    try:
        for row in filter(None, csv.reader(lines, delimiter=delimiter, skipinitialspace=True)):
            row_count += 1
            if row == [_END_MARKER] or not (text := ",".join(row)).strip(", "):
                continue
            if ("\n" in text or "\r" in text) and any(
                _holds_rows(cell, index, delimiter, width) for index, cell in enumerate(row)
            ):
                raise csv.Error("a quoted cell is not closed, or includes the following rows")
            lengths.add(len(row))
            if len(row) > width and delimiter == "," and (match := _SPLIT_NUMBER.search(text)):
                suspects.setdefault(
                    len(row),
                    f"{source}: data row {row_count}, {abbreviate_cells(row)}, has {len(row)} cells, but the header "
                    f"has {width}; if {match[1]} is one number, write it without a comma, or else shorten the row",
                )
            else:
                safe_lengths.add(len(row))
    except csv.Error as error:
        raise InputError(
            f"{source}: data row {row_count}: {error}; check its quotation marks, or write the cell on one line"
        ) from error
    # If all rows are equally long and one has no number that could be split, the surplus cells are only padding.
    if suspects and not (len(lengths) == 1 and safe_lengths):
        raise InputError(next(iter(suspects.values())))


def _holds_rows(cell: str, column_index: int, delimiter: str, width: int) -> bool:
    """Return whether ``cell`` is a quotation that ends only in the same column of a later row, or never."""
    first_line, *other_lines = re.split(r"[\r\n]+", cell)
    if not other_lines or other_lines[-1] == _END_MARKER:
        return bool(other_lines)
    is_whole_row = cell.count(delimiter) >= width - 1 > 0
    is_prose = cell.count(delimiter) == cell.count(f"{delimiter} ")
    if other_lines[-1].count(delimiter) < column_index or (is_prose and not is_whole_row):
        return False
    rows = [line.split(delimiter)[:width] for line in (delimiter * column_index + first_line, *other_lines)]
    has_empty_cell = any(not text.strip() for row in rows[1:] for text in row[:-1])
    return has_empty_cell or any(_resembles_row(row, column_index) for row in rows)


def _resembles_row(cells: list[str], note_index: int) -> bool:
    """Return whether ``cells``, other than the one at ``note_index``, hold a value or only words without spaces."""
    others = [cell for index, cell in enumerate(cells) if index != note_index]
    if len(cells) < 2 or not any(map(str.strip, others)):
        return False
    return any(_VALUE_CELL.fullmatch(cell.strip(' "')) for cell in others) or not any(" " in cell for cell in others)
