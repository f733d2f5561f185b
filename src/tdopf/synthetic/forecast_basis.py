"""What a generated grid stores so that more forecasts can be made for it later."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from tdopf.formats.codec import decode_value, encode_value
from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.errors import InputError
from tdopf.synthetic.hosting import FeederDemand

BASIS_FILE = "forecast_basis.msgpack"


@dataclass(frozen=True, slots=True)
class TransmissionBasis:
    bus_number: IntegerArray
    position: FloatArray  # [bus, 2], in about the unit square.
    load_mva: ComplexArray  # A generated network's own bus loads; a given case's loads before feeders took a part.
    # None for a generated network. For a given case, the fraction by which its loads fall at the lowest load level.
    load_swing: float | None
    largest_generator_row: int | None  # 1-based; None if no feasible point was found without it.


@dataclass(frozen=True, slots=True)
class ForecastBasis:
    seed: int
    transmission: TransmissionBasis
    demand: FeederDemand
    feeder_names: list[str]
    load_counts: list[int]
    pv_counts: list[int]


def write_forecast_basis(grid_directory: Path, basis: ForecastBasis) -> None:
    (grid_directory / BASIS_FILE).write_bytes(encode_value(basis))


def read_forecast_basis(grid_directory: Path) -> ForecastBasis:
    path = grid_directory / BASIS_FILE
    try:
        return decode_value(path.read_bytes(), ForecastBasis)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: not the forecast basis of a generated grid: {error}") from error
