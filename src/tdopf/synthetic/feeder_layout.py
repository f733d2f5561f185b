"""The random primary network of one feeder and the customers on it."""

from dataclasses import dataclass
from enum import Enum, auto

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.synthetic.feeder_plan import FeederPlan

THREE_PHASES = (1, 2, 3)
_SOURCE_NODE_COUNT = 3


class Service(Enum):
    """How a customer is connected to its primary bus."""

    WYE = auto()
    DELTA = auto()
    CENTER_TAPPED = auto()  # A 120/240 V transformer and a triplex line: four nodes.
    PAD_MOUNTED = auto()  # A three-phase 480 V transformer: three nodes.


@dataclass(frozen=True, slots=True)
class Customer:
    bus: int
    phases: tuple[int, ...]  # Of the primary.
    service: Service
    load_kw: float


@dataclass(frozen=True, slots=True)
class FeederLayout:
    """A tree rooted at bus 0, the substation's secondary. Parents precede children, and the trunk comes first."""

    base_kv: float  # Line to line.
    parent: list[int]
    phases: list[tuple[int, ...]]
    trunk_bus_count: int
    three_phase_bus_count: int  # These buses precede all others.
    regulator_bus: int | None  # Fed from its parent by a regulator bank instead of a line.
    ties: list[tuple[int, int]]  # Lines that close loops.
    customers: list[Customer]

    def sum_downstream_kw(self) -> FloatArray:
        """Return the load at or below each bus, as [bus, phase]."""
        total = np.zeros((len(self.parent), 3))
        for customer in self.customers:
            for phase in customer.phases:
                total[customer.bus, phase - 1] += customer.load_kw / len(customer.phases)
        for bus in range(len(self.parent) - 1, 0, -1):
            total[self.parent[bus]] += total[bus]
        return total


def build_layout(plan: FeederPlan, rng: np.random.Generator) -> FeederLayout:
    """Return a layout with exactly ``plan.node_count`` nodes."""
    secondary_node_count = plan.node_count * rng.uniform(0.3, 0.55) * plan.has_service_transformers
    center_tapped_count = int(0.92 * secondary_node_count / 4)
    pad_mounted_count = round(0.08 * secondary_node_count / 3)
    primary_node_count = plan.node_count - _SOURCE_NODE_COUNT - 4 * center_tapped_count - 3 * pad_mounted_count

    three_phase_count = max(4, int(primary_node_count * rng.uniform(0.35, 0.7) / 3))
    two_phase_count = int((primary_node_count - 3 * three_phase_count) * rng.uniform(0.1, 0.3) / 2)
    single_phase_count = primary_node_count - 3 * three_phase_count - 2 * two_phase_count
    trunk_count = max(4, int(three_phase_count * rng.uniform(0.2, 0.6)))

    parent = list(range(-1, trunk_count - 1))
    phases: list[tuple[int, ...]] = [THREE_PHASES] * trunk_count
    for phase_count, bus_count in ((3, three_phase_count - trunk_count), (2, two_phase_count), (1, single_phase_count)):
        _add_laterals(rng, parent, phases, phase_count, bus_count)

    regulator_bus = max(1, int(trunk_count * rng.uniform(0.2, 0.45))) if plan.has_line_regulator else None
    return FeederLayout(
        base_kv=24.9 if plan.peak_kw > 8000 else float(rng.choice([12.47, 12.47, 13.2, 13.8])),
        parent=parent,
        phases=phases,
        trunk_bus_count=trunk_count,
        three_phase_bus_count=three_phase_count,
        regulator_bus=regulator_bus,
        ties=_choose_ties(rng, parent[:three_phase_count], regulator_bus, plan.loop_count),
        customers=_create_customers(rng, phases, center_tapped_count, pad_mounted_count, plan.peak_kw),
    )


def _add_laterals(
    rng: np.random.Generator, parent: list[int], phases: list[tuple[int, ...]], phase_count: int, bus_count: int
) -> None:
    """Append chains of ``bus_count`` buses in all, each from a random bus and on its least used phases."""
    usage = dict(zip(THREE_PHASES, rng.random(3), strict=True))
    mean_length = 1 + bus_count**0.5 / 4
    while bus_count > 0:
        bus = int(rng.integers(1, len(parent)))
        lateral_phases = tuple(sorted(sorted(phases[bus], key=usage.__getitem__)[:phase_count]))
        length = min(bus_count, int(rng.geometric(1 / mean_length)))
        parent += [bus, *range(len(parent), len(parent) + length - 1)]
        phases += [lateral_phases] * length
        for phase in lateral_phases:
            usage[phase] += length
        bus_count -= length


def _choose_ties(
    rng: np.random.Generator, parent: list[int], regulator_bus: int | None, loop_count: int
) -> list[tuple[int, int]]:
    """Return pairs of non-adjacent buses on the same side of the regulator, which a tie must not bypass."""
    if loop_count == 0:
        return []
    is_regulated = np.zeros(len(parent), dtype=bool)
    for bus in range(1, len(parent)):
        is_regulated[bus] = bus == regulator_bus or is_regulated[parent[bus]]
    first, second = np.triu_indices(len(parent), 1)
    candidates = np.flatnonzero((is_regulated[first] == is_regulated[second]) & (np.array(parent)[second] != first))
    chosen = rng.choice(candidates, min(loop_count, len(candidates)), replace=False)
    return list(zip(first[chosen].tolist(), second[chosen].tolist(), strict=True))


def _create_customers(
    rng: np.random.Generator,
    phases: list[tuple[int, ...]],
    center_tapped_count: int,
    pad_mounted_count: int,
    peak_kw: float,
) -> list[Customer]:
    direct_count = max(4, round(len(phases) * (0.15 if center_tapped_count else 0.65)))
    sites = [(bus, Service.PAD_MOUNTED) for bus in rng.integers(1, phases.count(THREE_PHASES), pad_mounted_count)]
    sites += [(bus, Service.WYE) for bus in rng.integers(1, len(phases), direct_count)]
    sites += [(bus, Service.CENTER_TAPPED) for bus in rng.integers(1, len(phases), center_tapped_count)]

    usage = dict.fromkeys(THREE_PHASES, 0.0)
    connections = []
    weights = rng.lognormal(0, 0.6, len(sites))
    for index, (bus, service) in enumerate(sites):
        phase_count = 3 if service is Service.PAD_MOUNTED else 1
        if service is Service.WYE and len(phases[bus]) > 1 and rng.random() < 0.35:
            phase_count = int(rng.integers(2, len(phases[bus]), endpoint=True))
            service = Service.DELTA if rng.random() < 0.5 else Service.WYE
        customer_phases = tuple(sorted(sorted(phases[bus], key=usage.__getitem__)[:phase_count]))
        weights[index] *= phase_count**1.5
        for phase in customer_phases:
            usage[phase] += weights[index] / phase_count
        connections.append((int(bus), customer_phases, service))
    load_kw = np.round(weights * peak_kw / weights.sum(), 3).tolist()
    return [Customer(*connection, kw) for connection, kw in zip(connections, load_kw, strict=True)]
