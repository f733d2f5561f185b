"""Conversion of a table column from its stored type to text, numbers, integers or booleans."""

import pyarrow as pa
import pyarrow.compute as pc

from tdopf.formats.problems import ProblemList

_NUMBER_PATTERN = r"(?i)^[-+]?((\d+\.?\d*|\.\d+)(e[-+]?\d+)?|inf|infinity)$"
_THOUSANDS_PATTERN = r"^[-+]?[1-9]\d?\d?[.,]\d\d\d$"
_TRUE_WORDS = ("true", "yes", "y", "t", "on", "1", "1.0", "1,0")
_FALSE_WORDS = ("false", "no", "n", "f", "off", "0", "0.0", "0,0")


def convert_text(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return strings, or dictionary-encoded strings if they are stored that way."""
    if pa.types.is_dictionary(values.type) and values.type.value_type == pa.string():
        return values
    return _replace_nan(values).cast(pa.string())


def trim_text(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return ``values`` as trimmed strings, with null for an empty cell."""
    text = pc.utf8_trim_whitespace(values.cast(pa.string()))
    return pc.if_else(pc.equal(text, ""), None, text)


def convert_numbers(values: pa.ChunkedArray, name: str, delimiter: str, problems: ProblemList) -> pa.ChunkedArray:
    """Return doubles. Text may have decimal commas, unless a cell could also be read as grouped thousands."""
    if pa.types.is_floating(values.type) or pa.types.is_integer(values.type):
        numbers = values.cast(pa.float64())
        _report_cells(pc.is_nan(numbers), numbers, name, "expected a number or an empty cell", problems)
        return numbers
    text = trim_text(values)
    is_ambiguous = pc.match_substring_regex(text, _THOUSANDS_PATTERN)
    has_comma, has_point = pc.match_substring(text, ","), pc.match_substring(text, ".")
    if pc.any(has_comma).as_py():
        is_comma_decimal = delimiter == ";" or pc.any(pc.and_not(has_comma, is_ambiguous)).as_py()
        if pc.any(has_point).as_py() or not is_comma_decimal:
            _report_cells(is_ambiguous, text, name, "its separator could mark decimals or thousands", problems)
    with_point = pc.replace_substring(text, ",", ".")
    is_number = pc.match_substring_regex(with_point, _NUMBER_PATTERN)
    _report_cells(pc.invert(is_number), text, name, "expected a number without unit or thousands separator", problems)
    return pc.if_else(is_number, with_point, None).cast(pa.float64())


def convert_integers(numbers: pa.ChunkedArray, name: str, problems: ProblemList) -> pa.ChunkedArray:
    is_integer = pc.and_(pc.equal(pc.floor(numbers), numbers), pc.less(pc.abs(numbers), 2.0**53))
    _report_cells(pc.invert(is_integer), numbers, name, "expected an integer", problems)
    return pc.if_else(is_integer, numbers, None).cast(pa.int64())


def convert_booleans(values: pa.ChunkedArray, name: str, problems: ProblemList) -> pa.ChunkedArray:
    if pa.types.is_boolean(values.type):
        return values
    text = pc.utf8_lower(trim_text(_replace_nan(values)))
    word_index = pc.index_in(text, pa.array(_TRUE_WORDS + _FALSE_WORDS))
    _report_cells(pc.and_(text.is_valid(), word_index.is_null()), text, name, "expected true or false", problems)
    return pc.less(word_index, len(_TRUE_WORDS))


def _replace_nan(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """Replace NaN by null: data frames store an empty text or boolean column as floating-point NaN."""
    return pc.if_else(pc.is_nan(values), None, values) if pa.types.is_floating(values.type) else values


def _report_cells(
    is_invalid: pa.ChunkedArray, values: pa.ChunkedArray, name: str, explanation: str, problems: ProblemList
) -> None:
    if pc.any(is_invalid).as_py():
        problems.add_where(
            is_invalid.fill_null(False).to_numpy(),
            lambda row: f"data row {row + 1}: {name} is {values[row].as_py()!r}; {explanation}",
        )
