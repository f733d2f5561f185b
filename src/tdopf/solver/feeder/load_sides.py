"""A feeder's own choice of the sides of its loads' jumps, within ordinary rounds; see journal/local-decisions.md.

A run lets a load on a jump draw any power between the two sides, which its model does not. Late in the run, the feeder
confines such a load to the side of its band, by a voltage bound. If that is expensive, it defers to the master's
search of all sides.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import NamedTuple, Self

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.solver.feeder.kernels.load_jumps import list_ports_on_jumps
from tdopf.solver.feeder.kernels.loads import IN_BAND
from tdopf.solver.feeder.kernels.newton import recenter_iterate
from tdopf.solver.feeder.local_descent import NetworkModel, descend_to_barrier
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.reply import write_reply
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import LoadSide, Reply

_CONFINEMENT_PASS_LIMIT = 3  # Per round. Each confinement can move further loads onto their jumps.


class SidePhase(IntEnum):
    """It only advances until the devices' positions are chosen again, so a feeder cannot alternate between sides."""

    OPEN = 0
    BAND_TRIED = 1
    DEFERRED = 2  # Only the master's CONFINE changes the sides.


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


def estimate_confinement_cost(formulation: Formulation, subproblem: Subproblem) -> float:
    """Return the scaled cost of the confined ports' bounds, if they displace their voltages by ``jump_shift_pu``."""
    iterate, order = subproblem.iterate, formulation.compiled.voltage_order
    limits = iterate.monitored[iterate.monitored < 2 * len(order)]
    duals = iterate.dual[subproblem.hard_count :][: len(limits)]
    price = float(duals[order[limits % len(order)] >= formulation.own_limit_count].sum())
    return price * subproblem.problem.limit_weight * subproblem.options.jump_shift_pu


def revise_load_sides(
    formulation: Formulation,
    subproblem: Subproblem,
    sides: LoadSides,
    set_sides: SideSetter,
    largest_cost: float,
    network_compliance: float,
) -> None:
    """Confine or release ports of the linearized ``subproblem``, and leave the result linearized at the same barrier.

    ``largest_cost`` is ``AdvanceParameters.largest_side_cost``.
    """
    if sides.phase == SidePhase.DEFERRED:
        return
    barrier, scalars = float(subproblem.scalars["barrier"]), subproblem.scalars
    network = (float(scalars["voltage"]), float(subproblem.work.response[0, -1]), network_compliance)
    if len(sides.ports) and not estimate_confinement_cost(formulation, subproblem) < largest_cost:
        _solve_with_sides(set_sides(LoadSides(phase=SidePhase.DEFERRED)), barrier, network, is_recentered=True)
        return
    if not largest_cost:
        return
    for _ in range(_CONFINEMENT_PASS_LIMIT):
        if not len(rows := find_jump_ports(formulation, subproblem)):
            break
        sides = sides.add_ports(rows)
        _solve_with_sides(subproblem := set_sides(sides), barrier, network, is_recentered=False)
    if sides.phase == SidePhase.OPEN and subproblem.pricing.groups["band"].any():
        _compare_with_band(formulation, subproblem, sides, set_sides, network_compliance)


def _solve_with_sides(subproblem: Subproblem, barrier: float, network: NetworkModel, *, is_recentered: bool) -> None:
    options = subproblem.options
    if is_recentered:
        recenter_iterate(subproblem.arrays, max(barrier, options.trial_barrier))
    else:
        subproblem.evaluate_limits()
    step_limit = options.priced_step_factor * options.feeder_step_limit
    descend_to_barrier(subproblem.arrays, barrier, network, options.barrier_ratio, step_limit)


def _compare_with_band(
    formulation: Formulation, subproblem: Subproblem, sides: LoadSides, set_sides: SideSetter, compliance: float
) -> None:
    """Confine the loads near their band to it, if its power flow is cheaper with the network's quadratic model."""
    if not len(rows := find_band_ports(formulation, subproblem, sides)):
        return
    state, barrier, options = subproblem.export_state(), float(subproblem.scalars["barrier"]), subproblem.options
    sides, (cost, voltage, gradient) = sides._replace(phase=SidePhase.BAND_TRIED), _measure_cost(subproblem)
    trial = set_sides(sides.add_ports(rows))
    _solve_with_sides(trial, barrier, (voltage, gradient, compliance), is_recentered=True)
    trial_cost, trial_voltage, trial_gradient = _measure_cost(trial)
    network_cost = (gradient + trial_gradient) / 2 * (voltage - trial_voltage)
    error = max(trial.scalars["violation"], trial.scalars["primal_residual"])
    if not (trial_cost + network_cost < cost and error <= options.feeder_level_tolerance * barrier):
        factorization_count = float(trial.scalars["factorization_count"])
        (subproblem := set_sides(sides)).import_state(state)
        subproblem.scalars["factorization_count"] = factorization_count


def _measure_cost(subproblem: Subproblem) -> tuple[float, float, float]:
    """Return the feeder's cost plus that of its draw, its boundary voltage and its voltage gradient."""
    write_reply(subproblem.arrays, subproblem.options.boundary_penalty, reply := np.empty(len(Reply)))
    draw_cost = -reply[Reply.GRADIENT_P : Reply.GRADIENT_Q + 1] @ reply[Reply.ANCHOR_P : Reply.ANCHOR_Q + 1]
    return float(reply[Reply.COST] + draw_cost), float(reply[Reply.ANCHOR_V]), float(reply[Reply.GRADIENT_V])
