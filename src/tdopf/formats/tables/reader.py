"""The reader of every input table: CSV as spreadsheets save it, or Parquet.

The caller declares the columns. The result has exactly those, with empty cells and absent columns as nulls and without
blank rows. Column names ignore letter case, and a space or a hyphen equals an underscore.
"""

import codecs
import csv
import difflib
import io
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv as arrow_csv

from tdopf.formats.tables.cells import (
    DECIMAL_COMMA_DELIMITERS,
    convert_booleans,
    convert_durations,
    convert_integers,
    convert_numbers,
    convert_text,
    find_decimal_mark,
    find_thousands_separator,
    remove_thousands_separator,
    trim_text,
)
from tdopf.formats.tables.parquet_input import PARQUET_MAGIC, ParquetInput, copy_to_arrow
from tdopf.formats.tables.problems import ProblemList
from tdopf.formats.tables.resource_errors import raise_if_resource_error
from tdopf.formats.tables.row_checks import abbreviate_cells, check_rows
from tdopf.formats.tables.synonyms import find_meant_column, is_time_offset
from tdopf.model.errors import InputError
from tdopf.model.identifiers import normalize_name

# The key of the Parquet metadata in which a rewritten table keeps the warnings about its original, one in each line.
WARNINGS_KEY = b"tdopf.warnings"

_MAX_WARNINGS_BYTES = 1 << 14
_DELIMITERS = ",;\t|"
_CSV_BLOCK_BYTES = 4 << 20
_MAX_COLUMN_COUNT = 16384  # A spreadsheet's width.
_HEADER_SEARCH_BYTES = 1 << 16
_THREE_DECIMALS = re.compile(rb"\.\d\d\d(?![\deE])")
_DATA_CELL = re.compile(r"\.\S|\*|^\W*\d")  # An element's name or a number.
_ELEMENT_CLASSES = "bus|gen|branch|dcline|load|pvsystem|generator|storage|transformer|autotrans|capacitor|line|reactor"
_ELEMENT_NAME = re.compile(rf"({_ELEMENT_CLASSES})\.\S|(\*|feeder|limits)$", re.IGNORECASE)
_NUMBER_OR_BOOLEAN = re.compile(r"[+\u2212-]?([.,]?\d[\d.,'\s]*|inf)(e[+-]?\d+)?|true|false|yes|no|on|off|[tfyn]", re.I)
_QUALIFIED_NAME = re.compile(r"[a-z]+\.\S", re.IGNORECASE)
_NAME_SIMILARITY = 0.8  # The cutoff of difflib at which a name counts as misspelled.
_MAX_AMBIGUOUS_TITLE_COUNT = 20  # More such lines are data rows, and comparing their names would be slow.
# Files that people send in place of a table, by their first bytes.
_OTHER_FORMATS = {
    (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE): "encoded as UTF-16",
    (b"PK\x03\x04",): "an Excel or OpenDocument workbook, or a ZIP archive",
    (b"\xd0\xcf\x11\xe0",): "an Excel 97-2003 workbook",
    (b"\x1f\x8b",): "compressed with gzip",
}


class ColumnKind(Enum):
    TEXT = auto()
    NUMBER = auto()
    RATIO = auto()  # A number near 1, so that 1.025 does not mean 1025.
    INTEGER = auto()
    BOOLEAN = auto()

    @property
    def arrow_type(self) -> pa.DataType:
        types = {ColumnKind.TEXT: pa.string(), ColumnKind.INTEGER: pa.int64(), ColumnKind.BOOLEAN: pa.bool_()}
        return types.get(self, pa.float64())


_FRACTIONAL_KINDS = (ColumnKind.NUMBER, ColumnKind.RATIO)
_NUMERIC_KINDS = (*_FRACTIONAL_KINDS, ColumnKind.INTEGER)


@dataclass(frozen=True, slots=True)
class Column:
    name: str
    kind: ColumnKind = ColumnKind.TEXT
    required: bool = False  # The header must have it; its cells may still be empty.
    is_data_cell: Callable[[str], bool] | None = None  # Distinguishes a data row above the header from a title.
    known_names: frozenset[str] | None = None  # Normalized. Above the header, a cell that resembles none is a title's.
    unit_seconds: float | None = None  # Of a length of time, which Parquet can also store as a duration.


@dataclass(frozen=True, slots=True)
class Table:
    source: str
    data: pa.Table  # Text is as stored: untrimmed, and possibly dictionary-encoded.
    warnings: tuple[str, ...] = ()

    def to_records(self) -> list[dict[str, Any]]:
        """Return one dictionary per row, with text trimmed and ``None`` for an empty cell."""
        return [
            {name: (value.strip() or None) if isinstance(value, str) else value for name, value in record.items()}
            for record in self.data.to_pylist()
        ]

    def describe_row(self, row_index: int) -> str:
        return f"{self.source}, data row {row_index + 1}"


def read_file(path: Path) -> bytes:
    """Return the contents of ``path``, or raise ``InputError``."""
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def parse_table(
    data: bytes,
    source: str,
    columns: Sequence[Column],
    *,
    is_lenient: bool = False,
    ignores_synonyms: bool = False,
    reads_plain_numbers: bool = False,
) -> Table:
    """Parse CSV or Parquet ``data``; ``source`` names it in error messages.

    The options are for a stored table that earlier rules accepted: ``is_lenient`` omits the checks for damaged CSV
    rows, and ``ignores_synonyms`` that for other names of ``columns``. With ``reads_plain_numbers``, a duration is its
    count of ticks, and a whole number has no thousands separator.
    """
    problems, warnings = ProblemList(source), list[str]()
    try:
        if data[: len(PARQUET_MAGIC)] == PARQUET_MAGIC:
            (cells, header, warnings), delimiter = _read_parquet(data, source, columns, ignores_synonyms), ","
        else:
            header, delimiter, body_offset = _find_header(data, source, columns)
            matched = _match_header(header, source, columns, ignores_synonyms)
            if not is_lenient:
                warnings += _check_title_rows(data[:body_offset], delimiter, matched, source)
            cells, is_regular = _read_csv(data, header, delimiter, body_offset, source, matched)
            if not is_lenient and not is_regular:
                check_rows(data[body_offset:].decode(errors="replace"), delimiter, len(header), source)
            if not is_lenient and not len(cells):
                _check_not_joined(_list_ignored_columns(header, columns), data.endswith((b"\n", b"\r")), source)
            if not is_lenient and len(cells):
                warnings += _check_unnamed_columns(cells, matched, _list_unnamed_positions(header), delimiter, source)
        numbers, ratios = (
            [cells[column.name] for column in columns if column.kind in kinds and column.name in cells.column_names]
            for kinds in (_NUMERIC_KINDS, (ColumnKind.RATIO,))
        )
        decimal_mark = find_decimal_mark(numbers, ratios, delimiter)
        if not reads_plain_numbers:
            cells = _normalize_numbers(cells, columns, find_thousands_separator(numbers, delimiter), problems)
        converted = {column.name: _convert_column(cells, column, decimal_mark, problems) for column in columns}
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise_if_resource_error(error)
        raise InputError(f"{source}: not a valid UTF-8 CSV or Parquet table: {error}") from error
    problems.raise_if_any()
    warnings += _describe_ignored_columns(header, source, columns)
    if not len(rows := _drop_blank_rows(pa.table(converted))):
        warnings.append(f"{source}: the table has a header, but no rows")
    return Table(source, rows, tuple(warnings))


def _read_parquet(
    data: bytes, source: str, columns: Sequence[Column], ignores_synonyms: bool
) -> tuple[pa.Table, list[str], list[str]]:
    """Return the cells, the header and the stored warnings."""
    file = ParquetInput(data, source)
    header = file.schema.names
    matched = _match_header(header, source, columns, ignores_synonyms)
    cells = file.read_columns([header[position] for position in matched])
    stored = (file.schema.metadata or {}).get(WARNINGS_KEY, b"")[:_MAX_WARNINGS_BYTES]
    warnings = [f"{source}: {line.decode(errors='replace')}" for line in stored.splitlines()]
    return pa.table(cells.columns, [column.name for column in matched.values()]), header, warnings


def _read_csv(
    data: bytes, header: list[str], delimiter: str, body_offset: int, source: str, matched: dict[int, Column]
) -> tuple[pa.Table, bool]:
    """Return the cells, and whether each row is known to be one line with a cell for each column."""
    names = [matched[position].name if position in matched else str(position) for position in range(len(header))]
    text_types = {column.name: pa.string() for column in matched.values()}
    if body_offset >= len(data):
        return pa.schema(text_types).empty_table(), True
    body = copy_to_arrow(data).slice(body_offset)
    number_types = {column.name: pa.float64() for column in matched.values() if column.kind in _NUMERIC_KINDS}
    if delimiter in DECIMAL_COMMA_DELIMITERS and _THREE_DECIMALS.search(data, body_offset):
        number_types = {}  # Arrow would read 1.250 as a fraction, whatever the other cells suggest.
    has_decimal_comma = delimiter == ";" and b"," in data[body_offset : body_offset + _HEADER_SEARCH_BYTES]
    read_options = arrow_csv.ReadOptions(column_names=names, block_size=_CSV_BLOCK_BYTES)
    parse_options = arrow_csv.ParseOptions(delimiter=delimiter, newlines_in_values=b'"' in data)

    def read_cells(buffer: pa.Buffer, types: dict[str, pa.DataType]) -> pa.Table:
        types = types | {str(position): pa.binary() for position in _list_unnamed_positions(header)}
        convert_options = arrow_csv.ConvertOptions(
            column_types=types,
            include_columns=list(types),
            null_values=[""],
            decimal_point="," if has_decimal_comma else ".",
        )
        return arrow_csv.read_csv(buffer, read_options, parse_options, convert_options)

    try:
        cells = read_cells(body, text_types | number_types)
    except pa.ArrowInvalid:
        # Arrow stops at the first short row or unusual number. Text cells let the converters accept or report each.
        return read_cells(_pad_rows(body, delimiter, len(header), source), text_types), False
    if not parse_options.newlines_in_values:
        return cells, True
    end = len(data.rstrip())
    return cells, len(cells) > max(data.count(b"\n", body_offset, end), data.count(b"\r", body_offset, end))


def _find_header(data: bytes, source: str, columns: Sequence[Column]) -> tuple[list[str], str, int]:
    """Return the cells, delimiter and end offset of the first line that has every required column."""
    for signatures, description in _OTHER_FORMATS.items():
        if data.startswith(signatures):
            raise InputError(f"{source}: the file is {description}; save the table as UTF-8 CSV or Parquet")
    known = {column.name for column in columns}
    required = {column.name for column in columns if column.required}
    best_count, best_candidate, offset = 0, None, 0
    for line in data[:_HEADER_SEARCH_BYTES].splitlines(keepends=True):
        offset += len(line)
        text = line.decode("utf-8-sig", errors="replace")
        for delimiter in sorted(_DELIMITERS, key=text.count, reverse=True):
            cells = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
            found = known.intersection(map(_normalize_name, cells))
            if found and offset == _HEADER_SEARCH_BYTES < len(data) and not line.endswith((b"\n", b"\r")):
                raise InputError(f"{source}: the header must end within the first {_HEADER_SEARCH_BYTES} bytes")
            if found and required <= found:
                return cells, delimiter, offset
            if len(found) > best_count:
                best_count, best_candidate = len(found), (cells, delimiter, offset)
    if best_candidate is None:
        expected = ", ".join(sorted(required or known))
        raise InputError(f"{source}: no header row with the columns {expected}; expected UTF-8 CSV or Parquet")
    return best_candidate  # _match_header reports its missing columns.


def _check_title_rows(data: bytes, delimiter: str, columns: dict[int, Column], source: str) -> list[str]:
    """Refuse a data row in ``data``, which ends with the header. ``columns`` is by position.

    Return a warning for each line that differs from a data row only by its unknown name.
    """
    warnings: list[str] = []
    for line_number, line in enumerate(data.splitlines()[:-1], 1):
        row = next(csv.reader([line.decode("utf-8-sig", errors="replace")], delimiter=delimiter, skipinitialspace=True))
        cells = {columns[index]: cell.strip() for index, cell in enumerate(row) if index in columns and cell.strip()}
        values = [cell for column, cell in cells.items() if column.kind is not ColumnKind.TEXT]
        element = next((cell for column, cell in cells.items() if column.name == "element"), "")
        matches = list(map(_NUMBER_OR_BOOLEAN.fullmatch, values))
        has_values = len(cells) > 1 and (
            all(matches) or (any(matches) and "." in element and _ELEMENT_NAME.match(element))
        )
        if not (has_values and all(column in cells for column in columns.values() if column.required)):
            continue
        is_row = any(column.is_data_cell(cell) for column, cell in cells.items() if column.is_data_cell)
        if element:
            has_known_name = is_row or bool(_ELEMENT_NAME.match(element))
            is_row = has_known_name or bool(_QUALIFIED_NAME.match(element))
        else:
            has_known_name = all(_resembles_name(cell, column.known_names) for column, cell in cells.items())
        description = f"{source}: line {line_number}, {abbreviate_cells(row)},"
        if is_row and (has_known_name or len(warnings) == _MAX_AMBIGUOUS_TITLE_COUNT):
            raise InputError(
                f"{description} reads like a data row, but is above the header; move the header to the top, or remove "
                "the line"
            )
        if is_row:
            warnings.append(f"{description} is above the header and has an unknown name, so it is ignored as a title")
    return warnings


def _resembles_name(cell: str, known_names: frozenset[str] | None) -> bool:
    if known_names is None or (name := normalize_name(cell)) in known_names:
        return True
    return bool(difflib.get_close_matches(name, known_names, n=1, cutoff=_NAME_SIMILARITY))


def _check_unnamed_columns(
    cells: pa.Table, columns: dict[int, Column], positions: list[int], delimiter: str, source: str
) -> list[str]:
    """Warn about the unnamed CSV columns at ``positions`` that hold values, except the index that pandas writes."""
    used_numbers = []
    for position in positions:
        values = cells[str(position)]
        if not pc.any(pc.match_substring_regex(values, r"\S" if position else r"[^\s\d]")).as_py():
            continue
        used_numbers.append(position + 1)
        if delimiter == "," and (previous := columns.get(position - 1)) and previous.kind in _FRACTIONAL_KINDS:
            integers = pc.cast(cells[previous.name], pa.string())
            is_split = pc.and_(
                pc.match_substring_regex(integers, r"^\s*[+-]?\d+$"),
                pc.match_substring_regex(values, r"^(\d+|\d{3}\.\d+)\s*$"),
            )
            if (row := pc.index(is_split, True).as_py()) >= 0:
                raise InputError(
                    f"{source}: data row {row + 1}: column {position + 1} has a number, but no name; if "
                    f"{previous.name} is {integers[row]},{values[row].as_py().decode()}, write it without a comma, or "
                    "else name the column"
                )
    names = abbreviate_cells([f"column {number}" for number in used_numbers])
    return [f"{source}: the values in columns without a name are ignored: {names}"] if used_numbers else []


def _list_unnamed_positions(header: Sequence[str]) -> list[int]:
    return [position for position, name in enumerate(header) if not name.strip()]


def _check_not_joined(ignored: list[str], has_line_break: bool, source: str) -> None:
    """Refuse a table without rows whose ``ignored`` columns are probably its rows' cells."""
    if ignored and (not has_line_break or any(map(_DATA_CELL.search, ignored))):
        raise InputError(
            f"{source}: the table is one line, with the unknown columns {abbreviate_cells(ignored)}; its line "
            "breaks may have been removed, as by curl -d instead of --data-binary"
        )


def _normalize_name(name: str) -> str:
    return re.sub(r"[\s-]+", "_", name.strip().lower())


def _match_header(
    header: Sequence[str], source: str, columns: Sequence[Column], ignores_synonyms: bool
) -> dict[int, Column]:
    """Map header positions to columns. Refuse a synonym of a declared column, and a misspelling of an absent one."""
    if len(header) > _MAX_COLUMN_COUNT:
        raise InputError(f"{source}: {len(header)} columns exceed the limit of {_MAX_COLUMN_COUNT} columns")
    names = [_normalize_name(name) for name in header]
    declared = {column.name: column for column in columns}
    absent = [name for name in declared if name not in names]
    offset_name = next((column.name for column in columns if column.unit_seconds and is_time_offset(column.name)), None)
    problems = ProblemList(source)
    for name, column in declared.items():
        if column.required and name in absent:
            problems.add(f"the required column {name!r} is missing; the header has {abbreviate_cells(header)}")
        if names.count(name) > 1:
            problems.add(f"the column {name!r} appears {names.count(name)} times")
    for original, name in zip(header, names, strict=True):
        if name in declared:
            continue
        meant = find_meant_column(name, declared) or (offset_name if is_time_offset(name) else None)
        if meant and not ignores_synonyms:
            problems.add(f"unknown column {original!r}; did you mean {meant!r}? If not, remove the column")
        elif similar := difflib.get_close_matches(name, absent, n=1, cutoff=0.7):
            problems.add(f"unknown column {original!r}; did you mean {similar[0]!r}?")
    problems.raise_if_any()
    return {position: declared[name] for position, name in enumerate(names) if name in declared}


def _list_ignored_columns(header: Sequence[str], columns: Sequence[Column]) -> list[str]:
    """Omit the index that pandas stores, and the columns that ``_check_unnamed_columns`` covers."""
    known = {"", "__index_level_0__", *(column.name for column in columns)}
    return [name for name in header if _normalize_name(name) not in known]


def _describe_ignored_columns(header: Sequence[str], source: str, columns: Sequence[Column]) -> tuple[str, ...]:
    ignored = _list_ignored_columns(header, columns)
    return (f"{source}: unknown columns are ignored: {abbreviate_cells(ignored)}",) if ignored else ()


def _pad_rows(body: pa.Buffer, delimiter: str, width: int, source: str) -> pa.Buffer:
    """Rewrite CSV rows to ``width`` cells each, by adding or removing empty cells at the end."""
    output = io.StringIO()
    writer = csv.writer(output, delimiter=delimiter)
    lines = io.StringIO(body.to_pybytes().decode(), newline="")
    try:
        for row in csv.reader(lines, delimiter=delimiter, skipinitialspace=True):
            if "".join(row[width:]).strip():
                raise InputError(
                    f"{source}: the row {abbreviate_cells(row)} has {len(row)} cells, but the header has {width}"
                )
            writer.writerow(row[:width] + [""] * (width - len(row)))
    except csv.Error as error:
        raise InputError(f"{source}: {error}") from error
    return copy_to_arrow(output.getvalue().encode())


def _normalize_numbers(
    cells: pa.Table, columns: Sequence[Column], separator: str | None, problems: ProblemList
) -> pa.Table:
    """Convert durations to their column's unit, and remove the thousands ``separator`` from amounts."""
    for column in columns:
        if column.kind not in _NUMERIC_KINDS or column.name not in cells.column_names:
            continue
        values = cells[column.name]
        if pa.types.is_duration(values.type):
            values = convert_durations(values, column.name, column.unit_seconds, problems)
        elif separator and column.kind is ColumnKind.NUMBER:
            values = remove_thousands_separator(values, separator)
        cells = cells.set_column(cells.column_names.index(column.name), column.name, values)
    return cells


def _convert_column(
    cells: pa.Table, column: Column, decimal_mark: str | None, problems: ProblemList
) -> pa.ChunkedArray:
    if column.name not in cells.column_names or cells[column.name].null_count == len(cells):
        return pa.chunked_array([pa.nulls(len(cells))])
    values = cells[column.name]
    if column.kind is ColumnKind.TEXT:
        return convert_text(values)
    if column.kind is ColumnKind.BOOLEAN:
        return convert_booleans(values, column.name, problems)
    numbers = convert_numbers(values, column.name, decimal_mark, problems)
    return convert_integers(numbers, column.name, problems) if column.kind is ColumnKind.INTEGER else numbers


def _drop_blank_rows(table: pa.Table) -> pa.Table:
    if any(pa.types.is_floating(values.type) and values.null_count == 0 for values in table.columns):
        return table
    is_blank = pa.repeat(True, len(table))
    # Text columns come last, because trimming them is only necessary for a row with no other value.
    for values in sorted(table.columns, key=lambda values: not pa.types.is_primitive(values.type)):
        cells = values if pa.types.is_primitive(values.type) else trim_text(values)
        is_blank = pc.and_(is_blank, cells.is_null())
        if not pc.any(is_blank).as_py():
            return table
    return table.filter(pc.invert(is_blank))
