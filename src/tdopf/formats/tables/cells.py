"""Conversion of a table column from its stored type to text, numbers, integers or booleans."""

import math
from collections.abc import Iterable, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.tables.problems import ProblemList

# Spreadsheets write these where the comma marks decimals and the point thousands.
DECIMAL_COMMA_DELIMITERS = ";\t"

_NUMBER_PATTERN = r"(?i)^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|inf|infinity)$"
_AMBIGUOUS_PATTERN = r"^[-+]?[1-9]\d?\d?[{marks}]\d\d\d$"
# A thousands separator has one to three digits before it, not a lone zero, and exactly three after it.
_DECIMAL_EVIDENCE_PATTERN = r"(^[-+]?0?|\d\d\d\d)[{mark}]|[{mark}](\d?\d?$|\d\d\d\d|\d*[eE])"
# Integers with several thousands separators, and with any number of them.
_MILLIONS_PATTERN, _THOUSANDS_PATTERN = (rf"^[-+]?[1-9]\d?\d?([{{mark}}]\d\d\d){count}$" for count in ("{{2,}}", "+"))
_GROUPED_PATTERNS = {
    ",": r"^[-+]?[1-9]\d?\d?(,\d\d\d)+\.\d+$",
    ".": r"^[-+]?[1-9]\d?\d?(\.\d\d\d)+,\d+$",
    " ": r"^[-+]?[1-9]\d?\d?( \d\d\d)+([.,]\d+)?$",
}
_TICKS_PER_SECOND = {"s": 1.0, "ms": 1e3, "us": 1e6, "ns": 1e9}
_MAX_QUOTED_LENGTH = 200
_TRUE_WORDS = ("true", "yes", "y", "t", "on", "1", "1.0", "1,0")
_FALSE_WORDS = ("false", "no", "n", "f", "off", "0", "0.0", "0,0")


def convert_text(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return strings, or dictionary-encoded strings if they are stored that way."""
    if pa.types.is_dictionary(values.type) and values.type.value_type == pa.string():
        return values
    return values.cast(pa.string())


def trim_text(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return ``values`` as trimmed strings, with null for an empty cell."""
    text = pc.utf8_trim_whitespace(values.cast(pa.string()))
    return pc.if_else(pc.equal(text, ""), None, text)


def find_decimal_mark(
    number_columns: Iterable[pa.ChunkedArray], ratio_columns: Iterable[pa.ChunkedArray], delimiter: str
) -> str | None:
    """Return the table's decimal mark, or None if it uses both or nothing shows which it uses.

    A cell such as 0,5 is evidence. Without one, a separator in ``ratio_columns`` is, and then the delimiter.
    """
    marks = _list_evident_decimal_marks(number_columns)
    if not marks and delimiter in DECIMAL_COMMA_DELIMITERS:
        marks = _list_matching_marks(ratio_columns, "[{mark}]")
        if not marks:
            return "," if delimiter == ";" else None
    return None if len(marks) > 1 else (marks or ["."])[0]


def _list_evident_decimal_marks(number_columns: Iterable[pa.ChunkedArray]) -> list[str]:
    return _list_matching_marks(number_columns, _DECIMAL_EVIDENCE_PATTERN)


def _list_matching_marks(columns: Iterable[pa.ChunkedArray], pattern: str) -> list[str]:
    """Return each of the point and the comma that, as the ``mark`` of ``pattern``, matches a cell of text."""
    texts = [trim_text(values) for values in columns if not pa.types.is_primitive(values.type)]
    return [
        mark
        for mark in ".,"
        if any(pc.any(pc.match_substring_regex(text, pattern.format(mark=mark))).as_py() for text in texts)
    ]


def find_thousands_separator(number_columns: Sequence[pa.ChunkedArray], delimiter: str) -> str | None:
    """Return the separator of thousands if cells show it, as 0.5 and 1,000,000 do, and none contradicts them.

    The decimal mark that ``delimiter`` implies counts only in a number with several separators.
    """
    grouping = set(_list_matching_marks(number_columns, _MILLIONS_PATTERN))
    separators = grouping | {".,".replace(mark, "") for mark in _list_evident_decimal_marks(number_columns)}
    implied_mark = {";": ",", "\t": ""}.get(delimiter, ".")
    return separators.pop() if len(separators) == 1 and (grouping or implied_mark not in separators) else None


def remove_thousands_separator(values: pa.ChunkedArray, separator: str) -> pa.ChunkedArray:
    """Remove ``separator`` from the whole numbers of a column of text."""
    if pa.types.is_primitive(values.type):
        return values
    text = trim_text(values)
    is_grouped = pc.match_substring_regex(text, _THOUSANDS_PATTERN.format(mark=separator))
    return pc.if_else(is_grouped, pc.replace_substring(text, separator, ""), text)


def convert_durations(
    values: pa.ChunkedArray, name: str, unit_seconds: float | None, problems: ProblemList
) -> pa.ChunkedArray:
    """Return durations as multiples of ``unit_seconds``, which is None for a column that is no time."""
    if unit_seconds is None:
        problems.add(f"the column {name!r} has type {values.type}; expected numbers")
    ticks_per_unit = _TICKS_PER_SECOND[values.type.unit] * (unit_seconds or 1.0)
    return pc.divide(values.cast(pa.int64()).cast(pa.float64(), safe=False), ticks_per_unit)


def convert_numbers(
    values: pa.ChunkedArray, name: str, decimal_mark: str | None, problems: ProblemList
) -> pa.ChunkedArray:
    """Return doubles. A cell such as 1,250 or 1.250 is accepted only if its separator is ``decimal_mark``."""
    if pa.types.is_floating(values.type) or pa.types.is_integer(values.type):
        numbers = values.cast(pa.float64())
        if _may_have_nan(numbers):
            _report_cells(pc.is_nan(numbers), numbers, name, "expected a number or an empty cell", problems)
        return numbers
    text = trim_text(values)
    plain = pc.replace_substring(pc.utf8_normalize(text, "NFKC"), "\N{MINUS SIGN}", "-")
    is_ambiguous = pc.match_substring_regex(
        plain, _AMBIGUOUS_PATTERN.format(marks=".,".replace(decimal_mark or "", ""))
    )
    explanation = "its separator could mark decimals or thousands; omit the separator, or add a fourth decimal"
    _report_cells(is_ambiguous, text, name, explanation, problems)
    for separator, pattern in _GROUPED_PATTERNS.items():
        plain = pc.if_else(pc.match_substring_regex(plain, pattern), pc.replace_substring(plain, separator, ""), plain)
    plain = pc.replace_substring(plain, ",", ".")
    is_number = pc.match_substring_regex(plain, _NUMBER_PATTERN)
    _report_cells(pc.invert(is_number), text, name, "expected a number or an empty cell", problems)
    return pc.if_else(is_number, plain, None).cast(pa.float64())


def convert_integers(numbers: pa.ChunkedArray, name: str, problems: ProblemList) -> pa.ChunkedArray:
    is_integer = pc.and_(pc.equal(pc.floor(numbers), numbers), pc.less(pc.abs(numbers), 2.0**53))
    _report_cells(pc.invert(is_integer), numbers, name, "expected an integer", problems)
    return pc.if_else(is_integer, numbers, None).cast(pa.int64())


def convert_booleans(values: pa.ChunkedArray, name: str, problems: ProblemList) -> pa.ChunkedArray:
    if pa.types.is_boolean(values.type):
        return values
    text = pc.utf8_lower(trim_text(values))
    word_index = pc.index_in(text, pa.array(_TRUE_WORDS + _FALSE_WORDS))
    _report_cells(pc.and_(text.is_valid(), word_index.is_null()), text, name, "expected true or false", problems)
    return pc.less(word_index, len(_TRUE_WORDS))


def replace_nan(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Replace NaN by null: NumPy arrays and data frames represent an empty cell as NaN."""
    return pc.if_else(pc.is_nan(values), None, values) if _may_have_nan(values) else values


def _may_have_nan(values: pa.ChunkedArray) -> bool:
    """A sum is several times faster than a test of each cell, and skips runs of empty ones."""
    return pa.types.is_floating(values.type) and math.isnan(pc.sum(values.cast(pa.float64()), min_count=0).as_py())


def _report_cells(
    is_invalid: pa.ChunkedArray, values: pa.ChunkedArray, name: str, explanation: str, problems: ProblemList
) -> None:
    if pc.any(is_invalid).as_py():
        problems.add_where(
            is_invalid.fill_null(False).to_numpy(),
            lambda row: (
                f"data row {row + 1}: {name} is {repr(values[row].as_py())[:_MAX_QUOTED_LENGTH]}; {explanation}"
            ),
        )
