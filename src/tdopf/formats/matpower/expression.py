"""MATLAB arithmetic on matrices, as far as the unit conversions in MATPOWER case files need it."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from operator import eq, ge, gt, le, lt, ne

import numpy as np

from tdopf.model.arrays import FloatArray

Variables = dict[str, FloatArray | str]

_NUMBER = re.compile(r"(?:\d+(?:\.(?![*/^])\d*)?|\.\d+)(?:[eE][-+]?\d+)?")
_TOKEN = re.compile(rf"{_NUMBER.pattern}|[A-Za-z]\w*(?:\.[A-Za-z]\w*)*|\.[*/^]|[<>=~!]=|&&|\|\||\S")
_CONSTANTS = {"pi": np.pi, "Inf": np.inf, "inf": np.inf, "true": 1.0, "false": 0.0}
_FUNCTIONS: dict[str, np.ufunc] = {
    "sqrt": np.sqrt,
    "abs": np.abs,
    "sin": np.sin,
    "cos": np.cos,
    "tan": np.tan,
    "asin": np.arcsin,
    "acos": np.arccos,
    "atan": np.arctan,
}
_COMPARISONS = {"==": eq, "~=": ne, "!=": ne, "<": lt, "<=": le, ">": gt, ">=": ge}
_MAX_TOKEN_COUNT = 200
_MAX_PARENTHESIS_COUNT = 50  # Bounds the recursion depth.


class ExpressionError(ValueError):
    """An expression is malformed or outside the supported subset."""


def evaluate_expression(text: str, variables: Variables) -> FloatArray:
    """Return the value of ``text`` as a two-dimensional array."""
    with _open_parser(text, variables) as parser:
        return parser.parse_sum()


def evaluate_condition(text: str, variables: Variables) -> bool:
    """Return whether ``text``, which may compare scalars and combine them with ``~``, ``&&`` and ``||``, is true."""
    with _open_parser(text, variables) as parser:
        return bool(_get_scalar(parser.parse_disjunction()))


def execute_assignment(text: str, variables: Variables) -> None:
    """Execute ``name = expression`` or ``name(rows, columns) = expression``."""
    with _open_parser(text, variables) as parser:
        name = parser.pop_token()
        if parser.accept_token("="):
            variables[name] = parser.parse_sum().copy()
        elif name in variables and parser.accept_token("("):
            matrix = parser.get_matrix(name)
            selection = parser.parse_subscripts(matrix)
            parser.expect_token("=")
            value = parser.parse_sum()
            if value.size != 1 and value.shape != matrix[selection].shape:
                raise ExpressionError(f"cannot assign shape {value.shape} to shape {matrix[selection].shape}")
            matrix[selection] = value
        else:
            raise ExpressionError("only assignments are supported")


@contextmanager
def _open_parser(text: str, variables: Variables) -> Iterator["_Parser"]:
    parser = _Parser(text, variables)
    with np.errstate(all="ignore"):  # Validation reports the resulting NaN by element.
        yield parser
    if parser.tokens:
        raise ExpressionError(f"unexpected {parser.pop_token()!r}")


class _Parser:
    """A recursive-descent parser that evaluates as it parses."""

    def __init__(self, text: str, variables: Variables) -> None:
        self.tokens: list[str] = _TOKEN.findall(text)[::-1]
        self.variables = variables
        if len(self.tokens) > _MAX_TOKEN_COUNT:
            raise ExpressionError(f"it has more than {_MAX_TOKEN_COUNT} tokens")
        if self.tokens.count("(") > _MAX_PARENTHESIS_COUNT:
            raise ExpressionError(f"it has more than {_MAX_PARENTHESIS_COUNT} opening parentheses")

    def pop_token(self) -> str:
        if not self.tokens:
            raise ExpressionError("it is incomplete")
        return self.tokens.pop()

    def accept_token(self, *candidates: str) -> str | None:
        return self.tokens.pop() if self.tokens and self.tokens[-1] in candidates else None

    def expect_token(self, expected: str) -> None:
        if (token := self.pop_token()) != expected:
            raise ExpressionError(f"expected {expected!r}, found {token!r}")

    def get_matrix(self, name: str) -> FloatArray:
        value = self.variables.get(name)
        if not isinstance(value, np.ndarray):
            raise ExpressionError(f"{name!r} is not a numeric variable or a supported function")
        return value

    def parse_disjunction(self) -> FloatArray:
        value = self.parse_conjunction()
        while self.accept_token("||", "|"):
            value = np.logical_or(_get_scalar(value), self.parse_conjunction()).astype(float)
        return value

    def parse_conjunction(self) -> FloatArray:
        value = self.parse_comparison()
        while self.accept_token("&&", "&"):
            value = np.logical_and(_get_scalar(value), self.parse_comparison()).astype(float)
        return value

    def parse_comparison(self) -> FloatArray:
        value = self.parse_sum()
        while operator := self.accept_token(*_COMPARISONS):
            value = np.full((1, 1), float(_COMPARISONS[operator](_get_scalar(value), _get_scalar(self.parse_sum()))))
        return value

    def parse_sum(self) -> FloatArray:
        value = self.parse_product()
        while operator := self.accept_token("+", "-"):
            value = _apply_operator(operator, value, self.parse_product())
        return value

    def parse_product(self) -> FloatArray:
        value = self.parse_power()
        while operator := self.accept_token("*", "/", ".*", "./"):
            value = _apply_operator(operator, value, self.parse_power())
        return value

    def parse_power(self) -> FloatArray:
        if self.accept_token("~", "!"):
            return (self.parse_power() == 0).astype(float)
        sign = self.parse_sign()
        value = self.parse_operand()
        while operator := self.accept_token("^", ".^"):
            value = _apply_operator(operator, value, self.parse_sign() * self.parse_operand())
        return sign * value

    def parse_sign(self) -> float:
        return -1.0 if self.accept_token("+", "-") == "-" else 1.0

    def parse_operand(self) -> FloatArray:
        token = self.pop_token()
        if _NUMBER.fullmatch(token):
            return np.full((1, 1), float(token))
        if token == "(":
            value = self.parse_disjunction()
            self.expect_token(")")
            return value
        if token == "[":
            return self.parse_row()
        if token in _CONSTANTS and token not in self.variables:
            return np.full((1, 1), _CONSTANTS[token])
        if token in _FUNCTIONS and token not in self.variables:
            return _FUNCTIONS[token](self.parse_operand())
        matrix = self.get_matrix(token)
        return matrix[self.parse_subscripts(matrix)] if self.accept_token("(") else matrix

    def parse_row(self) -> FloatArray:
        """Parse scalars up to ``]``. Operators are refused, because their meaning there depends on white space."""
        entries = []
        while not self.accept_token("]"):
            entries.append(_get_scalar(self.parse_operand()))
            self.accept_token(",")
        return np.array([entries], float)

    def parse_subscripts(self, matrix: FloatArray) -> tuple[np.ndarray, ...]:
        rows = self.parse_subscript(matrix.shape[0])
        self.expect_token(",")
        columns = self.parse_subscript(matrix.shape[1])
        self.expect_token(")")
        return np.ix_(rows, columns)

    def parse_subscript(self, length: int) -> np.ndarray:
        if self.accept_token(":"):
            return np.arange(length)
        first = self.parse_indices(length)
        if self.accept_token(":"):
            return np.arange(_get_scalar(first), _get_scalar(self.parse_indices(length)) + 1)
        return first

    def parse_indices(self, length: int) -> np.ndarray:
        values = np.array([length]) if self.accept_token("end") else self.parse_sum().ravel()
        if len(values) > length or not np.all((values >= 1) & (values <= length) & (values == np.round(values))):
            raise ExpressionError(f"a subscript is not an integer from 1 to {length}")
        return values.astype(np.int64) - 1


def _get_scalar(value: np.ndarray) -> float:
    if value.size != 1:
        raise ExpressionError(f"expected a scalar, found {value.size} values")
    return value.item()


def _apply_operator(operator: str, left: FloatArray, right: FloatArray) -> FloatArray:
    has_scalar = left.size == 1 or right.size == 1
    is_elementwise = {"*": has_scalar, "/": right.size == 1, "^": left.size == right.size == 1}
    if not is_elementwise.get(operator, has_scalar or left.shape == right.shape):
        raise ExpressionError(f"{operator!r} is not supported for shapes {left.shape} and {right.shape}")
    functions: dict[str, np.ufunc] = {"+": np.add, "-": np.subtract, "*": np.multiply, "/": np.divide, "^": np.power}
    return functions[operator[-1]](left, right)
