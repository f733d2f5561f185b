"""A feeder's own choice of the sides of its loads' jumps, within ordinary rounds.

A run lets a load on a jump draw any power between the two sides, which its model does not. Late in the run, the feeder
confines such a load to the side of its band, by a voltage bound. It compares other sides by trials, with a quadratic
model of the network. If the bounds' price shows that they cannot hold, it defers to the master's search.
See journal/decisions/local-decisions.md.
"""

import math
from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.solver.feeder.kernels.load_jumps import list_ports_on_jumps
from tdopf.solver.feeder.kernels.loads import IN_BAND
from tdopf.solver.feeder.local_decisions import get_network_model, solve_locally
from tdopf.solver.feeder.local_descent import NetworkModel
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.reply import write_reply
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import LoadSide, Reply, Request

_CONFINEMENT_PASS_LIMIT = 3  # Per round. Each confinement can move further loads onto their jumps.
_BAND_GAIN_FRACTION = 0.02  # Of ``largest_side_cost``. For less, the band's many bounds are not worth their risk.
_SIDE_VOLTAGE_RADIUS_PU = (
    1e-3  # The network's model omits the limits that a larger change of the bus voltage can reach.
)


class SidePhase(IntEnum):
    """It only advances until the devices' positions are chosen again, so a feeder cannot alternate between sides."""

    OPEN = 0
    BAND_TRIED = 1
    SIDES_TRIED = 2
    DEFERRED = 3  # Only the master's CONFINE changes the sides.


class LoadSides(NamedTuple):
    """The part of a feeder's state that selects its formulation."""

    ports: IndexArray = np.empty((0, 2), np.int32)  # See ``Formulation.confined_ports``.
    phase: SidePhase = SidePhase.OPEN

    def add_ports(self, rows: IndexArray, side: LoadSide = LoadSide.INNER) -> Self:
        """``rows`` are those of ``find_jump_ports``."""
        is_upper = rows[:, 1] < IN_BAND if side in (LoadSide.INNER, LoadSide.BAND) else side == LoadSide.UPPER
        return self._replace(ports=np.concatenate((self.ports, np.column_stack((rows[:, 0], rows[:, 1] + is_upper)))))

    def export_values(self) -> FloatArray:
        return np.append(float(self.phase), self.ports)

    @classmethod
    def import_values(cls, values: FloatArray) -> Self:
        return cls(values[1:].astype(np.int32).reshape(-1, 2), SidePhase(int(values[0])))


# Replaces the feeder's subproblem by one with these sides, at the same iterate and without a linearization.
SideSetter = Callable[[LoadSides], Subproblem]


def find_jump_ports(formulation: Formulation, subproblem: Subproblem, band_distance_pu: float = 0.0) -> IndexArray:
    """Return the rows that ``list_ports_on_jumps`` writes."""
    rows = np.empty((len(formulation.discontinuous_ports), 2), np.int32)
    return rows[: list_ports_on_jumps(subproblem.arrays, formulation.discontinuous_ports, band_distance_pu, rows)]


def find_band_ports(formulation: Formulation, subproblem: Subproblem, sides: LoadSides) -> IndexArray:
    """Return the rows of ``find_jump_ports`` that ``LoadSide.BAND`` confines."""
    smallest_pu, largest_pu = formulation.options.band_distance_range_pu
    excess_pu = -float(subproblem.evaluate_limits()[subproblem.hard_count :].min(initial=0.0))
    rows = find_jump_ports(formulation, subproblem, min(smallest_pu + excess_pu, largest_pu))
    return rows if len(rows) or len(sides.ports) else find_jump_ports(formulation, subproblem, largest_pu)


def compute_bound_price(formulation: Formulation, subproblem: Subproblem) -> float:
    """Return the scaled price of the confined ports' bounds, per pu."""
    if not len(formulation.confined_ports):
        return 0.0
    iterate, order = subproblem.iterate, formulation.compiled.voltage_order
    limits = iterate.monitored[iterate.monitored < 2 * len(order)]
    duals = iterate.dual[subproblem.hard_count :][: len(limits)]
    is_bound = order[limits % len(order)] >= formulation.own_limit_count
    return float(duals[is_bound].sum()) * subproblem.problem.limit_weight


class SideSelector:
    """The decisions of one round. Create it from a linearized subproblem; it ends linearized at the same barrier."""

    def __init__(
        self,
        formulation: Formulation,
        subproblem: Subproblem,
        sides: LoadSides,
        set_sides: SideSetter,
        request: FloatArray,
    ) -> None:
        self._formulation, self._subproblem, self._sides, self._set_sides = formulation, subproblem, sides, set_sides
        self._barrier, self._bus_voltage = float(subproblem.scalars["barrier"]), float(request[Request.BOUNDARY_V])
        self._network = get_network_model(subproblem, float(request[Request.NETWORK_COMPLIANCE]))

    def revise_sides(self, largest_cost: float) -> None:
        """``largest_cost`` is ``AdvanceParameters.largest_side_cost``."""
        options, phase = self._formulation.options, self._sides.phase
        if phase == SidePhase.DEFERRED:
            return
        price = compute_bound_price(self._formulation, self._subproblem)
        cost, is_priced = price * options.jump_shift_pu, len(self._subproblem.pricing.groups) > 0
        is_affordable = price <= options.largest_bound_prices[is_priced] * self._formulation.size_mva
        if len(self._sides.ports) and not (largest_cost and is_affordable):
            self._network = (self._bus_voltage, 0.0, self._network[2])  # The bounds have displaced both values.
            self._solve_with_sides(LoadSides(phase=SidePhase.DEFERRED), is_recentered=True)
            return
        if not largest_cost:
            return
        self._confine_jump_ports(LoadSide.INNER)
        if phase < SidePhase.SIDES_TRIED and cost > largest_cost and self._barrier <= options.side_trial_barrier:
            self._sides = self._sides._replace(phase=SidePhase.SIDES_TRIED)
            for side in (LoadSide.INNER, LoadSide.LOWER, LoadSide.UPPER):
                self._compare_sides(LoadSides(phase=SidePhase.SIDES_TRIED), side, largest_cost, _SIDE_VOLTAGE_RADIUS_PU)
        elif phase == SidePhase.OPEN and any(self._subproblem.pricing.groups["band"].tolist()):
            self._compare_band(_BAND_GAIN_FRACTION * largest_cost)

    def _compare_band(self, smallest_gain: float) -> None:
        if len(rows := find_band_ports(self._formulation, self._subproblem, self._sides)):
            self._sides = self._sides._replace(phase=SidePhase.BAND_TRIED)
            self._compare_sides(self._sides.add_ports(rows), LoadSide.INNER, smallest_gain)

    def _solve_with_sides(self, sides: LoadSides, *, is_recentered: bool) -> None:
        self._sides, self._subproblem = sides, self._set_sides(sides)
        solve_locally(self._subproblem, self._network, is_recentered=is_recentered)

    def _restore_state(self, sides: LoadSides, state: FloatArray) -> None:
        factorization_count = float(self._subproblem.scalars["factorization_count"])
        self._sides, self._subproblem = sides, self._set_sides(sides)
        self._subproblem.import_state(state)
        self._subproblem.scalars["factorization_count"] = factorization_count

    def _confine_jump_ports(self, side: LoadSide) -> None:
        for _ in range(_CONFINEMENT_PASS_LIMIT):
            if not len(rows := find_jump_ports(self._formulation, self._subproblem)):
                return
            self._solve_with_sides(self._sides.add_ports(rows, side), is_recentered=False)

    def _compare_sides(
        self, sides: LoadSides, side: LoadSide, smallest_gain: float, radius_pu: float = math.inf
    ) -> None:
        """Adopt ``sides``, with further ports on jumps confined to ``side``, if that saves over ``smallest_gain``."""
        best, cost = (self._sides, self._subproblem.export_state()), _measure_cost(self._subproblem, self._network)
        self._solve_with_sides(sides, is_recentered=True)
        self._confine_jump_ports(side)
        trial, trial_cost = (self._sides, self._subproblem.export_state()), self._measure_solved_cost()
        is_near = abs(self._subproblem.scalars["voltage"] - self._network[0]) <= radius_pu
        self._restore_state(*best)
        if not (is_near and trial_cost < cost - smallest_gain):
            return
        # The gain may be due only to the trial's further steps.
        solve_locally(self._subproblem, self._network, is_recentered=True)
        self._restore_state(*(trial if trial_cost < self._measure_solved_cost() - smallest_gain else best))

    def _measure_solved_cost(self) -> float:
        scalars, tolerance = self._subproblem.scalars, self._formulation.options.feeder_level_tolerance * self._barrier
        is_solved = scalars["violation"] <= tolerance and scalars["primal_residual"] <= tolerance
        return _measure_cost(self._subproblem, self._network) if is_solved else math.inf


def _measure_cost(subproblem: Subproblem, network: NetworkModel) -> float:
    """Return the feeder's cost, plus that of its draw and of its boundary voltage in ``network``."""
    write_reply(subproblem.arrays, subproblem.options.boundary_penalty, reply := np.empty(len(Reply)))
    draw_cost = -reply[Reply.GRADIENT_P : Reply.GRADIENT_Q + 1] @ reply[Reply.ANCHOR_P : Reply.ANCHOR_Q + 1]
    voltage, gradient, _ = network
    voltage_cost = (gradient + reply[Reply.GRADIENT_V]) / 2 * (voltage - reply[Reply.ANCHOR_V])
    return float(reply[Reply.COST] + draw_cost + voltage_cost)
