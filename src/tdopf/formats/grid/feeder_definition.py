"""What a grid directory says about one feeder, apart from its model."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Generic, NamedTuple, TypeVar

from tdopf.formats.file_tree import FileTree
from tdopf.model.feeder_limits import VoltageLevel
from tdopf.model.grid import GridSettings

T = TypeVar("T")


def list_named_elements(elements: Iterable[str]) -> list[str]:
    """Return the ``elements`` that are not a whole class such as ``generator.*``."""
    return [element for element in elements if element.partition(".")[2] != "*"]


class DerCost(NamedTuple):
    per_mwh: float = 0.0
    per_mw2h: float = 0.0


@dataclass(frozen=True)
class ElementRules(Generic[T]):
    """The rows of a table that can apply to one feeder, by element name or ``class.*``."""

    source: str = ""  # The table's path.
    own: dict[str, T] = field(default_factory=dict)
    shared: dict[str, T] = field(default_factory=dict)  # The rows whose feeder is "*".

    def find_value(self, element: str, default: T) -> T:
        """Apply the precedence: feeder and element, ``*`` and element, feeder and class, ``*`` and class."""
        for key in (element, f"{element.partition('.')[0]}.*"):
            for rows in (self.own, self.shared):
                if key in rows:
                    return rows[key]
        return default


@dataclass(frozen=True, slots=True)
class FeederParameters:
    name: str
    bus_number: int
    source_ratio: float
    voltage_min_pu: float
    voltage_max_pu: float
    ampacity_scale: float
    voltage_margin_pu: float = 0.0
    # Each in ascending order of precedence, and the feeder's own rows after those for all feeders.
    shared_voltage_levels: tuple[VoltageLevel, ...] = ()
    own_voltage_levels: tuple[VoltageLevel, ...] = ()


@dataclass(frozen=True, slots=True)
class FeederDefinition:
    parameters: FeederParameters
    tree: FileTree
    model_path: str
    der_costs: ElementRules[DerCost]
    held_devices: ElementRules[bool]
    settings: GridSettings  # Without the generator ramp limits.
