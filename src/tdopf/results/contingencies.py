"""The screening of a result without ``[security]``: every outage, against the limits of the intact network."""

import time

from tdopf.formats.result.contingencies import ContingencyReport, create_report
from tdopf.model.contingency import create_operating_point, list_outage_indices
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader
from tdopf.model.ramps import remove_ramp_limits
from tdopf.model.screening import ScreeningQuery
from tdopf.model.solution import TransmissionSolution
from tdopf.results.screening import ScreeningPool
from tdopf.solver.contingency.report import list_outage_results


def screen_solution(
    header: GridHeader, forecast: Forecast, solution: TransmissionSolution, pool: ScreeningPool
) -> ContingencyReport:
    start_time, point = time.monotonic(), create_operating_point(header, remove_ramp_limits(forecast), solution)
    findings = pool.screen_outages(point, ScreeningQuery(list_outage_indices(point.network)), False).findings
    return create_report(header, list_outage_results(point, findings), time.monotonic() - start_time)
