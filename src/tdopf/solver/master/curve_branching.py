"""A search over the parts of capability curves that are not convex, after a solve has failed or has shed load.

A run sees only the edge at a machine's present P, so its failure says nothing about the rest of such a curve. Each node
of this search has narrower ranges of P, and replaces the curves by their convex hulls over those ranges. If that
relaxation is infeasible, so is the node. If its solution lies outside a curve, the node is split at a reflex corner.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import replace

import numpy as np
from scipy.optimize import isotonic_regression

from tdopf.model.arrays import FloatArray
from tdopf.model.capability import clip_curve, compute_reactive_extent, interpolate_curve
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.model.unit_ranges import list_unit_ranges
from tdopf.solver.interface import ConvergenceError, InfeasibleError, MasterResult

NetworkSolver = Callable[[TransmissionNetwork], MasterResult]

_TOLERANCE_PU = 5e-7  # Of Q beyond a curve: above the solver's tolerance, and below that of the release check.
_BINDING_DISTANCE_PU = 1e-4
_NODE_LIMIT = 16  # No measured case has needed over 14; see journal/decisions/deleting-the-ladder.md.
_IMPROVEMENT_NODE_LIMIT = 8  # The further nodes after a solution at which a split binds.


def solve_with_curve_branching(
    solve_network: NetworkSolver, network: TransmissionNetwork, node_limit: int = _NODE_LIMIT
) -> MasterResult:
    """Return ``solve_network(network)``. Raise ``InfeasibleError`` only if every part of the curves is infeasible."""
    try:
        result = solve_network(network)
    except (InfeasibleError, ConvergenceError) as error:
        violations = error.violations if isinstance(error, InfeasibleError) else {}
        is_due_to_feeder = any(name and not limits.is_avoidable for name, limits in violations.items())
        if is_due_to_feeder or not _compute_hulls(network.generators, _TOLERANCE_PU * network.base_mva):
            raise
        return _search_parts(solve_network, network, error, node_limit)
    if result.unpriced_solution.shed_mva is None or not _has_binding_reflex_side(network, result.unpriced_solution):
        return result
    return _search_parts(solve_network, network, ConvergenceError(), _IMPROVEMENT_NODE_LIMIT, _get_total_cost(result))


def _get_total_cost(result: MasterResult) -> float:
    return result.statistics.objective + result.penalty


def _has_binding_reflex_side(network: TransmissionNetwork, solution: TransmissionSolution) -> bool:
    """Return whether a machine's Q is on a side of its curve that is not convex, and so differs from its hull."""
    curves, distance_mvar = network.generators.curve_points or {}, _BINDING_DISTANCE_PU * network.base_mva
    for row, hull in _compute_hulls(network.generators, _TOLERANCE_PU * network.base_mva).items():
        gaps = np.abs(hull[:, 1:].T - interpolate_curve(curves[row], hull[:, 0])).max(axis=1)
        margins = np.abs(solution.generator_q_mvar[row] - interpolate_curve(curves[row], solution.generator_p_mw[row]))
        if ((margins < distance_mvar) & (gaps > distance_mvar)).any():
            return True
    return False


def has_feasible_curve_part(solve_network: NetworkSolver, network: TransmissionNetwork) -> bool:
    """Return whether ``network`` has curves that are not convex, and the search of their parts finds a solution."""
    if _compute_hulls(network.generators, _TOLERANCE_PU * network.base_mva):
        with suppress(InfeasibleError, ConvergenceError):
            return bool(_search_parts(solve_network, network, ConvergenceError(), _NODE_LIMIT))
    return False


def _search_parts(
    solve_network: NetworkSolver,
    network: TransmissionNetwork,
    error: InfeasibleError | ConvergenceError,
    node_limit: int,
    best_cost: float = np.inf,
) -> MasterResult:
    """Search depth first. A solution at which a split binds is kept only if no other part has a cheaper minimum.

    ``best_cost`` is that of a solution of ``network`` itself, if it has one.
    """
    own, tolerance_mvar = network.generators, _TOLERANCE_PU * network.base_mva
    nodes, is_undecided, best_network = [own], False, network if best_cost < np.inf else None
    while nodes and node_limit:
        node, node_limit = nodes.pop(), node_limit - 1
        hulls = _compute_hulls(node, tolerance_mvar)
        relaxed = replace(network, generators=replace(node, curve_points=(node.curve_points or {}) | hulls))
        try:
            result = solve_network(relaxed)
        except InfeasibleError as verdict:
            error = error if isinstance(error, InfeasibleError) else verdict
            continue
        except ConvergenceError:
            is_undecided = True
            continue
        if _get_total_cost(result) >= best_cost:
            continue
        solution = result.unpriced_solution
        if children := list(_split_node(node, hulls, solution, tolerance_mvar)):
            nodes += [child for child in children if _has_operating_point(child, own, tolerance_mvar)]
        elif _has_binding_split(node, own, solution.generator_p_mw, _BINDING_DISTANCE_PU * network.base_mva):
            best_cost, best_network = _get_total_cost(result), relaxed
            node_limit = min(node_limit, _IMPROVEMENT_NODE_LIMIT)
        else:
            return result
    if best_network:
        return solve_network(best_network)  # The feeders must end in the state of the result.
    if isinstance(error, InfeasibleError) and (nodes or is_undecided):
        raise ConvergenceError(
            "did not converge: some capability curves are not convex, and the search could not exclude all of their "
            f"parts; at the dispatch that it reached: {str(error).removeprefix('infeasible: ')}"
        )
    raise error


def _compute_hulls(generators: Generators, tolerance_mvar: float) -> dict[int, FloatArray]:
    """Return the convex hull of each curve in service that is not convex within its range of P."""
    hulls = {}
    for row, points in (generators.curve_points or {}).items():
        if generators.in_service[row] and generators.p_min_mw[row] < generators.p_max_mw[row]:
            corners = clip_curve(points, generators.p_min_mw[row], generators.p_max_mw[row])
            hull, width = corners.copy(), np.diff(corners[:, 0])
            for column in (1, 2):  # The slopes of a convex envelope are the monotonic fit of the function's.
                slope = isotonic_regression(np.diff(corners[:, column]) / width, weights=width, increasing=column == 1)
                hull[1:, column] = corners[0, column] + (slope.x * width).cumsum()
            if np.abs(hull - corners).max() > tolerance_mvar / 2:
                hulls[row] = hull
    return hulls


def _split_node(
    node: Generators, hulls: dict[int, FloatArray], solution: TransmissionSolution, tolerance_mvar: float
) -> Iterator[Generators]:
    """Yield a partition of ``node``, or nothing if ``solution`` meets the curves. The last part contains its P."""
    nearest, curves = node, node.curve_points or {}
    for row, hull in hulls.items():
        p_mw, q_mvar = solution.generator_p_mw[row], solution.generator_q_mvar[row]
        if abs(q_mvar - np.clip(q_mvar, *interpolate_curve(curves[row], p_mw))) <= tolerance_mvar:
            continue
        side = int(q_mvar > interpolate_curve(curves[row], p_mw)[1])
        corner_mw = hull[np.abs(hull[:, 1 + side] - interpolate_curve(curves[row], hull[:, 0])[side]).argmax(), 0]
        is_split = np.arange(len(node.bus_index)) == row
        below = replace(nearest, p_max_mw=np.where(is_split, corner_mw, nearest.p_max_mw))
        above = replace(nearest, p_min_mw=np.where(is_split, corner_mw, nearest.p_min_mw))
        nearest, other = (below, above) if p_mw < corner_mw else (above, below)
        yield other
    if nearest is not node:
        yield nearest


def _has_operating_point(node: Generators, own: Generators, tolerance_mva: float) -> bool:
    """Return whether the ranges of P in ``node`` meet those of Q, and those of the generating units in ``own``."""
    for unit in list_unit_ranges(own):
        lowest, highest = node.p_min_mw[unit.generator_index].sum(), node.p_max_mw[unit.generator_index].sum()
        if max(lowest - unit.p_max_mw, unit.p_min_mw - highest) > tolerance_mva:
            return False
    for row, points in (node.curve_points or {}).items():
        if node.in_service[row]:
            lowest, highest = compute_reactive_extent(points, node.p_min_mw[row], node.p_max_mw[row])
            if max(lowest - node.q_max_mvar[row], node.q_min_mvar[row] - highest) > tolerance_mva:
                return False
    return True


@np.errstate(invalid="ignore")
def _has_binding_split(node: Generators, own: Generators, p_mw: FloatArray, distance_mw: float) -> bool:
    is_at_minimum = (node.p_min_mw > own.p_min_mw) & (p_mw - node.p_min_mw < distance_mw)
    is_at_maximum = (node.p_max_mw < own.p_max_mw) & (node.p_max_mw - p_mw < distance_mw)
    return bool((is_at_minimum | is_at_maximum).any())
