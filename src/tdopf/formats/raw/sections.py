"""The structure of a RAW file: a header, two title lines, then sections in a fixed order that each end with a 0."""

import re
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import dropwhile

from tdopf.formats.raw.layouts import VERSIONS, get_layouts
from tdopf.formats.raw.records import Record, split_fields
from tdopf.model.errors import InputError

_SECTIONS = (
    "bus",
    "load",
    "fixed shunt",
    "generator",
    "branch",
    "switching device",
    "transformer",
    "area",
    "two-terminal DC",
    "VSC DC",
    "impedance correction",
    "multi-terminal DC",
    "multi-section line",
    "zone",
    "inter-area transfer",
    "owner",
    "FACTS device",
    "switched shunt",
    "GNE device",
    "induction machine",
    "substation",
)
_VERSION_34_SECTIONS = ("switching device", "substation")
_OPTIONAL_SECTIONS = ("GNE device", "induction machine", "substation")  # Other programs' exports end before these.
_LINE_BREAK = re.compile(r"\r*\n|\r")
_TABLE_LINE = re.compile(r"[\d.+\-eEdD]*")


@dataclass(frozen=True, slots=True)
class RawFile:
    version: int
    base_mva: float
    sections: dict[str, list[Record]]
    has_transformer_currents: bool  # Their ratings are currents.
    has_line_currents: bool  # Those of all other branches are.


def parse_sections(text: str) -> RawFile:
    """Split ``text`` into records; raise ``InputError`` at the first line that does not fit the file's structure."""
    lines = [line for line in enumerate(_LINE_BREAK.split(text), 1) if not line[1].lstrip().startswith("@!")]
    lines = list(dropwhile(lambda line: not line[1].strip(), lines))
    if not lines:
        raise InputError("the file is empty")
    version, header = _parse_header(*lines[0])
    base_mva, are_currents = (
        header.parse_positive("SBASE"),
        [header.parse_number(name) > 0 for name in ("XFRRAT", "NXFRAT")],
    )
    return RawFile(version, base_mva, _SectionReader(version, lines[3:]).read_sections(), *are_currents)


def _parse_header(line_number: int, line: str) -> tuple[int, Record]:
    if line.startswith(("\xff\xfe", "\xfe\xff")):
        raise InputError("the file is encoded as UTF-16; save it as UTF-8")
    header = Record(get_layouts(VERSIONS[0])["header"], line_number, split_fields(line))
    version = header.get_text("REV").partition(".")[0]
    if version not in map(str, VERSIONS):
        found = repr(version[:20]) if version else "missing"
        raise InputError(
            f"line {line_number}: the version (REV, the third field) is {found}; "
            f"expected PSS/E RAW version {VERSIONS[0]} to {VERSIONS[-1]}"
        )
    if header.parse_flag("IC"):
        raise header.create_field_error("IC", "a file of changes is not supported; export the whole case")
    return int(version), header


def _is_terminator(fields: list[str]) -> bool:
    return fields[0] == "0" and (len(fields) == 1 or fields[1].upper() == "END")


class _SectionReader:
    def __init__(self, version: int, lines: list[tuple[int, str]]) -> None:
        self._version = version
        self._lines: deque[tuple[int, list[str]]] = deque()
        self._has_end_marker = False
        for line_number, line in lines:
            fields = split_fields(line)
            if fields in (["Q"], ["q"]):
                self._has_end_marker = True
                break
            if fields:
                self._lines.append((line_number, fields))

    def read_sections(self) -> dict[str, list[Record]]:
        if self._version >= 34:
            self._skip_solver_settings()
        sections = {
            kind: list(self._read_records(kind)) if self._version >= 34 or kind not in _VERSION_34_SECTIONS else []
            for kind in _SECTIONS
        }
        for line_number, fields in self._lines:
            if not _is_terminator(fields):
                raise InputError(f"line {line_number}: a record follows the last section of version {self._version}")
        return sections

    def _skip_solver_settings(self) -> None:
        """Skip the system-wide section, which is optional. Each of its records starts with a keyword."""
        while self._lines and self._lines[0][1][0].isalpha():
            self._lines.popleft()
        if self._lines and _is_terminator(self._lines[0][1]):
            self._lines.popleft()

    def _read_records(self, kind: str, parent: Record | None = None) -> Iterator[Record]:
        while self._lines:
            line_number, fields = self._lines.popleft()
            if _is_terminator(fields):
                return
            if kind == "GNE device":
                raise InputError(f"line {line_number}: GNE device {fields[0][:40]!r}: GNE devices are not supported")
            if kind != "impedance correction":  # A table has no effect: a transformer that refers to one is refused.
                record = self._create_record(kind, line_number, fields, parent)
                record.children = self._read_children(record)
                yield record
            elif not _TABLE_LINE.fullmatch("".join(fields)):
                raise InputError(f"line {line_number}: expected the numbers of an impedance correction table")
        if not self._has_end_marker and kind not in _OPTIONAL_SECTIONS:
            raise InputError(f"the file ends in the {kind} section without a Q record; it may be truncated")

    def _create_record(self, kind: str, line_number: int, fields: list[str], parent: Record | None) -> Record:
        record = Record(get_layouts(self._version)[kind], line_number, fields, parent)
        if len(fields) > len(record.layout.indices):
            raise record.create_error(
                f"the line has {len(fields)} fields, but version {self._version} defines {len(record.layout.indices)}; "
                "check the version, the quotes, and the 0 that ends each section"
            )
        return record

    def _read_children(self, record: Record) -> list[Record]:
        match record.layout.kind:
            case "transformer":
                kinds = ["transformer impedance", *["transformer winding"] * (3 if record.parse_integer("K") else 2)]
            case "two-terminal DC":
                kinds = ["line-commutated converter"] * 2
            case "VSC DC":
                kinds = ["voltage-source converter"] * 2
            case "multi-terminal DC":
                if record.parse_integer("MDC"):
                    raise record.create_error("multi-terminal DC lines are not supported, unless blocked (MDC = 0)")
                for _ in range(sum(map(record.parse_integer, ("NCONV", "NDCBS", "NDCLN")))):
                    self._pop_line(record)
                return []
            case "substation":
                kinds = ["substation node", "substation switch", "substation terminal"]
                return [child for kind in kinds for child in self._read_records(kind, record)]
            case _:
                return []
        return [self._create_record(kind, *self._pop_line(record), record) for kind in kinds]

    def _pop_line(self, parent: Record) -> tuple[int, list[str]]:
        if not self._lines:
            raise parent.create_error("the file ends inside this record")
        return self._lines.popleft()
