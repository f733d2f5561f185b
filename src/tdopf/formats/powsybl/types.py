"""What passes between the reader and the process that runs pypowsybl."""

from dataclasses import dataclass
from enum import Enum

from tdopf.model.arrays import FloatArray


class ModelFormat(Enum):
    RAW = ".raw"
    CGMES = ".zip"


@dataclass(frozen=True, slots=True)
class ConversionTask:
    model_format: ModelFormat
    data: bytes
    bus_numbers: dict[str, int]  # By lower-case identifier or name.
    default_voltage_limits_pu: tuple[float, float]


@dataclass(frozen=True, slots=True)
class ElementName:
    element: str  # Such as gen.7.
    id: str
    name: str


@dataclass(frozen=True, slots=True)
class ConvertedCase:
    fields: dict[str, FloatArray]  # Of a MATPOWER case, without gencost.
    names: list[ElementName]
    generator_count: int  # The first rows of gen. The others are compensators, which have no cost.
    warnings: list[str]
