"""A geographic transmission graph: one sparse planar mesh per voltage level, joined by transformers."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import minimum_spanning_tree
from scipy.spatial import Delaunay

from tdopf.model.arrays import FloatArray, IndexArray

BASE_MVA = 100.0
BUS_COUNT_MIN = 10
_SUBSTATION_SPACING_KM = 13


class VoltageLevel(NamedTuple):
    base_kv: float
    bus_share: float
    lines_per_bus: float
    ohm_per_km: complex
    siemens_per_km: float
    line_mva: float
    transformer_mva: float  # Of a transformer down to the level below.


VOLTAGE_LEVELS = (
    VoltageLevel(115, 0.8, 1.2, 0.11 + 0.45j, 3.4e-6, 150, 0),
    VoltageLevel(230, 0.16, 1.3, 0.05 + 0.45j, 3.5e-6, 500, 250),
    VoltageLevel(500, 0.04, 1.4, 0.018 + 0.32j, 5.0e-6, 2000, 900),
)


@dataclass(frozen=True, slots=True)
class Topology:
    """Buses in ascending voltage level, and corridors with the data of one circuit each."""

    position_km: FloatArray  # [bus, 2]
    level_index: IndexArray
    ends: IndexArray  # [corridor, 2]
    resistance_pu: FloatArray
    reactance_pu: FloatArray
    charging_pu: FloatArray
    rating_mva: FloatArray


def build_topology(bus_count: int, rng: np.random.Generator) -> Topology:
    counts = [int(level.bus_share * bus_count) for level in VOLTAGE_LEVELS]
    counts[0] += bus_count - sum(counts)
    position = _scatter_substations(counts[0], rng)
    buses = np.arange(counts[0])
    corridors = []
    for level, count in zip(VOLTAGE_LEVELS, counts, strict=True):
        if level.transformer_mva:
            lower_buses = rng.choice(buses, count, replace=False)
            buses = len(position) + np.arange(count)
            position = np.vstack([position, position[lower_buses]])
            impedance = (0.003 + 1j * rng.uniform(0.08, 0.13, count)) * BASE_MVA / level.transformer_mva
            rating = np.full(count, float(level.transformer_mva))
            corridors.append((np.column_stack([buses, lower_buses]), impedance, np.zeros(count), rating))
        ends = buses[_choose_lines(position[buses], level.lines_per_bus, rng)]
        length_km = 1 + 1.2 * np.linalg.norm(position[ends[:, 0]] - position[ends[:, 1]], axis=1)
        base_ohm = level.base_kv**2 / BASE_MVA
        impedance, charging = level.ohm_per_km * length_km / base_ohm, level.siemens_per_km * length_km * base_ohm
        corridors.append((ends, impedance, charging, level.line_mva * rng.uniform(0.7, 1.3, len(ends))))
    ends, impedance, charging, rating = (np.concatenate(column) for column in zip(*corridors, strict=True))
    level_index = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
    return Topology(position, level_index, ends.astype(np.int32), impedance.real, impedance.imag, charging, rating)


def _scatter_substations(count: int, rng: np.random.Generator) -> FloatArray:
    """Put 40% of the substations in cities of uneven size, and the rest uniformly in a square."""
    side_km = _SUBSTATION_SPACING_KM * count**0.5
    city_share = rng.dirichlet(np.full(1 + count // 150, 0.7))
    city = rng.choice(len(city_share), int(0.4 * count), p=city_share)
    centers = rng.uniform(0.1, 0.9, (len(city_share), 2)) * side_km
    urban = centers[city] + rng.normal(size=(len(city), 2)) * 0.12 * side_km * city_share[city, None] ** 0.5
    return np.vstack([urban, rng.uniform(0, side_km, (count - len(city), 2))])


def _choose_lines(position_km: FloatArray, lines_per_bus: float, rng: np.random.Generator) -> IndexArray:
    """Return the minimum spanning tree plus other Delaunay edges, preferring short ones and those at its leaves."""
    count = len(position_km)
    if count < 4:
        return np.column_stack(np.triu_indices(count, 1)).astype(np.int32)
    triangles = Delaunay(position_km).simplices
    edges = np.unique(np.sort(triangles[:, [0, 1, 1, 2, 2, 0]].reshape(-1, 2)), axis=0)
    length = np.linalg.norm(position_km[edges[:, 0]] - position_km[edges[:, 1]], axis=1)
    tree = minimum_spanning_tree(sparse.csr_array((length, tuple(edges.T)), shape=(count, count)))
    in_tree = np.ravel((tree + tree.T)[tuple(edges.T)]) > 0
    is_leaf = np.bincount(edges[in_tree].ravel()) == 1
    cost = ~in_tree * length * rng.lognormal(0, 0.6, len(edges)) / (1 + 2 * is_leaf[edges].sum(axis=1))
    return edges[np.sort(np.argsort(cost, kind="stable")[: round(lines_per_bus * count)])]
