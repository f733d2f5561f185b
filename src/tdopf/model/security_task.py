"""What the master needs to secure a dispatch."""

from typing import Protocol

from tdopf.model.arrays import IntegerArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningFindings, ScreeningQuery
from tdopf.model.security import SecurityPolicy
from tdopf.model.solution import TransmissionSolution


class SecurityTask(Protocol):
    policy: SecurityPolicy
    outages: IntegerArray  # The ascending indices of the selected outages.

    def create_point(self, solution: TransmissionSolution) -> OperatingPoint:
        """Return ``solution`` in the case's network, with the post-outage limits and without the ramp limits."""

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, *, may_be_final: bool) -> ScreeningFindings:
        """With ``may_be_final``, the release check examines the states too.

        The result needs no further screening if it has this ``point``, and ``query`` has every outage and watches each
        pair of its ``SecurityRows``.
        """
