"""One line of a RAW file, with its fields by name."""

import math
import re
from collections.abc import Collection
from dataclasses import dataclass, field

from tdopf.formats.raw.layouts import Layout
from tdopf.formats.text import CONTROL_CHARACTER
from tdopf.model.errors import InputError

# A field with its separator, which is a comma or blanks; or a comment. A quote is text if it is doubled, or if no
# separator follows it.
_FIELD = re.compile(r"""(?:'((?>''(?![,/]|$)|.){0,200}?)'(?![^ ,/])|"([^"]*)"|([^ ,/]+)|(?=,)) *,? *|/.*""")
_KEY_FIELDS = ("I", "J", "K", "IS", "NI", "NJ", "ID", "CKT")
_QUOTED_LENGTH = 40


def split_fields(line: str) -> list[str]:
    """Return the fields of ``line`` without their quotes, up to the last that is not empty."""
    matches = _FIELD.findall(CONTROL_CHARACTER.sub(" ", line).replace("\N{NO-BREAK SPACE}", " ").strip())
    fields = [plain or single.replace("''", "'") or double for single, double, plain in matches]
    while fields and not fields[-1]:
        fields.pop()
    return fields


@dataclass(slots=True, eq=False)
class Record:
    """Each ``parse`` method raises an ``InputError`` that names the line, the record, the field and its value."""

    layout: Layout
    line_number: int
    fields: list[str]
    parent: "Record | None" = None
    children: list["Record"] = field(default_factory=list)  # The further lines of a record that has several.

    def get_text(self, name: str) -> str:
        """Return the field or its default. It is empty if it has neither, or if this version lacks the field."""
        index = self.layout.indices.get(name, len(self.fields))
        text = self.fields[index] if index < len(self.fields) else ""
        return text if text.strip() else self.layout.defaults.get(name, "")

    def get_identifier(self, name: str) -> str:
        """Return ID or CKT without leading blanks, with which some programs pad it to two characters."""
        return self.get_text(name).lstrip()

    def parse_number(self, name: str) -> float:
        try:
            value = float(self.get_text(name).lower().replace("d", "e"))  # Fortran writes 1.0D-3.
        except ValueError:
            value = math.nan
        if not math.isfinite(value):
            raise self.create_field_error(name, "expected a number")
        return value

    def parse_positive(self, name: str, *, allows_zero: bool = False) -> float:
        if (value := self.parse_number(name)) < 0 or (value == 0 and not allows_zero):
            raise self.create_field_error(name, "expected at least 0" if allows_zero else "expected a positive number")
        return value

    def parse_complex(self, real_name: str, imaginary_name: str) -> complex:
        return complex(self.parse_number(real_name), self.parse_number(imaginary_name))

    def parse_integer(self, name: str) -> int:
        if not (value := self.parse_number(name)).is_integer():
            raise self.create_field_error(name, "expected an integer")
        return int(value)

    def parse_code(self, name: str, codes: Collection[int]) -> int:
        if (value := self.parse_number(name)) not in codes:
            raise self.create_field_error(name, f"expected one of {', '.join(map(str, codes))}")
        return int(value)

    def parse_flag(self, name: str) -> bool:
        return self.parse_code(name, (0, 1)) == 1

    def format_problem(self, problem: str) -> str:
        owner = self.parent or self
        keys = [text for name in _KEY_FIELDS if (text := owner.get_text(name).strip()) not in ("", "0")]
        key = "-".join(keys) if owner.layout.indices.get("NAME") != 0 else owner.get_text("NAME").strip()
        label = f"{owner.layout.kind} {key[:_QUOTED_LENGTH]!r}" if key else owner.layout.kind
        return f"line {self.line_number}: {label}: {problem}"

    def create_error(self, problem: str) -> InputError:
        return InputError(self.format_problem(problem))

    def create_field_error(self, name: str, expectation: str) -> InputError:
        text = self.get_text(name)[:_QUOTED_LENGTH]
        return self.create_error(f"{name} is {repr(text) if text else 'missing'}; {expectation}")
