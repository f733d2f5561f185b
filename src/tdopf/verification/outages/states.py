"""Checks that the states of a screening are power flows, where they are computed, and lists their excesses."""

import hashlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, fields, is_dataclass

import numpy as np

from tdopf.lanes import LANE_COUNT
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.result import Columns
from tdopf.model.screening import OutageStates, ScreeningQuery
from tdopf.model.security import OVERLOAD_THRESHOLD, SHORTAGE_THRESHOLD_MW, VOLTAGE_THRESHOLD_PU
from tdopf.verification.outages.balances import Network, allocate_batch
from tdopf.verification.outages.equations import ERROR_TOLERANCES_PU, FLOW, Thresholds, evaluate_states
from tdopf.verification.outages.islands import find_survivors, search_network
from tdopf.verification.outages.sources import MIN_HEADROOM_MW, list_sources, list_units

_THRESHOLDS = Thresholds(OVERLOAD_THRESHOLD, VOLTAGE_THRESHOLD_PU, SHORTAGE_THRESHOLD_MW, MIN_HEADROOM_MW)
_NO_OUTAGE = -1


@dataclass(frozen=True, slots=True)
class StateFindings:
    """The verifier's own values at the states that it has received."""

    point_digests: tuple[str, ...]  # The distinct ones of the operating points at which the states were checked.
    outage: IntegerArray  # Per state, ascending.
    errors_pu: FloatArray  # [state, entry of ERROR_NAMES]
    losses: FloatArray  # [state, (buses, MW of load, MW of generation)]
    # Of the states that are power flows: each limit that is watched, or exceeded by more than its threshold.
    limit_outage: IntegerArray
    limits: FloatArray  # [row, (kind, index of the branch, bus or island, value, bound, value before the outage)]

    @property
    def is_power_flow(self) -> BoolArray:
        return np.all(self.errors_pu <= ERROR_TOLERANCES_PU, axis=1)


def merge_state_findings(parts: Sequence[StateFindings]) -> StateFindings:
    """The result does not depend on how the states were divided into ``parts``, of which there is at least one."""
    columns: Columns = {
        field.name: np.concatenate([getattr(part, field.name) for part in parts]) for field in fields(StateFindings)[1:]
    }
    states, rows = (np.argsort(columns[name], kind="stable") for name in ("outage", "limit_outage"))
    return StateFindings(
        tuple(sorted({digest for part in parts for digest in part.point_digests})),
        **{name: values[rows if name.startswith("limit") else states] for name, values in columns.items()},
    )


def compute_point_digest(point: OperatingPoint) -> str:
    """Return the SHA-256 of the network and of the setpoints, which excludes the prices."""
    solution, digest = point.solution, hashlib.sha256()
    outputs = solution.generator_p_mw, solution.generator_q_mvar, solution.dc_line_power
    for data in _list_leaves((point.network, solution.voltage_pu, solution.angle_deg, *outputs)):
        digest.update(data)
    return digest.hexdigest()


def _list_leaves(value: object) -> Iterator[bytes]:
    if is_dataclass(value):
        value = tuple(getattr(value, field.name) for field in fields(value))
    if isinstance(value, tuple | dict):
        for item in value.items() if isinstance(value, dict) else value:
            yield from _list_leaves(item)
    else:
        yield repr(value).encode() if value is None or isinstance(value, str) else np.asarray(value).tobytes()


class OutageVerifier:
    """The equations of one operating point after any outage, with the limits of ``point.network``.

    One thread at a time may use it.
    """

    def __init__(self, point: OperatingPoint) -> None:
        self.point, self.point_digest = point, compute_point_digest(point)
        self._sources, self._units = list_sources(point), list_units(point.network.generators)
        self._forest = search_network(point.network)
        self._network = _build_network(point, self._forest.island, self._sources.bus)
        self._branch_count, self._bus_count = len(self._network.ends), len(self._network.island)
        self._model = self._network, self._sources, self._units, _THRESHOLDS
        self._bus_order = np.arange(self._bus_count)
        self._batch = allocate_batch(self._network, self._bus_order)
        self.intact_errors_pu = self._evaluate_intact_network()

    def _evaluate_intact_network(self) -> FloatArray:
        """Record the flows of the operating point itself, and return its errors."""
        solution, in_service = self.point.solution, self._network.in_service
        voltage = np.where(in_service, solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg)), 0)
        pairs = np.column_stack([np.full(self._branch_count, _NO_OUTAGE), np.arange(self._branch_count)])
        states = OutageStates.from_phasors(np.array([_NO_OUTAGE]), voltage[None])
        errors_pu, _, rows = self._evaluate_lanes(states, (in_service[None], self._sources.in_service[None]), pairs)
        flows = rows[rows[:, 0] == FLOW]
        self._network.base_flow_mva[flows[:, 1].astype(int)] = flows[:, 2]
        return errors_pu[0]

    def start_check(self, query: ScreeningQuery) -> "StateCheck":
        return StateCheck(self, query)

    def evaluate_states(self, states: OutageStates, watched_pairs: IntegerArray) -> StateFindings:
        outages = states.outage.astype(np.int64)
        survivors = find_survivors(self._forest, self._sources, self._network.in_service, outages)
        errors_pu, row_counts, limits = self._evaluate_lanes(states, survivors, watched_pairs)
        losses = self._sum_losses(outages, *survivors)
        return StateFindings((self.point_digest,), outages, errors_pu, losses, outages.repeat(row_counts), limits)

    def _evaluate_lanes(
        self, states: OutageStates, survivors: tuple[BoolArray, BoolArray], watched_pairs: IntegerArray
    ) -> tuple[FloatArray, IntegerArray, FloatArray]:
        voltage, shape = np.ascontiguousarray(states.voltage_lanes, float), (self._bus_count, 2, LANE_COUNT)
        outages, lanes = states.outage.astype(np.int64), states.lane.astype(np.int64)
        if voltage.shape != shape:
            raise ValueError(f"states.voltage_lanes has the shape {voltage.shape}; expected {shape}")
        if not len(set(lanes.tolist()) & set(range(LANE_COUNT))) == len(lanes) == len(outages):
            raise ValueError(f"states.lane is {lanes.tolist()}; expected {len(outages)} distinct lanes")
        if not np.array_equal(states.bus, self._bus_order):
            self._batch, self._bus_order = allocate_batch(self._network, states.bus), states.bus.copy()
        return evaluate_states(*self._model, self._batch, outages, lanes, voltage, *survivors, watched_pairs)

    def compute_losses(self, outages: IntegerArray) -> FloatArray:
        """Return ``StateFindings.losses``, which need no state."""
        survivors = find_survivors(self._forest, self._sources, self._network.in_service, outages)
        return self._sum_losses(outages, *survivors)

    def _sum_losses(self, outages: IntegerArray, is_energised: BoolArray, is_running: BoolArray) -> FloatArray:
        """An import at a boundary point is generation, an export is no load, and a generator that consumes is load."""
        network, sources, buses = self._network, self._sources, self.point.network.buses
        state, bus = np.divmod(np.flatnonzero(network.in_service > is_energised), self._bus_count)
        is_internal = np.zeros(len(bus), bool) if buses.is_internal is None else buses.is_internal[bus]
        losses, load_mw = np.zeros((len(outages), 3)), buses.load_mw[bus]
        columns = np.ones(len(bus)), load_mw * ~is_internal, np.maximum(-load_mw, 0) * is_internal
        np.add.at(losses, state, np.column_stack(columns))
        is_generating = sources.in_service & (sources.partner == np.arange(len(sources.bus)))
        state, source = np.divmod(np.flatnonzero(is_generating > is_running), len(sources.bus))
        np.add.at(losses, (state, np.where(sources.p_mw[source] < 0, 1, 2)), np.abs(sources.p_mw[source]))
        (state,) = np.nonzero(outages < self._branch_count)
        is_end_energised = is_energised[state[:, None], network.ends[outages[state]]]
        losses[state, 1] += (network.branch_load_mva[outages[state]].real * is_end_energised).sum(axis=1)
        return losses


class StateCheck:
    """Collects the findings of one query's states."""

    def __init__(self, verifier: OutageVerifier, query: ScreeningQuery) -> None:
        network = verifier.point.network
        branches = query.watched_terminals >> np.array([0, 1])
        pairs = np.concatenate([branches, query.watched_buses + np.array([0, len(network.branches.in_service)])])
        self._verifier, self._watched_pairs = verifier, np.ascontiguousarray(pairs, np.int64)
        indices, errors_pu, losses = np.empty(0, np.int64), np.empty((0, len(ERROR_TOLERANCES_PU))), np.empty((0, 3))
        self._parts = [StateFindings((verifier.point_digest,), indices, errors_pu, losses, indices, np.empty((0, 5)))]

    def check_states(self, states: OutageStates) -> None:
        self._parts.append(self._verifier.evaluate_states(states, self._watched_pairs))

    def get_result(self) -> StateFindings:
        return merge_state_findings(self._parts)


def _build_network(point: OperatingPoint, island: IntegerArray, source_bus: IntegerArray) -> Network:
    """A branch is an ideal transformer at its from end, then a pi section."""
    buses, branches, base_mva = point.network.buses, point.network.branches, point.network.base_mva
    active, count = branches.in_service, len(branches.in_service)
    series = 1 / (branches.resistance_pu[active] + 1j * branches.reactance_pu[active])
    ratio = branches.tap_ratio[active] * np.exp(1j * np.radians(branches.shift_deg[active]))
    own, admittance = series + 0.5j * branches.charging_pu[active], np.zeros((count, 4), complex)
    admittance[active] = np.column_stack([own / np.abs(ratio) ** 2, -series / ratio.conj(), -series / ratio, own])
    if branches.end_shunt_pu is not None:
        admittance[active, ::3] += branches.end_shunt_pu[active]
    currents = np.full((count, 2), np.inf) if branches.max_mva_per_pu is None else branches.max_mva_per_pu

    def fill_ends(values: ComplexArray | None) -> ComplexArray:
        return np.zeros((count, 2), complex) if values is None else np.array(values, complex, order="C")

    source_buses, source_group = np.unique(source_bus, return_inverse=True)
    return Network(
        base_mva=float(base_mva),
        island_count=int(island.max()) + 1,
        ends=np.column_stack([branches.from_index, branches.to_index]).astype(np.int32, order="C"),
        admittance=np.asarray(base_mva * admittance, complex).reshape(count, 2, 2),
        limit_mva=np.ascontiguousarray(np.column_stack([branches.rating_mva, currents])),
        base_flow_mva=np.zeros(count),
        branch_load_mva=fill_ends(branches.bus_load_mva),
        branch_shunt_mva=fill_ends(branches.bus_shunt_mva).conj(),
        in_service=buses.in_service.copy(),
        island=island,
        load_mva=buses.load_mw + 1j * buses.load_mvar,
        shunt_mva=buses.shunt_mw - 1j * buses.shunt_mvar,
        setpoint_pu=point.solution.voltage_pu.copy(),
        voltage_min_pu=buses.voltage_min_pu.copy(),
        voltage_max_pu=buses.voltage_max_pu.copy(),
        source_buses=source_buses,
        source_group=source_group,
    )
