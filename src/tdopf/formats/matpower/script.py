"""Evaluation of the MATLAB subset that MATPOWER case files use.

A case is a sequence of assignments: literal matrices, then sometimes arithmetic that converts their units, or an ``if``
block. Any other statement could change the data in a way that this module cannot follow, so it is refused and quoted.
"""

import re

import numpy as np

from tdopf.formats.matpower.expression import (
    ExpressionError,
    Variables,
    evaluate_condition,
    evaluate_expression,
    execute_assignment,
)
from tdopf.model.arrays import FloatArray
from tdopf.model.errors import InputError

_STRING = r"'[^'\n]*'|\"[^\"\n]*\""
_BLOCK_COMMENT_MARKER = re.compile(r"\n[ \t]*%([{}])[ \t]*(?=\n)")
_COMMENT_OR_CONTINUATION = re.compile(rf"(?=['\"%#]|\.\.\.)(?:({_STRING})|[%#].*|\.\.\..*\n)")
_SEPARATORS = re.compile(r"[\s;,]*")
_FUNCTION = re.compile(r"function\s*(?:\s(\w+)|\[([\w\s,]+)\])\s*=.*")
_BLOCK_KEYWORD = re.compile(r"(if|elseif|else|end|endif)\b(?!\s*=[^=])([^;,\n]*)")
# Everything that affects the nesting of blocks. Between brackets, `end` is a subscript.
_NESTING_TOKEN = re.compile(
    rf"(?<![\w.)\]}}'])(?:{_STRING})|[(\[{{)\]}}]"
    r"|(?<![\w.])(?:if|for|parfor|while|switch|try|elseif|else|end(?:if|for|while|switch)?)\b"
)
_MATRIX = re.compile(r"([\w.]+)\s*=\s*\[([^\]]*+)\][ \t]*(?=[;,\n])")
_TEXT = re.compile(rf"([\w.]+)\s*=\s*((?:{_STRING})++|\{{(?:{_STRING}|[^'\"}}]++)*+\}}'?)[ \t]*(?=[;,\n])")
_INDEX_FUNCTION = re.compile(r"\[([\w\s,~]*)\]\s*=\s*(idx_bus|idx_gen|idx_brch|idx_cost)\b(?:\(\))?")
_STATEMENT = re.compile(r"[^;\n]*")
_QUOTED_LENGTH = 100

# The outputs of MATPOWER's idx_* functions, in order: their usual names and their values.
_INDEX_CONSTANTS = {
    "idx_bus": (
        "PQ PV REF NONE BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN LAM_P LAM_Q MU_VMAX MU_VMIN",
        [1, 2, 3, 4, *range(1, 18)],
    ),
    "idx_gen": (
        "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN MU_PMAX MU_PMIN MU_QMAX MU_QMIN "
        "PC1 PC2 QC1MIN QC1MAX QC2MIN QC2MAX RAMP_AGC RAMP_10 RAMP_30 RAMP_Q APF",
        [*range(1, 11), *range(22, 26), *range(11, 22)],
    ),
    "idx_brch": (
        "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS PF QF PT QT MU_SF MU_ST ANGMIN ANGMAX "
        "MU_ANGMIN MU_ANGMAX",
        [*range(1, 12), *range(14, 20), 12, 13, 20, 21],
    ),
    "idx_cost": ("PW_LINEAR POLYNOMIAL MODEL STARTUP SHUTDOWN NCOST COST", [1, 2, 1, 2, 3, 4, 5]),
}


def evaluate_case(text: str, source: str) -> dict[str, FloatArray | str]:
    """Return the fields of the case structure: two-dimensional arrays, or the source text of strings and cells."""
    code = _remove_comments(text)
    variables: Variables = {}
    position = open_block_count = 0
    outputs: list[str] = []
    while (position := _get_match_end(_SEPARATORS, code, position)) < len(code):
        end = _get_match_end(_STATEMENT, code, position)
        statement = code[position:end].strip()
        try:
            if match := _MATRIX.match(code, position):
                is_text = "'" in match[2] or '"' in match[2]
                variables[match[1]] = match[2] if is_text else _parse_matrix(match[1], match[2], variables, source)
            elif match := _TEXT.match(code, position):
                variables[match[1]] = match[2].strip("'\"")
            elif match := _INDEX_FUNCTION.match(code, position):
                _define_constants(variables, match[1], _INDEX_CONSTANTS[match[2]][1])
            elif not variables and (match := _FUNCTION.match(code, position)):
                outputs = (match[1] or match[2]).replace(",", " ").split()
            elif statement == "define_constants":
                for names, values in _INDEX_CONSTANTS.values():
                    _define_constants(variables, names, values)
            elif (keyword := _BLOCK_KEYWORD.match(code, position)) and (keyword[1] == "if" or open_block_count):
                end, is_open = _follow_condition(code, keyword, variables)
                open_block_count += is_open - (keyword[1] != "if")
            elif statement in ("return", "end", "endfunction"):
                break
            else:
                execute_assignment(statement, variables)
        except ExpressionError as error:
            raise InputError(
                f"{source}: cannot evaluate the statement {statement[:_QUOTED_LENGTH]!r}: {error}; "
                "load the case in MATPOWER and save it in version 2 format with savecase"
            ) from None
        position = match.end() if match else end
    if len(outputs) > 1:  # Version 1 returns the matrices separately, in this order.
        pairs = zip(("baseMVA", "bus", "gen", "branch", "areas", "gencost"), outputs, strict=False)
        return {"version": "1"} | {field: variables[name] for field, name in pairs if name in variables}
    prefix = f"{outputs[0]}." if outputs else "mpc."
    return {name.removeprefix(prefix): value for name, value in variables.items() if name.startswith(prefix)}


def _follow_condition(code: str, keyword: re.Match[str], variables: Variables) -> tuple[int, bool]:
    """Return the position at which execution continues after ``keyword``, and whether that is inside its block."""
    is_searching = keyword[1] == "if"  # Execution reaches `else` or `elseif` only at the end of the chosen branch.
    while not keyword[1].startswith("end"):
        if is_searching and keyword[1] == "else":
            return keyword.end(1), True
        if is_searching and evaluate_condition(keyword[2], variables):
            return keyword.end(), True
        keyword = _find_next_branch(code, keyword.end(1))
    return keyword.end(1), False


def _find_next_branch(code: str, position: int) -> re.Match[str]:
    """Return the next ``elseif``, ``else`` or ``end`` of the block that contains ``position``."""
    block_depth = bracket_depth = 0
    for token in _NESTING_TOKEN.finditer(code, position):
        text = token[0]
        bracket_depth += (text in "([{") - (text in ")]}")
        if bracket_depth or not text.isalpha():
            continue
        if not text.startswith(("else", "end")):
            block_depth += 1
        elif block_depth:
            block_depth -= text.startswith("end")
        elif keyword := _BLOCK_KEYWORD.match(code, token.start()):
            return keyword
    raise ExpressionError("its block has no end")


def _get_match_end(pattern: re.Pattern[str], code: str, position: int) -> int:
    match = pattern.match(code, position)
    return match.end() if match else position


def _remove_comments(text: str) -> str:
    parts = _BLOCK_COMMENT_MARKER.split("\n" + text.replace("\r\n", "\n").replace("\r", "\n") + "\n")
    kept, depth = [parts[0]], 0
    for marker, following in zip(parts[1::2], parts[2::2], strict=True):
        depth = depth + 1 if marker == "{" else max(depth - 1, 0)
        if depth == 0:
            kept.append(following)
    return _COMMENT_OR_CONTINUATION.sub(lambda match: match[1] or " ", "".join(kept)) + "\n"


def _define_constants(variables: Variables, names: str, values: list[int]) -> None:
    for name, value in zip(names.replace(",", " ").split(), values, strict=False):
        variables[name] = np.full((1, 1), float(value))


def _parse_matrix(name: str, body: str, variables: Variables, source: str) -> FloatArray:
    lines = [line for line in body.replace(",", " ").replace(";", "\n").split("\n") if line.strip()]
    if not lines:
        return np.empty((0, 0))
    try:
        return np.loadtxt(lines, ndmin=2, comments=None)
    except ValueError:
        return _evaluate_matrix(name, [line.split() for line in lines], variables, source)


def _evaluate_matrix(name: str, rows: list[list[str]], variables: Variables, source: str) -> FloatArray:
    """Evaluate a matrix that holds expressions such as ``135/sqrt(3)``, or report each malformed row."""
    widths = [len(row) for row in rows]
    # Cost rows state their own length, and other tools write them without padding.
    is_ragged_allowed = name.endswith(".gencost")
    width = max(widths) if is_ragged_allowed else int(np.bincount(widths).argmax())
    matrix = np.full((len(rows), width), np.nan)
    problems = []
    for row_index, row in enumerate(rows):
        label = f"{source}: {name} row {row_index + 1}"
        if len(row) != width and not is_ragged_allowed:
            problems.append(f"{label} has {len(row)} values, but other rows have {width}")
            continue
        for column_index, entry in enumerate(row):
            try:
                matrix[row_index, column_index] = _evaluate_entry(entry, variables)
            except ValueError:
                problems.append(f"{label}, column {column_index + 1}: {entry[:_QUOTED_LENGTH]!r} is not a number")
    if problems:
        raise InputError(*problems)
    return matrix


def _evaluate_entry(entry: str, variables: Variables) -> float:
    try:
        return float(entry)
    except ValueError:
        return evaluate_expression(entry, variables).item()
