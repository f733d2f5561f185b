"""The screening of one outage at a time, for tests that examine its named violations."""

import numpy as np

from tdopf.model.screening import ScreeningQuery
from tdopf.solver.contingency.report import list_outage_results
from tdopf.solver.contingency.screening import OutageScreener


class SingleOutageScreener(OutageScreener):
    def screen_outage(self, outage):
        options, branch_count = self._options, len(self._point.network.branches.in_service)
        indices = np.array([outage.row + outage.is_generator * branch_count])
        query = ScreeningQuery(indices, options.reported_overload, options.reported_voltage_excess_pu)
        return list_outage_results(self._point, self.screen_outages(query), options)[0]
