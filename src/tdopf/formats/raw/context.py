"""The state that the conversions of all sections share."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

from tdopf.formats.bus_branch.elements import BASE_MVA, Bus
from tdopf.formats.raw.records import Record
from tdopf.formats.raw.sections import RawFile
from tdopf.model.errors import InputError

T = TypeVar("T")


@dataclass(slots=True)
class Context:
    file: RawFile
    buses: dict[int, Bus] = field(default_factory=dict)  # By the file's number.
    bus_records: dict[Bus, Record] = field(default_factory=dict)
    # The isolated buses with equipment that is not supported in service.
    locked_out_buses: set[Bus] = field(default_factory=set)
    problems: list[str] = field(default_factory=list)
    warned_records: dict[str, list[Record]] = field(default_factory=dict)  # By warning.

    @property
    def impedance_scale(self) -> float:
        """The factor from an impedance on the file's base to one on ``BASE_MVA``."""
        return BASE_MVA / self.file.base_mva

    def convert_section(self, kind: str, convert_record: Callable[[Record, "Context"], T]) -> list[T]:
        """Convert the valid records of a section, and collect the others' problems."""
        results = []
        for record in self.file.sections[kind]:
            try:
                results.append(convert_record(record, self))
            except InputError as error:
                self.problems += error.problems
            except ArithmeticError:
                self.problems.append(record.format_problem("a value is outside the range of floating-point arithmetic"))
        return results

    def find_bus(self, record: Record, name: str) -> Bus:
        """Return the bus in field ``name``. A negative sign only marks the metered end."""
        if (bus := self.buses.get(abs(record.parse_integer(name)))) is None:
            raise record.create_field_error(name, "no bus record after the two title lines has this number")
        return bus

    def find_ends(self, record: Record, *names: str) -> list[Bus]:
        ends = [self.find_bus(record, name) for name in names]
        if len(set(ends)) < len(ends):
            raise record.create_error("two ends are on the same bus")
        return ends

    def refuse_unless_isolated(self, bus: Bus, error: InputError) -> None:
        if bus.in_service:
            raise error
        self.locked_out_buses.add(bus)

    def add_warning(self, record: Record, warning: str) -> None:
        self.warned_records.setdefault(warning, []).append(record)

    def format_warnings(self) -> list[str]:
        return [
            first.format_problem(warning) + (f" (and {len(others)} more records)" if others else "")
            for warning, (first, *others) in self.warned_records.items()
        ]
