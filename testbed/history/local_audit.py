"""Records and checks the history of a new, small grid on a ``RunningCluster``."""

import random
import threading
import time
import uuid
from contextlib import suppress

from tdopf.client import Client
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.synthetic.generate import generate_grid
from testbed.cluster import wait_until
from testbed.history.checker import collect_messages, find_violations, summarize_history
from testbed.history.events import Event, History, Operation
from testbed.history.recorder import Recorder, StudyRecorder
from testbed.history.result_checks import read_audit_rounds
from testbed.history.secure_checks import iterate_secure_checks
from testbed.history.secure_grid import add_secure_features, build_forecast_rows, encode_rows
from testbed.stored_energy import add_stored_energy

_ENGINE_LOCK = threading.Lock()  # The OpenDSS engine is not thread-safe.


class LocalAudit(Recorder):
    def __init__(self, cluster, directory, table_count=2, feeder_count=8, seed=1, bus_count=30):
        self.cluster, self.grid_name = cluster, uuid.uuid4().hex
        self.grid_directory = grid_directory = directory / "grid"
        self._ca_file = cluster.directory.authority_certificate_path
        size = {
            "bus_count": bus_count,
            "feeder_count": feeder_count,
            "node_range": (40, 120),
            "forecast_count": table_count,
        }
        with _ENGINE_LOCK:
            generate_grid(grid_directory, name=self.grid_name, process_count=1, seed=seed, **size)
            self._edit_grid()
            self.grid = read_grid_directory(grid_directory, process_count=1)
        history, tables = History(directory / "history"), self._build_tables()
        self.study_history = History(directory / "study-history")
        super().__init__(history, cluster.urls, cluster.tokens.admin, self.grid_name, tables, self._ca_file)

    def _edit_grid(self):
        pass

    def _build_tables(self):
        paths = sorted(self.grid_directory.glob("forecasts/*"))
        return [add_stored_energy(path.read_bytes(), self.grid) for path in paths]

    def prepare_grid(self):
        """Add the grid and solve its reference cases. Unlike the constructor, this may run in any thread."""
        self.add_grid()
        self.record_reference()
        return self

    def add_grid(self, retried_errors=()):
        """Add the grid with the Python client, and record all of its attempts as one event."""

        def try_addition():
            with suppress(*retried_errors):
                return client.add_grid(self.grid_directory)

        started = time.time()
        with Client(self.failover_urls, self.cluster.tokens.admin, ca_file=self._ca_file) as client:
            wait_until(try_addition, timeout=180)
        self.history.append_event(Event(Operation.ADD_GRID, started, time.time(), 200, phase=self.phase))

    def create_study_recorder(self):
        return StudyRecorder(
            self.study_history, self.urls, self.cluster.tokens.admin, self.grid_name, self.tables, self._ca_file
        )

    def read_rounds(self):
        hosts = [self.cluster.path, *self.cluster.path.glob("hosts/*")]
        paths = [path for host in hosts for path in host.glob("nodes/*/audit.jsonl*")]
        return read_audit_rounds(paths, self.grid_name)

    def find_violations(self, outages=()):
        return find_violations(self.history, self.grid, self.read_rounds(), outages)

    def summarize_history(self):
        return summarize_history(self.history, self.read_rounds())


class SecureAudit(LocalAudit):
    """Its grid has the features of ``add_secure_features``, and its tables have advisory intervals."""

    def __init__(self, cluster, directory, seed=1, bus_count=30):
        self._seed = seed
        super().__init__(cluster, directory, table_count=1, feeder_count=6, seed=seed, bus_count=bus_count)

    def _edit_grid(self):
        self.limits = add_secure_features(self.grid_directory)

    def _build_tables(self):
        generator = random.Random(self._seed)
        return [encode_rows(build_forecast_rows(self.limits, index, generator)) for index in range(2)]

    def find_violations(self, outages=()):
        checks = iterate_secure_checks(self.history, self.study_history, self.limits)
        return super().find_violations(outages) | collect_messages(checks)
