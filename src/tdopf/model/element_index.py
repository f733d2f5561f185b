"""What validating and resolving a forecast needs to know about a grid, without its circuits.

A *target* is anything that a forecast row can name: an element, a class such as ``load.*``, or a feeder's ``limits``.
Targets are numbered by *owner*: each feeder in order, then the transmission network.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from tdopf.model.arrays import FloatArray, IndexArray, IntegerArray, encode_names
from tdopf.model.circuit import DerKind
from tdopf.model.conditions import get_device_names, get_device_ranges
from tdopf.model.der_bounds import find_energy_limited
from tdopf.model.errors import InputError
from tdopf.model.feeder_limits import get_voltage_limits
from tdopf.model.grid import Feeder, Grid, GridHeader
from tdopf.model.name_hashing import HashArray, NameTable, build_name_table, hash_names
from tdopf.model.transmission import TransmissionNetwork, get_group_names


class ElementClass(IntEnum):
    """The lower-case name is the prefix of the class's element names. The first three equal ``DerKind``."""

    PVSYSTEM = 0
    GENERATOR = 1
    STORAGE = 2
    LOAD = 3
    TRANSFORMER = 4
    CAPACITOR = 5
    LIMITS = 6
    BUS = 7
    GEN = 8
    BRANCH = 9
    RESERVE = 10
    INTERFACE = 11
    DCLINE = 12
    SHUNT = 13


WHOLE_CLASS = 16
LOAD_SECTION, DER_SECTION, DEVICE_SECTION, LIMITS_SECTION = range(4)

_FEEDER_CLASSES, _TRANSMISSION_CLASSES = list(ElementClass)[: ElementClass.BUS], list(ElementClass)[ElementClass.BUS :]


@dataclass(frozen=True, slots=True)
class FeederIndex:
    """A feeder's targets: its loads, its DERs, its devices, its limits, then one target per class."""

    name_hashes: HashArray
    element_class: NDArray[np.uint8]
    load_count: int
    capacity_kwh: FloatArray  # Per DER. It is infinite for a generator with UseFuel, and 0 for any other source.
    device_range: FloatArray  # [device, 3]: the lowest setting, the highest and the step.
    voltage_limits_pu: tuple[float, float]  # The highest minimum and the lowest maximum of any port.
    voltage_margin_pu: float = 0.0
    # Per device; None in a model before version 4. The device is fixed in any interval shorter than the second.
    imported_setting: FloatArray | None = None
    min_interval_seconds: FloatArray | None = None


@dataclass(frozen=True, slots=True)
class GridIndex:
    header: GridHeader
    owners: NameTable  # The feeder names, then "" for the transmission network, then "*".
    targets: NameTable  # One group per owner.
    target_kind: NDArray[np.uint8]  # Per target: its ElementClass, plus WHOLE_CLASS if it names the class.
    class_target: IndexArray  # Per target: its owner's target for the whole class.
    sections: IntegerArray  # [feeder, 5]: the first target of the loads, DERs, devices, limits and classes.
    transmission_start: int  # The first of the buses, which the other classes follow in their order.
    capacity_kwh: FloatArray  # These four concatenate the fields of every FeederIndex.
    device_range: FloatArray
    voltage_limits_pu: FloatArray
    voltage_margin_pu: FloatArray
    imported_setting: FloatArray  # Likewise, with NaN for None.
    min_interval_seconds: FloatArray

    def list_generator_targets(self) -> IntegerArray:
        network = self.header.transmission
        return self.transmission_start + len(network.buses.number) + np.arange(len(network.generators.bus_index))

    def list_branch_targets(self) -> IntegerArray:
        network = self.header.transmission
        first = self.transmission_start + len(network.buses.number) + len(network.generators.bus_index)
        return first + np.arange(len(network.branches.from_index))

    def list_targets(self, section: int) -> IntegerArray:
        """Return every feeder's targets in the given column of ``sections``."""
        start, end = self.sections[:, section], self.sections[:, section + 1]
        return np.repeat(end - np.cumsum(end - start), end - start) + np.arange((end - start).sum())


def _list_targets(
    names: Sequence[np.ndarray], element_classes: Sequence[np.ndarray | int], classes: list[ElementClass]
) -> tuple[HashArray, NDArray[np.uint8]]:
    class_names = encode_names([f"{item.name}.*" for item in classes])
    codes = [np.broadcast_to(code, len(part)) for part, code in zip(names, element_classes, strict=True)]
    return hash_names(np.concatenate([*names, class_names])), np.concatenate([*codes, classes]).astype(np.uint8)


def build_feeder_index(feeder: Feeder) -> FeederIndex:
    circuit, conditions = feeder.circuit, feeder.conditions
    device_counts = (len(circuit.regulators), len(circuit.capacitors))
    device_class = np.repeat((ElementClass.TRANSFORMER, ElementClass.CAPACITOR), device_counts)
    names = (circuit.loads.name, circuit.ders.name, get_device_names(circuit), np.array([b"limits"]))
    hashes, element_class = _list_targets(
        names,
        (ElementClass.LOAD, circuit.ders.kind, device_class, ElementClass.LIMITS),
        _FEEDER_CLASSES,
    )
    if not np.diff(np.sort(hashes)).all():
        _, first_index, counts = np.unique(hashes, return_index=True, return_counts=True)
        name = np.concatenate(names)[first_index[counts > 1].min()].decode()
        raise InputError(f"feeder {feeder.name}: {name}: two element names are equal when letter case is ignored")
    dead_times = [0.0] * len(circuit.regulators) + [capacitor.dead_time_seconds for capacitor in circuit.capacitors]
    lower, upper = get_voltage_limits(conditions)
    has_fuel = find_energy_limited(circuit.ders) & (circuit.ders.kind != DerKind.STORAGE)
    return FeederIndex(
        name_hashes=hashes,
        element_class=element_class,
        load_count=len(circuit.loads.name),
        capacity_kwh=np.where(has_fuel, np.inf, circuit.ders.capacity_kwh),
        device_range=get_device_ranges(circuit),
        voltage_limits_pu=(float(lower.max(initial=0.0)), float(upper.min(initial=np.inf))),
        voltage_margin_pu=conditions.voltage_margin_pu,
        imported_setting=conditions.device_setting,
        min_interval_seconds=np.where(
            conditions.device_setting_min < conditions.device_setting_max, dead_times, np.inf
        ),
    )


def _list_element_keys(network: TransmissionNetwork) -> list[Sequence[object] | IntegerArray]:
    """Return what follows the prefix in the names of each of ``_TRANSMISSION_CLASSES``."""
    line_count = 0 if network.dc_lines is None else len(network.dc_lines.from_index)
    return [
        network.buses.number,
        range(1, len(network.generators.bus_index) + 1),
        range(1, len(network.branches.from_index) + 1),
        *get_group_names(network),
        range(1, line_count + 1),
        network.buses.number,
    ]


def select_class_columns(
    network: TransmissionNetwork, columns: dict[str, FloatArray], element_class: ElementClass
) -> dict[str, FloatArray]:
    """Return one class's part of ``columns``, which have a value per target of the transmission network."""
    counts, position = list(map(len, _list_element_keys(network))), element_class - ElementClass.BUS
    return {name: values[sum(counts[:position]) :][: counts[position]] for name, values in columns.items()}


def _list_transmission_targets(network: TransmissionNetwork) -> tuple[HashArray, NDArray[np.uint8]]:
    names = [
        encode_names([f"{prefix}.{key}" for key in keys])
        for prefix, keys in zip([item.name for item in _TRANSMISSION_CLASSES], _list_element_keys(network), strict=True)
    ]
    return _list_targets(names, _TRANSMISSION_CLASSES, _TRANSMISSION_CLASSES)


def build_grid_index(header: GridHeader, feeder_indexes: Sequence[FeederIndex]) -> GridIndex:
    """Combine ``feeder_indexes``, which are in the order of ``header.feeder_names``."""
    owners = [(item.name_hashes, item.element_class) for item in feeder_indexes]
    owners.append(_list_transmission_targets(header.transmission))
    hashes, element_class = (np.concatenate(parts) for parts in zip(*owners, strict=True))
    offsets = np.cumsum([0, *(len(owner_hashes) for owner_hashes, _ in owners)])
    class_base = offsets[1:] - ([len(_FEEDER_CLASSES)] * len(feeder_indexes) + [len(ElementClass)])
    counts = [(0, item.load_count, len(item.capacity_kwh), len(item.device_range), 1) for item in feeder_indexes]
    class_target = np.repeat(class_base.astype(np.int32), np.diff(offsets)) + element_class
    element_class[class_target] |= WHOLE_CLASS

    def join_device_arrays(arrays: list[FloatArray | None]) -> FloatArray:
        pairs = zip(arrays, feeder_indexes, strict=True)
        parts = (np.full(len(item.device_range), np.nan) if array is None else array for array, item in pairs)
        return np.concatenate([np.empty(0), *parts])

    return GridIndex(
        header=header,
        owners=build_name_table(hash_names(encode_names([*header.feeder_names, "", "*"]))),
        targets=build_name_table(hashes, offsets),
        target_kind=element_class,
        class_target=class_target,
        sections=offsets[:-2, None] + np.array(counts, np.int64).reshape(-1, 5).cumsum(axis=1),
        transmission_start=int(offsets[-2]),
        capacity_kwh=np.concatenate([np.empty(0), *(item.capacity_kwh for item in feeder_indexes)]),
        device_range=np.concatenate([np.empty((0, 3)), *(item.device_range for item in feeder_indexes)]),
        voltage_limits_pu=np.array([item.voltage_limits_pu for item in feeder_indexes], float).reshape(-1, 2),
        voltage_margin_pu=np.array([item.voltage_margin_pu for item in feeder_indexes], float),
        imported_setting=join_device_arrays([item.imported_setting for item in feeder_indexes]),
        min_interval_seconds=join_device_arrays([item.min_interval_seconds for item in feeder_indexes]),
    )


def index_grid(grid: Grid) -> GridIndex:
    return build_grid_index(grid.header, [build_feeder_index(feeder) for feeder in grid.feeders])
