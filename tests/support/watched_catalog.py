"""A stand-in for a catalog's watched records, with the real ``PriorityControl`` over them."""

from types import SimpleNamespace

from tdopf.cluster.catalog.priority import PriorityControl
from tdopf.cluster.catalog.records import GridPolicy
from tdopf.model.case_status import CaseKind


def create_case(grid_name, kind):
    return SimpleNamespace(grid=grid_name, case_id="case", kind=kind, received_at=0.0, deadline_seconds=90.0)


class WatchedCatalog:
    def __init__(self):
        self.watched_grids, self.grid_listeners = {}, []
        self.priority = PriorityControl(self)

    def add_pending_case(self, is_priority=True, kind=CaseKind.FORECAST):
        self._set_grids(grid=SimpleNamespace(policy=GridPolicy(is_priority), pending=[create_case("grid", kind)]))

    def end_pending_case(self):
        self._set_grids()

    def _set_grids(self, **grids):
        self.watched_grids = grids
        for listener in self.grid_listeners:
            listener()
