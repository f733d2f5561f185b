"""The rows that reproduce a screening: each has its pair's value, and an exact one also its gradient."""

from dataclasses import replace

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import norm

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery, create_empty_findings
from tdopf.model.security_task import SecurityTask
from tdopf.solver.contingency.gradients import VOLTAGE_PER_POWER
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.master.security_pairs import Pairs, RowState, compute_limit_slopes, split_pairs
from tdopf.solver.options import SecurityOptions
from tdopf.solver.transmission.constraints.outages import (
    OutageExcesses,
    OutageLimits,
    list_monitored_voltages,
    list_row_values,
)
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.outage_rows import SLOT_COUNT, OutageRows, compute_pair_keys, decode_voltage_monitors
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem

_CUT_TOLERANCE = 2e-4  # A cut that is farther above its pair's value would hide better points.
_SMALLEST_VIOLATION_PU, _SMALLEST_SLACK_PU, _COVERED_RATIO = 1e-4, 1e-3, 1.2


def fit_rows(
    master: MasterPoint,
    point: OperatingPoint,
    pairs: Pairs,
    is_exact: BoolArray,
    options: SecurityOptions,
    task: SecurityTask,
) -> OutageRows:
    """Return a row for each of ``pairs``, which are of ``master``. ``point`` is the same state."""
    state, model, count = master.state, master.formulation, len(pairs.outage)
    terminal_count, screener = len(model.terminal_bus), OutageScreener(point)
    is_flow, factor = pairs.monitor < terminal_count, np.empty((count, 2, 2), complex)
    factor[is_flow], factor[~is_flow] = screener.compute_factors(*split_pairs(terminal_count, pairs))

    bus, sign = decode_voltage_monitors(terminal_count, pairs.monitor)
    sign, monitor = np.where(is_flow, 1.0, sign), np.where(is_flow, pairs.monitor, terminal_count + bus)
    exact, keys = np.flatnonzero(is_exact), compute_pair_keys(pairs.outage, monitor)
    query = ScreeningQuery(
        gradient_pairs=np.unique(np.column_stack([pairs.outage, monitor])[exact], axis=0),
        # With an omitted term, the descents of a small network stall under a proximal term. Each term causes fill-in.
        smallest_term=options.smallest_correction * min(len(model.load) / max(options.exact_bus_limit, 1), 1.0) ** 2,
        term_limit=options.correction_term_limit // (len(exact) or 1),
    )
    findings = task.screen_outages(point, query, may_be_final=False) if len(exact) else create_empty_findings()
    gradients, terms = findings.gradients, findings.gradient_terms
    found_keys = compute_pair_keys(gradients.outage, gradients.monitor)
    is_exact = is_exact & np.isin(keys, found_keys)
    found = np.where(is_exact, np.searchsorted(found_keys, keys), len(found_keys))  # The last row has no terms.
    factor[is_exact] = gradients.factor[found[is_exact]]
    indices = np.searchsorted(found_keys, compute_pair_keys(terms.outage, terms.monitor)), terms.variable
    shape = len(found_keys) + 1, 2 * len(model.load) + 3 * len(model.generator_bus)
    correction = sparse.csr_array((terms.coefficient, indices), shape)[found]
    correction.data *= sign.repeat(np.diff(correction.indptr))
    correction.eliminate_zeros()

    slope = compute_limit_slopes(point.network, pairs)
    limit = pairs.limit - slope * state.x[list_monitored_voltages(model, pairs.monitor)]
    factor *= sign[:, None, None]
    offset, slot = np.zeros(count, complex), np.zeros(count, np.int64)
    rows = OutageRows(pairs.outage, pairs.monitor, factor, offset, limit, slope, slot, is_exact, correction)
    sums = list_row_values(model, rows)
    return replace(rows, offset=pairs.value - sums.compute_values(state.x, state.terminal_power[sums.part_terminal]))


def correct_offsets(rows: OutageRows, state: RowState, pairs: Pairs) -> OutageRows:
    """Return ``rows``, whose state is given, with the largest excess of each pair's rows moved to the pair's own."""
    own, indices = pairs.find_rows(state)
    modelled, limit = np.full(len(pairs.outage), -np.inf), rows.limit.copy()
    np.maximum.at(modelled, indices, state.excess[own])
    limit[own] -= (pairs.excess - modelled)[indices]
    return replace(rows, limit=limit)


def add_cuts(
    model: Formulation, rows: OutageRows, previous: OutageRows, state: RowState, pairs: Pairs, options: SecurityOptions
) -> OutageRows:
    """Return ``rows`` with those of ``previous``, whose state is given, that still bound their pairs from below.

    A value has a kink where a generator reaches a reactive limit, and an optimum often lies on it. With one gradient
    at a time, the passes would alternate between its sides.
    """
    kept, indices = pairs.find_rows(state)
    distance = (pairs.excess[indices] - state.excess[kept]) / pairs.scale[indices]
    is_near = (pairs.price_share[indices] > options.cut_share) & (distance < options.cut_distance)
    is_kept = (is_near | (state.price_share[kept] > options.cut_share)) & (distance > -_CUT_TOLERANCE)
    is_kept &= previous.is_exact[kept] & rows.is_exact[indices]
    old, new = (_list_output_gradients(model, each) for each in (previous.select_rows(kept), rows.select_rows(indices)))
    size = norm(new, axis=1) + np.where(rows.monitor[indices] < len(model.terminal_bus), 1, VOLTAGE_PER_POWER)
    is_kept &= norm(old - new, axis=1) > options.smallest_cut_difference * size
    order = np.flatnonzero(is_kept)[np.lexsort((-state.price_share[kept[is_kept]], indices[is_kept]))]
    order = order[np.arange(len(order)) - np.searchsorted(indices[order], indices[order]) < options.cut_limit]
    cuts, indices = previous.select_rows(kept[order]), indices[order]
    # A cut that is slightly above its pair's value would hold the next pass at this point.
    limit = cuts.limit - 2 * (distance[order] * pairs.scale[indices]).clip(max=0.0)
    taken = np.zeros((len(pairs.outage), SLOT_COUNT), np.bool_)
    taken[:, 0] = taken[indices, cuts.slot] = True
    slot = np.where(cuts.slot > 0, cuts.slot, taken[indices].argmin(axis=1))
    return OutageRows.concatenate_rows([rows, replace(cuts, limit=limit, slot=slot)])


def add_trial_cuts(
    center: MasterPoint, previous: OutageRows, state: RowState, fitted: OutageRows, pairs: Pairs
) -> OutageRows:
    """Return ``previous``, which are exact at ``center``, with those of ``fitted`` that show why a step has failed.

    ``fitted`` and ``pairs`` are of the step's end, where ``previous`` have ``state``. A value is not convex, so a new
    row can be too high at ``center``. It is then lowered by twice that error, or it would form a false kink there.
    """
    own, indices = pairs.find_rows(state)
    modelled, at_center = np.full((2, len(fitted)), -np.inf)
    np.maximum.at(modelled, indices, state.excess[own])
    previous_excess = _compute_excesses(center, previous)
    np.maximum.at(at_center, indices, previous_excess[own])
    worst = (previous_excess * ((fitted.monitor >> 1)[:, None] == previous.monitor >> 1)).max(axis=1, initial=0.0)
    shift = 2 * (_compute_excesses(center, fitted) - np.where(pairs.has_row, at_center, worst)).clip(min=0.0)
    is_added = pairs.excess - shift > modelled
    # A pair without a free slot loses its cut with the lowest price.
    slot_price = np.full((len(fitted), SLOT_COUNT), -1.0)
    slot_price[indices, previous.slot[own]] = np.where(state.is_cut, state.price_share, np.inf)[own]
    slot, is_kept = slot_price.argmin(axis=1), np.ones(len(previous), np.bool_)
    is_kept[own] = ~(is_added[indices] & (previous.slot[own] == slot[indices]))
    cuts = replace(fitted, limit=fitted.limit + shift, slot=slot).select_rows(is_added)
    return OutageRows.concatenate_rows([previous.select_rows(is_kept), cuts])


def cover_violations(problem: MasterProblem, iterate: MasterIterate, barrier: float) -> None:
    """Raise each excess of ``iterate`` above the violations of its rows, and center those rows at ``barrier``.

    From violated rows, the first step would try to remove excesses that no dispatch can, and lose the balances.
    A binding row with a small violation keeps its multiplier instead.
    """
    families = problem.constraints.list_families(OutageLimits), problem.constraints.list_families(OutageExcesses)
    for (limits, rows), (excesses, bounds) in zip(*families, strict=True):
        value, owner = problem.evaluate_point(iterate).inequality[rows], limits.excess_variable - excesses.start
        growth, is_binding = np.zeros(len(excesses.element)), iterate.z[rows] > iterate.s[rows]
        tolerated_pu = np.maximum(
            is_binding * limits.compute_row_ranges(problem.formulation) / 2, _SMALLEST_VIOLATION_PU
        )
        np.maximum.at(growth, owner, -_COVERED_RATIO * value * (value < -tolerated_pu))
        iterate.x[excesses.variables] += growth
        grown, own = np.flatnonzero(growth), np.flatnonzero(growth[owner])
        changed = np.append(bounds.start + grown, rows.start + own)
        slack = np.maximum(value + growth[owner], _SMALLEST_SLACK_PU)
        iterate.s[changed] = np.append(iterate.x[excesses.start + grown], slack[own])
        iterate.z[changed] = barrier / iterate.s[changed]


def _compute_excesses(point: MasterPoint, rows: OutageRows) -> FloatArray:
    sums, x = list_row_values(point.formulation, rows), point.state.x
    limit = rows.limit + rows.limit_slope * x[list_monitored_voltages(point.formulation, rows.monitor)]
    return abs(sums.compute_values(x, point.state.terminal_power[sums.part_terminal])) - limit


def _list_output_gradients(model: Formulation, rows: OutageRows) -> sparse.csr_array:
    """Return each row's derivatives by the powers of the lost element and of the generators."""
    return sparse.hstack(
        [sparse.csr_array(rows.factor.reshape(-1, 4)), rows.correction[:, 2 * len(model.load) :]], format="csr"
    )
