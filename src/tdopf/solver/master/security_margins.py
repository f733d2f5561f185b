"""The rows that restore an outage's power flow, and the decision to abandon an outage.

Each row keeps the *margin* of ``contingency/gradients.py`` positive. Its shortfall is a priced variable of its own,
so it never pays for another outage's excess.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningFindings, ScreeningQuery, merge_findings
from tdopf.model.security_task import SecurityTask
from tdopf.solver.master.security_pairs import BINDING_SHARE, PRICED_SHARE
from tdopf.solver.options import RestorationOptions
from tdopf.solver.transmission.constraints.margins import (
    MARGIN_MIRROR_PU,
    CollapseMargins,
    MarginShortfalls,
    list_margin_values,
)
from tdopf.solver.transmission.outage_rows import NO_ROWS, OutageRows, compute_pair_keys, encode_voltage_monitors
from tdopf.solver.transmission.problem import MasterPoint

_NO_OUTAGES = np.zeros(0, np.int64)


class Restoration(NamedTuple):
    rows: OutageRows = NO_ROWS  # The latest come first.
    abandoned: IntegerArray = _NO_OUTAGES  # They get no rows.
    # Each outage once for every screening at which it had no power flow, and for every one at which its rows agreed.
    attempted: IntegerArray = _NO_OUTAGES
    unaffordable: IntegerArray = _NO_OUTAGES
    waived: IntegerArray = _NO_OUTAGES  # They had a power flow, and lost rows whose margin was out of reach.


class MarginState(NamedTuple):
    """The master's rows at a point."""

    rows: OutageRows
    margin: FloatArray  # Per unit.
    price: FloatArray  # Of the multipliers, in $/h per unit.
    is_binding: BoolArray
    shortfall_cost: float  # $/h
    paying_outages: IntegerArray = _NO_OUTAGES  # Their rows have the full price of a shortfall.


class RestorationStep(NamedTuple):
    restoration: Restoration
    is_unfinished: bool  # An outage without a power flow has a new row, or has lost its rows.
    gap: float  # In $/h: what the errors of the other rows cost.
    largest_error_pu: float


def describe_margins(point: MasterPoint) -> MarginState:
    if not (families := point.constraints.list_families(CollapseMargins)):
        return MarginState(NO_ROWS, NO_ROWS.limit, NO_ROWS.limit, NO_ROWS.is_exact, 0.0)
    (family, indices), shortfalls = families[0], point.constraints.get_family(MarginShortfalls)[0]
    price = point.iterate.z[indices] / point.problem.cost_scale
    cost = float(shortfalls.price @ point.iterate.x[shortfalls.variables])
    is_paying = np.bincount(family.excess_variable - shortfalls.start, price) >= PRICED_SHARE * shortfalls.price
    is_binding = price >= BINDING_SHARE * shortfalls.price[0]
    return MarginState(
        family.rows, MARGIN_MIRROR_PU - family.values.real, price, is_binding, cost, shortfalls.element[is_paying]
    )


def add_binding_margins(query: ScreeningQuery, master: MasterPoint, options: RestorationOptions) -> ScreeningQuery:
    """``advance_restoration`` usually needs these margins. Within the screening, they run beside its power flows."""
    state = describe_margins(master)
    outages = np.unique(state.rows.outage[state.is_binding])
    return replace(query, margin_outages=outages, margin_fraction=options.required_fraction)


def advance_restoration(
    previous: Restoration,
    master: MasterPoint,
    point: OperatingPoint,
    screening: tuple[ScreeningQuery, ScreeningFindings],
    unsolved: IntegerArray,
    task: SecurityTask,
    options: RestorationOptions,
) -> RestorationStep:
    """``screening`` and ``unsolved`` are of ``point``, the state of ``master``. No margin is measured twice."""
    state, (query, findings) = describe_margins(master), screening
    restoration = abandon_outages(previous, state, unsolved, options)
    outages = select_measured_outages(state, np.setdiff1d(unsolved, restoration.abandoned), options.outage_limit)
    # No published cost has a shortfall, so it must not be in the prices. An outage that then collapses keeps its rows.
    waived = (
        np.setdiff1d(state.paying_outages, np.append(unsolved, previous.waived))
        if options.waives_margins
        else _NO_OUTAGES
    )
    without_rows = np.append(restoration.abandoned, waived)
    outages = np.setdiff1d(outages, without_rows)
    if len(missing := np.setdiff1d(outages, query.margin_outages)):
        further = ScreeningQuery(margin_outages=missing, margin_fraction=options.required_fraction)
        findings = merge_findings(query, [findings, task.screen_outages(point, further, may_be_final=False)])
    margins = findings.margins.select_rows(np.isin(findings.margins.outage, outages))
    terms = findings.margin_terms.select_rows(np.isin(findings.margin_terms.outage, outages))
    findings = replace(findings, margins=margins, margin_terms=terms)
    fitted, old = fit_margin_rows(master, findings, options.required_margin_pu), state.rows
    is_replaced = np.isin(compute_pair_keys(old.outage, old.monitor), compute_pair_keys(fitted.outage, fitted.monitor))
    margin = findings.margins.margin
    measured = np.where(old.outage[:, None] == fitted.outage, margin, np.inf).min(axis=1, initial=np.inf)
    is_refuted = find_refuted_rows(state, measured, unsolved, options) & ~is_replaced
    is_dropped = is_refuted | np.isin(old.outage, without_rows)
    rows = OutageRows.concatenate_rows([fitted, old.select_rows(~(is_replaced | is_dropped))]) if len(old) else fitted
    rank = np.tril(rows.outage[:, None] == rows.outage, -1).sum(axis=1)
    restoration = restoration._replace(
        rows=rows.select_rows(rank < options.outage_row_limit),
        attempted=np.append(restoration.attempted, np.intersect1d(outages, unsolved)),
        waived=np.append(previous.waived, waived),
    )
    error = abs(measured - state.margin)[is_replaced]
    is_unfinished = np.isin(fitted.outage, unsolved).any() or (state.is_binding & is_dropped).any()
    largest_error_pu = float((-margin).max(initial=0.0))
    return RestorationStep(restoration, bool(is_unfinished), float(state.price[is_replaced] @ error), largest_error_pu)


def find_refuted_rows(
    state: MarginState, measured: FloatArray, unsolved: IntegerArray, options: RestorationOptions
) -> BoolArray:
    """A row for another bus guards against another cause of the collapse, unless its margin is too low to be true.

    ``measured`` is the margin of each row's outage, and infinite without one.
    """
    is_below = state.margin < measured
    if_solved = state.is_binding & is_below if options.drops_conservative_rows else state.margin < 0
    if_unsolved = is_below & (state.margin < 0) & np.isfinite(measured)
    return np.where(np.isin(state.rows.outage, unsolved), if_unsolved, if_solved)


def abandon_outages(
    restoration: Restoration, state: MarginState, unsolved: IntegerArray, options: RestorationOptions
) -> Restoration:
    """A dispatch that only comes nearer to a power flow has a cost and no benefit."""
    unaffordable = np.append(restoration.unaffordable, np.intersect1d(state.rows.outage[state.margin < 0], unsolved))
    is_abandoned = (unsolved[:, None] == unaffordable).sum(axis=1) >= options.unaffordable_pass_limit
    is_abandoned |= (unsolved[:, None] == restoration.attempted).sum(axis=1) >= options.pass_limit
    # One that has regained its power flow is within reach, and without a row it would lose it again.
    abandoned = np.union1d(np.intersect1d(restoration.abandoned, unsolved), unsolved[is_abandoned])
    attempted, unaffordable = (each[np.isin(each, unsolved)] for each in (restoration.attempted, unaffordable))
    return Restoration(restoration.rows, abandoned, attempted, unaffordable)


def select_measured_outages(state: MarginState, unsolved: IntegerArray, count_limit: int) -> IntegerArray:
    """Return those whose rows bind, and a sample of ``unsolved``. Neighbouring outages often share their cause."""
    binding = np.unique(state.rows.outage[state.is_binding])
    others = np.setdiff1d(unsolved, binding)
    count = min(len(others), max(count_limit - len(binding), count_limit // 4))
    return np.union1d(binding, others[np.arange(count) * len(others) // (count or 1)])


def fit_margin_rows(master: MasterPoint, findings: ScreeningFindings, required_margin_pu: float) -> OutageRows:
    margins, terms, model, state = findings.margins, findings.margin_terms, master.formulation, master.state
    count, variable_count = len(margins.outage), 2 * len(model.load) + 3 * len(model.generator_bus)
    entries = -terms.coefficient.astype(complex), (np.searchsorted(margins.outage, terms.outage), terms.variable)
    rows = OutageRows(
        outage=margins.outage,
        monitor=encode_voltage_monitors(len(model.terminal_bus), margins.bus, np.zeros(count, np.bool_)),
        factor=-margins.factor.astype(complex),
        offset=np.zeros(count, complex),
        limit=np.full(count, MARGIN_MIRROR_PU - required_margin_pu),
        limit_slope=np.zeros(count),
        slot=np.zeros(count, np.int64),
        is_exact=np.ones(count, np.bool_),
        correction=sparse.csr_array(entries, (count, variable_count)),
    )
    sums = list_margin_values(model, rows)
    values = sums.compute_values(state.x, state.terminal_power[sums.part_terminal])
    return replace(rows, offset=MARGIN_MIRROR_PU - margins.margin - values)
