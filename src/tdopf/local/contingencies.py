"""The N-1 report of a result on one machine."""

from collections.abc import Mapping

from tdopf.formats.result.contingencies import ContingencyReport, convert_security_report
from tdopf.formats.result.decoding import decode_summary, decode_transmission_solution
from tdopf.local.screening import LocalScreeningPool
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader
from tdopf.results.contingencies import screen_solution


def screen_result(
    header: GridHeader, forecast: Forecast, files: Mapping[str, bytes], process_count: int
) -> ContingencyReport:
    """``forecast`` is that of ``resolve_result_forecast``."""
    if header.settings.security:
        return convert_security_report(decode_summary(files), files)
    solution = decode_transmission_solution(header, files)
    return screen_solution(header, forecast, solution, LocalScreeningPool(process_count))
