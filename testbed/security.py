"""N-1 security of a transmission network without feeders, for tests and benchmarks of the master's rows."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.model.security import apply_post_outage_limits, select_outages
from tdopf.model.shortage import subtract_shed_load
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.serial_pool import SerialPool
from testbed.oracle.security import solve_secure_opf


class NetworkScreening:
    """A ``SecurityTask`` that screens in this process, and counts its complete screenings."""

    def __init__(self, network, policy):
        self.network, self.policy, self.screening_count = network, policy, 0
        self.outages = np.flatnonzero(np.concatenate(select_outages(network, policy)))

    def create_point(self, solution):
        network = apply_post_outage_limits(subtract_shed_load(self.network, solution.shed_mva), self.policy)
        return OperatingPoint(network, replace(solution, shed_mva=None))

    def screen_outages(self, point, query, *, may_be_final):
        self.screening_count += len(query.outages) == len(self.outages) > 0
        return OutageScreener(point).screen_outages(replace(query, is_coarse=not may_be_final))


def solve_secured(network, policy, warm_start=None, **arguments):
    """Return the master's result, and the count of its complete screenings."""
    task = NetworkScreening(network, policy)
    result = solve_two_stage(network, (), (), SerialPool(()), warm_start=warm_start, security=task, **arguments)
    return result, task.screening_count


class SecurityOutcome(NamedTuple):
    penalty: float  # $/h, of every element's largest excess.
    unpriced_excess: float  # The largest of an element whose rows are cheaper than its excess; relative, or in pu.
    collapse_count: int  # Of the outages without a power flow.


def evaluate_security(network, policy, solution):
    """Screen ``solution`` again, without the master's view of its rows."""
    task, rows = NetworkScreening(network, policy), solution.security_rows
    findings = task.screen_outages(task.create_point(solution), ScreeningQuery(task.outages, 0, 0), may_be_final=True)
    flows, voltages, penalty, unpriced = findings.flows, findings.voltages, 0.0, 0.0
    branch_price, bus_price = np.zeros(len(network.branches.from_index)), np.zeros(2 * len(network.buses.number))
    if rows:
        np.add.at(branch_price, rows.terminal_pairs[:, 1] >> 1, rows.terminal_price)
        np.add.at(bus_price, 2 * rows.bus_pairs[:, 1] + (rows.bus_price > 0), abs(rows.bus_price))
    for table, amount, row_price, price in (
        (flows, flows.excess * flows.limit_mva, branch_price, policy.overload_price_per_mvah),
        (voltages, voltages.excess, bus_price, policy.voltage_price_per_pu_h),
    ):
        worst = np.zeros(len(row_price))
        np.maximum.at(worst, table.element, amount)
        penalty += price * worst.sum()
        unpriced = table.excess[row_price[table.element] < 0.99 * price].max(initial=unpriced)
    return SecurityOutcome(penalty, unpriced, int((~findings.outages.is_converged).sum()))


def solve_reference(network, policy, solution, **options):
    """Return the monolithic optimum near ``solution``, over the outages that have a power flow there."""
    task, phasors = NetworkScreening(network, policy), {}

    def keep_states(states):
        phasors.update(zip(states.outage.tolist(), states.voltage_pu, strict=True))

    OutageScreener(task.create_point(solution)).screen_outages(ScreeningQuery(task.outages), keep_states)
    return solve_secure_opf(network, policy, solution, dict(sorted(phasors.items())), **options)
