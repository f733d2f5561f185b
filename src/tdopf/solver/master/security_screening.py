"""The screening of an iterate, and what it shows about the cost, the prices and the rows."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.model.security import SecurityPolicy, SecurityRows
from tdopf.model.security_task import SecurityTask
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.security_margins import Restoration, add_binding_margins, advance_restoration, describe_margins
from tdopf.solver.master.security_pairs import (
    BINDING_SHARE,
    Assessment,
    Pairs,
    RowState,
    assess_pairs,
    collect_pairs,
    split_pairs,
)
from tdopf.solver.master.security_search import PassResult
from tdopf.solver.transmission.constraints.outages import (
    OutageLimits,
    compute_excess_prices,
)
from tdopf.solver.transmission.outage_rows import NO_ROWS, decode_voltage_monitors
from tdopf.solver.transmission.problem import MasterPoint
from tdopf.solver.transmission.report import build_solution

_PRICE_ACCURACY = 0.02


class ScreenedIterate(NamedTuple):
    point: OperatingPoint
    state: RowState
    pairs: Pairs
    assessment: Assessment
    unsolved: IntegerArray  # The outages without a power flow.
    restoration: Restoration = Restoration()  # For the next pass.
    is_restoring: bool = False  # See ``RestorationStep.is_unfinished``.

    @property
    def collapse_count(self) -> int:
        return len(self.unsolved)

    @property
    def attempt_count(self) -> int:
        """Of the outages without a power flow that have rows in ``restoration``."""
        return int(np.isin(self.unsolved, self.restoration.rows.outage).sum())


class ScreeningScope(NamedTuple):
    """What a screening examines."""

    outages: IntegerArray | None = None  # None selects all. Otherwise abandoned outages count as unsolved.
    measures_margins: bool = True  # Otherwise the margins' rows change only if a screened outage is unsolved.
    absorbs_imbalances: bool = False  # Each bus's load changes by its imbalance, so that the iterate is a power flow.
    candidate_ratio: int = 1  # Multiplies the count of each element's listed pairs, and a listed flow's distance.


COMPLETE_SCOPE = ScreeningScope()


def screen_iterate(
    iterate: CoupledIterate,
    task: SecurityTask,
    restoration: Restoration | None = None,
    scope: ScreeningScope = COMPLETE_SCOPE,
    *,
    may_be_final: bool,
) -> ScreenedIterate:
    """Without ``restoration``, an outage that has no power flow gets no rows."""
    options, network = iterate.options.security, iterate.problem.network
    state = describe_rows(iterate.point, task.policy)
    point = task.create_point(build_solution(iterate.problem, iterate.master, *iterate.power.T.copy()))
    if scope.absorbs_imbalances:
        point = _subtract_imbalances(point, iterate.point.balance)
    terminal_pairs, bus_pairs = split_pairs(2 * len(network.branches.from_index), state)
    query = ScreeningQuery(
        task.outages,
        listed_overload=np.inf,
        listed_voltage_excess_pu=np.inf,
        candidate_overload=-scope.candidate_ratio * options.candidate_flow_distance,
        candidate_voltage_excess_pu=-options.candidate_voltage_distance_pu,
        candidate_count=scope.candidate_ratio * options.new_row_count,
        watched_terminals=np.unique(terminal_pairs, axis=0),
        watched_buses=np.unique(bus_pairs, axis=0),
    )
    omitted, restoration_options = task.outages[:0], options.get_restoration(iterate.problem.bus_count)
    if scope.outages is not None:
        omitted = np.intersect1d(restoration.abandoned, task.outages) if restoration else omitted
        query = query.select_outages(np.setdiff1d(scope.outages, omitted))
    if restoration and scope.measures_margins:
        query = add_binding_margins(query, iterate.point, restoration_options)
    findings = task.screen_outages(point, query, may_be_final=may_be_final)
    pairs = collect_pairs(point.network, findings, state)
    assessment = assess_pairs(
        pairs, state, compute_excess_prices(network, task.policy, pairs.monitor >> 1), options.error_weight
    )
    unsolved = np.union1d(findings.outages.outage[~findings.outages.is_converged], omitted)
    if not restoration or not (scope.measures_margins or len(unsolved) > len(omitted)):
        return ScreenedIterate(point, state, pairs, assessment, unsolved, restoration or Restoration())
    step = advance_restoration(
        restoration, iterate.point, point, (query, findings), unsolved, task, restoration_options
    )
    assessment = assessment._replace(
        gap=np.inf if step.is_unfinished else assessment.gap + step.gap,
        largest_error_pu=max(assessment.largest_error_pu, step.largest_error_pu),
    )
    return ScreenedIterate(point, state, pairs, assessment, unsolved, step.restoration, step.is_unfinished)


def _subtract_imbalances(point: OperatingPoint, balance_pu: FloatArray) -> OperatingPoint:
    """Otherwise every row's offset would include the flows that remove those imbalances."""
    network, buses = point.network, point.network.buses
    imbalance_mw, imbalance_mvar = balance_pu.T * network.base_mva * buses.in_service
    buses = replace(buses, load_mw=buses.load_mw - imbalance_mw, load_mvar=buses.load_mvar - imbalance_mvar)
    return replace(point, network=replace(network, buses=buses))


def describe_rows(point: MasterPoint, policy: SecurityPolicy) -> RowState:
    if not (point.problem.security and len(point.problem.security.rows)):
        return RowState(
            NO_ROWS.outage,
            NO_ROWS.monitor,
            NO_ROWS.offset,
            NO_ROWS.limit,
            NO_ROWS.limit,
            NO_ROWS.is_exact,
            NO_ROWS.is_exact,
        )
    (family, indices), problem = point.constraints.get_family(OutageLimits), point.problem
    rows, price = family.rows, compute_excess_prices(problem.network, policy, family.rows.monitor >> 1)
    limit = rows.limit + rows.limit_slope * point.iterate.x[family.voltage_variable]
    share = point.iterate.z[indices] / (problem.cost_scale * price)
    return RowState(rows.outage, rows.monitor, family.values, limit, share, rows.slot > 0, rows.is_exact)


def price_rows(point: MasterPoint, policy: SecurityPolicy) -> SecurityRows:
    state, terminal_count = describe_rows(point, policy), len(point.formulation.terminal_bus)
    (terminal_pairs, bus_pairs), is_flow = split_pairs(terminal_count, state), state.monitor < terminal_count
    sign = decode_voltage_monitors(terminal_count, state.monitor[~is_flow])[1]
    terminal_price = policy.overload_price_per_mvah * state.price_share[is_flow]
    bus_price = sign * policy.voltage_price_per_pu_h * state.price_share[~is_flow]
    security, margins = point.problem.security, describe_margins(point)
    margin_bus = decode_voltage_monitors(terminal_count, margins.rows.monitor)[0]
    return SecurityRows(
        *_merge_cuts(terminal_pairs, terminal_price),
        *_merge_cuts(bus_pairs, bus_price),
        bool(security and security.has_reactive_reserve),
        np.column_stack([margins.rows.outage, margin_bus]),
        margins.price / point.problem.network.base_mva,
    )


def _merge_cuts(pairs: IntegerArray, price: FloatArray) -> tuple[IntegerArray, FloatArray]:
    distinct, owner = np.unique(pairs, axis=0, return_inverse=True)
    return distinct, np.bincount(owner, price, len(distinct)).astype(float)


def compute_tolerated_gap(iterate: CoupledIterate, iteration_count: int | None = None) -> float:
    """A further pass costs more in a larger problem, so the tolerance grows with the work that the solve has done."""
    options, work = iterate.options.security, measure_work(iterate, iteration_count)
    relative_gap = min(options.relative_gap * max(work / options.gap_work, 1.0), options.largest_relative_gap)
    return relative_gap * max(abs(iterate.compute_objective()), 1.0)


def compute_true_cost(iterate: CoupledIterate, screening: ScreenedIterate) -> float:
    steering_cost = iterate.point.damping_cost + describe_margins(iterate.point).shortfall_cost
    return iterate.compute_objective() - steering_cost + screening.assessment.hidden_penalty


def measure_damping_force(iterate: CoupledIterate) -> float:
    """Return the proximal term's largest derivative, relative to the median price."""
    if not (iterate.problem.security and (damping := iterate.problem.security.damping)):
        return 0.0
    force = iterate.cost_scale * abs(damping.curvature * (iterate.master.generation.ravel() - damping.center)).max()
    price = np.median(abs(iterate.master.y[iterate.problem.network.buses.in_service, 0]))
    return float(force / max(price, iterate.cost_scale * iterate.problem.network.base_mva))


def estimate_price_error(iterate: CoupledIterate, screening: ScreenedIterate) -> float:
    """Return a value from 0 to 1 that grows with the proximal term's force, the gap and the share of inexact rows."""
    state, options = screening.state, iterate.options.security
    error = float(state.price_share @ ~state.is_exact / (state.price_share.sum() or 1.0))
    error += measure_damping_force(iterate) / _PRICE_ACCURACY
    return min(
        error + screening.assessment.gap / (options.relative_gap * max(abs(iterate.compute_objective()), 1.0)), 1.0
    )


def describe_pass(iterate: CoupledIterate, screening: ScreenedIterate, is_settled: bool) -> PassResult:
    options, state, cost = iterate.options.security, screening.state, compute_true_cost(iterate, screening)
    relative_gap = options.descent_gap * max(measure_work(iterate, 1) / options.descent_size, 1.0) ** 2
    is_binding, tolerated_gap = (
        state.price_share > BINDING_SHARE,
        min(relative_gap, options.relative_gap) * max(abs(cost), 1.0),
    )
    is_settled &= screening.assessment.gap + iterate.point.damping_cost <= tolerated_gap
    is_settled &= measure_damping_force(iterate) <= options.largest_damping_force
    output = (iterate.master.generation * [1.0, 1.0, 0.0]).ravel()
    return PassResult(
        cost,
        output,
        is_settled,
        iterate.point.damping_cost,
        tolerated_gap,
        bool(is_binding.any()),
        bool(is_binding[state.is_cut].any()),
        screening.collapse_count,
        screening.is_restoring,
    )


def has_only_exact_rows(iterate: CoupledIterate) -> bool:
    return iterate.problem.bus_count <= iterate.options.security.exact_bus_limit


def measure_work(iterate: CoupledIterate, iteration_count: int | None = None) -> int:
    size = iterate.problem.bus_count + iterate.options.security.buses_per_feeder * len(iterate.replies)
    return (iteration_count or iterate.path.effective_iteration_count) * size
