"""The master's warm start: its stored form, and the barrier from which it continues."""

import zlib
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.short_buses import find_buses_at_shedding_price
from tdopf.solver.protocol import DevicePolicy
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterProblem, compute_nominal_ranges
from tdopf.solver.transmission.start import export_iterate, find_largest_amount, has_priced_amounts, import_iterate

_FORMAT_VERSION = 2


def _compute_header(problem: MasterProblem) -> list[int]:
    """Return the format's version, and a checksum of the buses of every row, since the iterate is stored by row."""
    network, branches = problem.network, problem.network.branches
    columns = (network.buses.number, network.generators.bus_index, branches.from_index, branches.to_index)
    return [_FORMAT_VERSION, zlib.crc32(np.concatenate(columns, dtype="<i8").tobytes())]


def encode_warm_start(problem: MasterProblem, master: MasterIterate) -> bytes:
    return np.append([*_compute_header(problem), problem.cost_scale], export_iterate(problem, master)).tobytes()


def decode_warm_start(problem: MasterProblem, warm_start: bytes) -> MasterIterate | None:
    """Return the stored iterate at the cost scale of ``problem``, or None if it is of another format or network."""
    if not is_warm_start_of(problem, warm_start):
        return None
    stored = np.frombuffer(warm_start)
    warm = import_iterate(problem, stored[3:], problem.options.warm_barrier)
    if warm is None:
        return None
    ratio = problem.cost_scale / stored[2]
    return replace(warm, y=ratio * warm.y, z=ratio * warm.z)


def is_warm_start_of(problem: MasterProblem, warm_start: bytes) -> bool:
    return bool(np.frombuffer(warm_start)[:2].tolist() == _compute_header(problem))


def has_stored_shortage(problem: MasterProblem, warm_start: bytes) -> bool:
    """Return whether ``warm_start`` is of this network, and sheds load or overloads a branch."""
    return is_warm_start_of(problem, warm_start) and has_priced_amounts(np.frombuffer(warm_start)[3:])


def has_stored_amount(problem: MasterProblem, warm_start: bytes, key_block: int) -> bool:
    """Return whether ``warm_start`` is of this network, and has a positive priced variable of ``key_block``."""
    if not is_warm_start_of(problem, warm_start):
        return False
    return find_largest_amount(np.frombuffer(warm_start)[3:], key_block) > problem.options.primal_tolerance


def start_feasible(
    iterate: CoupledIterate, point: MasterIterate, weights: ObjectiveWeights, policies: Sequence[DevicePolicy]
) -> None:
    """Start at the diagnosis's feasible ``point``. A cold run can instead end in a local minimum of the violation.

    That point has no costs, so it is central at any barrier if its multipliers are scaled in proportion.
    """
    barrier = iterate.options.warm_barrier_range[1]
    ratio = barrier / float(np.median(point.s * point.z))
    iterate.start(barrier, replace(point, y=ratio * point.y, z=barrier / point.s), weights, policies)


def start_warm(iterate: CoupledIterate, warm: MasterIterate, cost_weight: float) -> bool:
    """Start at a barrier in proportion to the change of load and offers; return False if a cold start is better."""
    options, weights = iterate.options, ObjectiveWeights(cost_weight)
    warm = replace(warm, y=cost_weight * warm.y, z=cost_weight * warm.z)
    iterate.start(options.warm_barrier, warm, weights)
    model, point = iterate.problem.formulation, iterate.point
    load = abs(model.load.real).sum() + abs(point.draw[:, 0]).sum()
    capacity = get_generator_entries(model, compute_nominal_ranges(model)[1])[:, 0]
    offer_change = abs(get_generator_entries(model, point.stationarity)[:, 0]) @ capacity / (capacity.sum() or 1.0)
    barrier = max(abs(point.balance[:, 0]).sum() / (load or 1.0), offer_change / options.reference_price)
    smallest, largest = options.warm_barrier_range
    # Thousands of loads have the same price, so a small change moves many of them between their bounds.
    if len(iterate.replies) and find_buses_at_shedding_price(iterate).any():
        barrier = max(barrier, options.shortage_barrier)
    if smallest < barrier <= largest:
        iterate.start(float(barrier), warm, weights)
    iterate.screen_limits()
    return bool(barrier <= largest)
