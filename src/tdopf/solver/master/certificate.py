"""Evidence of infeasibility: the multipliers of an iterate that has no cost, as a Farkas certificate.

Weight every constraint by its multiplier, and add them up. That sum is at most zero at any feasible point. Here it is
the penalty minus the gap, and to first order no move lowers it by more than the remaining residuals allow.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.problem import NOMINAL_VOLTAGE_RADIUS, MasterPoint, compute_max_norm
from tdopf.solver.units import PRICE_SCALE


class Certificate(NamedTuple):
    """A penalty is a sum of violations times multipliers. It has the unit of the gap and of the error."""

    master_violation: float  # The largest, in per unit.
    master_penalty: float
    feeder_violations: FloatArray
    feeder_penalties: FloatArray
    gap: float  # The sum of slacks times multipliers.
    barrier_penalty: float  # The part of the gap outside the violated feeders: the barrier can cause no larger penalty.
    error: float  # What the residuals of stationarity, of the balances and of the coupling could remove.
    # What further losses of 1 pu at every bus would remove. Losses are convex in the flows, so if
    # this exceeds the penalty, the first-order evidence says nothing about a distant dispatch.
    loss_gain: float = 0.0
    # The parts of master_penalty that remain after the next Newton step: of the balances, and of the branch limits.
    balance_penalty: float = 0.0
    limit_penalty: float = 0.0
    # What the generators' residuals could remove beyond the 1 pu of each that ``error`` counts. On a base that is small
    # for the network, a generator can move by hundreds of pu.
    redispatch_gain: float = 0.0
    # Per feeder, what a change of its draw by twice its size and of its voltage by the nominal radius could remove.
    feeder_gains: FloatArray = np.empty(0)
    boundary_mismatch: float = 0.0  # The largest that the search has left, in per unit.

    @property
    def penalty(self) -> float:
        return self.master_penalty + float(self.feeder_penalties.sum())

    def is_valid(self, margin: float) -> bool:
        """``margin`` multiplies the error, which is only an estimate."""
        return self.penalty > self.gap + margin * self.error

    def is_accurate(self, fraction: float) -> bool:
        """Return whether the gap and the error are less than ``fraction`` of the penalty."""
        return self.gap + self.error < fraction * self.penalty

    def is_conclusive(self, margin: float, feeder_gain: float = 0.0) -> bool:
        """Return whether it is valid over the generators' whole ranges, and after a further gain of the feeders."""
        return self.penalty - self.redispatch_gain - feeder_gain > self.gap + margin * self.error


def _compute_redispatch_gain(point: MasterPoint) -> float:
    """Each P and Q moves against its residual to its bound, but by no more than the total load."""
    model = point.problem.formulation
    residual, value, lower, upper = (
        get_generator_entries(model, each)[:, :2]
        for each in (point.stationarity, point.iterate.x, model.lower, model.upper)
    )
    total_load = abs(model.load).sum() + abs(model.shunt).sum() + abs(point.draw).sum()
    distance = np.minimum(np.where(residual > 0, value - lower, upper - value), total_load)
    return float((abs(residual) * np.maximum(distance - 1, 0.0)).sum())


def build_certificate(iterate: CoupledIterate) -> Certificate:
    """``iterate`` must have been started with a violation penalty."""
    point, master, replies, attachment = iterate.point, iterate.master, iterate.replies, iterate.attachment
    base_mva, bus_index = iterate.problem.network.base_mva, attachment.bus_index
    imbalance, excess = point.balance + point.softness.balance * master.y, np.maximum(-point.inequality, 0.0)

    # An angle or a power moves by about 1 pu, and a voltage by less if a feeder's limit pins it.
    stationarity = abs(point.scaled_stationarity)
    by_voltage, curvature = stationarity[1 : master.y.size : 2], attachment.sum_by_bus(replies[:, Reply.CURVATURE])
    distance = np.divide(2 * by_voltage, curvature, out=np.full(len(curvature), np.inf), where=curvature > 0)
    by_voltage *= np.minimum(distance, NOMINAL_VOLTAGE_RADIUS)

    size, gradient = replies[:, Reply.SIZE], replies[:, Reply.GRADIENT_V]
    marginal = replies[:, Reply.GRADIENT_P : Reply.GRADIENT_Q + 1]
    # A feeder's residuals are relative to this cost.
    cost = np.maximum(size * np.maximum(PRICE_SCALE, np.hypot(*marginal.T)), abs(gradient))
    feeder_errors = (
        cost * (replies[:, Reply.PRIMAL_RESIDUAL] + replies[:, Reply.DUAL_RESIDUAL])
        + abs(master.y[bus_index] * (iterate.power - replies[:, Reply.DRAW_P : Reply.DRAW_Q + 1])).sum(axis=1)
        + abs(gradient * (master.voltage[bus_index] - replies[:, Reply.ANCHOR_V]))
        + size * abs(master.y[bus_index] + marginal).sum(axis=1)
    )
    master_gap = float(master.z @ np.maximum(point.inequality, 0.0))
    feeder_gaps = cost * replies[:, Reply.COMPLEMENTARITY] / base_mva
    feeder_gains = 2 * size * np.hypot(*master.y[bus_index].T) + NOMINAL_VOLTAGE_RADIUS * abs(gradient)
    return Certificate(
        master_violation=max(compute_max_norm(imbalance), compute_max_norm(excess)),
        master_penalty=float((master.y * imbalance).sum() + master.z @ excess),
        feeder_violations=replies[:, Reply.VIOLATION],
        feeder_penalties=replies[:, Reply.DER_COST] / base_mva,
        gap=master_gap + float(feeder_gaps.sum()),
        barrier_penalty=master_gap + float(feeder_gaps[replies[:, Reply.DER_COST] == 0].sum()),
        error=float(stationarity.sum() + abs(master.y * point.balance).sum() + feeder_errors.sum() / base_mva),
        loss_gain=-float(master.y.sum()),
        balance_penalty=point.softness.balance * float(np.square(master.y).sum()),
        limit_penalty=point.softness.limits * float(np.square(master.z[point.constraints.mark_soft_rows()]).sum()),
        redispatch_gain=_compute_redispatch_gain(point),
        feeder_gains=feeder_gains / base_mva,
        boundary_mismatch=iterate.residuals.mismatch,
    )
