"""The syntax of one OpenDSS command line."""

import re
from functools import lru_cache
from itertools import takewhile
from typing import NamedTuple

_CLOSING_QUOTES = {"(": ")", "[": "]", "{": "}", '"': '"', "'": "'", "": ""}
# Quotes do not nest, and the end of the line closes an open one.
_TOKEN = re.compile(
    r"""(?P<token> \([^)]*+\)? | \[[^\]]*+\]? | \{[^}]*+\}? | "[^"]*+"? | '[^']*+'? | (?:[^ \t,=!/]++|/(?!/))*+ )
    [ \t]*+ (?P<delimiter>[,=]?) [ \t]*+""",
    re.VERBOSE,
)
_PLAIN_TOKEN = re.compile(r"[\w.-]+")


class Parameter(NamedTuple):
    name: str  # Lower case; empty for a positional parameter.
    value: str
    quote: str = ""  # The opening quote. The engine evaluates a quoted number as a postfix expression.

    def format_value(self) -> str:
        return f"{self.quote}{self.value}{_CLOSING_QUOTES[self.quote]}"


def _split_quote(token: str) -> tuple[str, str]:
    quote = token[:1] if token[:1] in _CLOSING_QUOTES else ""
    return token[len(quote) :].removesuffix(_CLOSING_QUOTES[quote]), quote


def parse_parameters(line: str) -> list[Parameter]:
    """Split ``line`` into parameters. As in the engine, a comment or an empty value ends the command."""
    parameters: list[Parameter] = []
    tokens = _TOKEN.finditer(line := line.lstrip(" \t"))
    while True:
        name, token = "", next(tokens)
        if has_name := token["delimiter"] == "=":
            name = _split_quote(token["token"])[0].lower()
            token = next(tokens)
        value, quote = _split_quote(token["token"])
        if not value:
            return parameters
        parameters.append(Parameter(name, value, quote))
        if has_name and quote and token["delimiter"] and token.start("delimiter") > token.end("token"):
            # After a named, quoted value and whitespace, the engine reads the delimiter as that of an empty token.
            tokens = _TOKEN.finditer(line, token.start("delimiter"))


def count_values(line: str) -> int:
    """Count the values before the comment of ``line``, with those that follow an empty one."""
    tokens = takewhile(lambda token: token[0], _TOKEN.finditer(line.lstrip(" \t")))
    return sum(token["delimiter"] != "=" and bool(_split_quote(token["token"])[0]) for token in tokens)


@lru_cache(maxsize=4096)
def find_name_index(abbreviation: str, names: tuple[str, ...]) -> int | None:
    """Return the index of the exact match in ``names``, else of the first name that starts with ``abbreviation``."""
    if abbreviation in names:
        return names.index(abbreviation)
    return next((index for index, name in enumerate(names) if name.startswith(abbreviation)), None)


def quote_text(text: str) -> str:
    """Return ``text`` as a single token."""
    if _PLAIN_TOKEN.fullmatch(text) or parse_parameters(text) == [Parameter("", text)]:
        return text
    return enclose_value("", text).format_value()


def enclose_value(name: str, value: str) -> Parameter:
    """Return the parameter with the first kind of quote that ``value`` does not close."""
    for opening, closing in _CLOSING_QUOTES.items():
        if closing not in value:
            return Parameter(name, value, opening)
    raise ValueError(f"{value!r} contains every kind of closing quote")
