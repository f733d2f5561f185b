"""Records and checks the history of a new, small grid on a ``RunningCluster``."""

import uuid

from tdopf.client import Client
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.synthetic.generate import generate_grid
from testbed.history.checker import find_violations, summarize_history
from testbed.history.events import History
from testbed.history.recorder import Recorder
from testbed.history.result_checks import read_audit_rounds


class LocalAudit(Recorder):
    def __init__(self, cluster, directory, table_count=2):
        self.cluster, self.grid_name = cluster, uuid.uuid4().hex
        grid_directory = directory / "grid"
        size = {"bus_count": 30, "feeder_count": 8, "node_range": (40, 120), "forecast_count": table_count}
        generate_grid(grid_directory, name=self.grid_name, process_count=1, **size)
        self.grid = read_grid_directory(grid_directory, process_count=1)
        with Client(cluster.urls, cluster.tokens.admin) as client:
            client.add_grid(grid_directory)
        tables = [path.read_bytes() for path in sorted(grid_directory.glob("forecasts/*"))]
        super().__init__(History(directory / "history"), cluster.urls, cluster.tokens.admin, self.grid_name, tables)
        self.record_reference()

    def read_rounds(self):
        return read_audit_rounds(self.cluster.path.glob("nodes/*/audit.jsonl*"), self.grid_name)

    def find_violations(self, outages=()):
        return find_violations(self.history, self.grid, self.read_rounds(), outages)

    def summarize_history(self):
        return summarize_history(self.history, self.read_rounds())
