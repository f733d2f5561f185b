"""The rows that a secured solve leaves to the next one. They precede the master's warm start."""

import math
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.security_task import SecurityTask
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.master.security_margins import Restoration
from tdopf.solver.master.warm_start import is_warm_start_of
from tdopf.solver.transmission.outage_rows import NO_ROWS, OutageRows, decode_voltage_monitors
from tdopf.solver.transmission.problem import MasterProblem

_FORMAT_VERSION = -1  # No version of ``warm_start.py`` has it, so a release without rows starts cold.
_HEADER_LENGTH = 5
_RESTORATION_VERSION = -2  # Of a further part, which comes first if it is not empty.
_RESTORATION_HEADER_LENGTH = 4
_REFRESH_VERSION = -3  # Of a part that precedes both, if it is not empty.
_REFRESH_HEADER_LENGTH = 3


class ReserveState(NamedTuple):
    """The reactive reserve has a cost, so it applies only after more outages than before have had no power flow."""

    # Of the plain optimum, or of a later solution without the reserve that had fewer.
    tolerated_collapses: float = math.inf
    solve_count: int = 0  # This many solves keep the reserve, counting the present one.

    @property
    def is_needed(self) -> bool:
        return self.solve_count > 0

    def record_screening(self, collapse_count: int, duration: int) -> "ReserveState":
        if collapse_count > self.tolerated_collapses:
            return self._replace(solve_count=self.solve_count or duration)
        return ReserveState(collapse_count) if math.isinf(self.tolerated_collapses) else self

    def record_solution(self, collapse_count: int, has_reserve: bool) -> "ReserveState":
        """The collapses of a discarded pass are no reason to keep the reserve."""
        return self if has_reserve or collapse_count > self.tolerated_collapses else ReserveState(collapse_count)

    def begin_next_solve(self) -> "ReserveState":
        """The tolerated collapses expire with the reserve, because another forecast has set them."""
        return ReserveState() if self.solve_count == 1 else self._replace(solve_count=max(self.solve_count - 1, 0))


class CarriedRows(NamedTuple):
    rows: OutageRows = NO_ROWS
    reserve: ReserveState = ReserveState()
    is_trusted: bool = False  # The rows that their solve began with were accurate at its first screening.
    restoration: Restoration = Restoration()
    restoration_age: int = 0  # The count of solves that have carried it.
    near_outages: IntegerArray = NO_ROWS.outage  # Of a large network's partial screenings. The latest come first.
    damped_solve_count: int = 0  # This many of its solves begin with a proximal term, counting the one that gets this.


def attach_rows(warm_start: bytes, carried: CarriedRows) -> bytes:
    rows = carried.rows.encode_rows()
    warm_start = (
        np.append([_FORMAT_VERSION, len(rows), *carried.reserve, carried.is_trusted], rows).tobytes() + warm_start
    )
    margins, abandoned = carried.restoration.rows, carried.restoration.abandoned
    if len(margins) or len(abandoned):
        rows = margins.encode_rows()
        header = [_RESTORATION_VERSION, len(rows), len(abandoned), carried.restoration_age]
        warm_start = np.concatenate([header, rows, abandoned]).tobytes() + warm_start
    if len(outages := carried.near_outages):
        header = [_REFRESH_VERSION, len(outages), carried.damped_solve_count]
        warm_start = np.append(header, outages).astype(float).tobytes() + warm_start
    return warm_start


def detach_rows(
    warm_start: bytes | None, problem: MasterProblem, task: SecurityTask | None
) -> tuple[bytes | None, CarriedRows]:
    """Return the master's own warm start, and those of its rows that apply to ``problem`` and ``task``."""
    if warm_start and np.frombuffer(warm_start)[0] == _REFRESH_VERSION:
        return _detach_refresh_state(np.frombuffer(warm_start), problem, task)
    if warm_start and np.frombuffer(warm_start)[0] == _RESTORATION_VERSION:
        return _detach_restoration(np.frombuffer(warm_start), problem, task)
    if not warm_start or (stored := np.frombuffer(warm_start))[0] != _FORMAT_VERSION:
        return warm_start, CarriedRows()
    end = _HEADER_LENGTH + int(stored[1])
    warm_start = stored[end:].tobytes()
    if not (task and is_warm_start_of(problem, warm_start)):
        return warm_start, CarriedRows()
    rows = _select_applicable_rows(problem, task, OutageRows.decode_rows(stored[_HEADER_LENGTH:end]))
    reserve = ReserveState(float(stored[2]), int(stored[3]) if task.policy.reactive_reserve_fraction else 0)
    if reserve.is_needed and problem.bus_count <= problem.options.security.exact_bus_limit:
        reserve = ReserveState()  # A small solve has the time to find out whether it needs one.
    return warm_start, CarriedRows(rows, reserve.begin_next_solve(), bool(stored[4]))


def _detach_refresh_state(
    stored: FloatArray, problem: MasterProblem, task: SecurityTask | None
) -> tuple[bytes | None, CarriedRows]:
    _, outages, rest = np.split(stored, np.cumsum([_REFRESH_HEADER_LENGTH, int(stored[1])]))
    warm_start, carried = detach_rows(rest.tobytes(), problem, task)
    if not (task and warm_start and is_warm_start_of(problem, warm_start)):
        return warm_start, carried
    near_outages = outages[np.isin(outages, task.outages)].astype(np.int64)
    return warm_start, carried._replace(near_outages=near_outages, damped_solve_count=int(stored[2]))


def _detach_restoration(
    stored: FloatArray, problem: MasterProblem, task: SecurityTask | None
) -> tuple[bytes | None, CarriedRows]:
    lengths, age = (_RESTORATION_HEADER_LENGTH, int(stored[1]), int(stored[2])), int(stored[3]) + 1
    _, rows, abandoned, rest = np.split(stored, np.cumsum(lengths))
    warm_start, carried = detach_rows(rest.tobytes(), problem, task)
    solve_count = problem.options.security.get_restoration(problem.bus_count).solve_count
    if not (task and warm_start and is_warm_start_of(problem, warm_start)) or age >= solve_count:
        return warm_start, carried
    margins = _select_applicable_rows(problem, task, OutageRows.decode_rows(rows))
    return warm_start, carried._replace(
        restoration=Restoration(margins, abandoned.astype(np.int64)), restoration_age=age
    )


def _select_applicable_rows(problem: MasterProblem, task: SecurityTask, rows: OutageRows) -> OutageRows:
    return rows.select_rows(np.isin(rows.outage, task.outages) & _find_monitors_in_service(problem.network, rows))


def _find_monitors_in_service(network: TransmissionNetwork, rows: OutageRows) -> BoolArray:
    branches = network.branches.in_service
    is_flow, result = rows.monitor < 2 * len(branches), np.empty(len(rows), np.bool_)
    result[is_flow] = branches[rows.monitor[is_flow] >> 1]
    result[~is_flow] = network.buses.in_service[decode_voltage_monitors(2 * len(branches), rows.monitor[~is_flow])[0]]
    return result
