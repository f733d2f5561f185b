"""Runs every workload, and backups, on several hosts during each fault; then reads back, restores and checks.

Faults end on progress, not after a time: a minority's lasts until every workload has run one whole cycle within it,
and a majority's until every gateway has failed to serve. A slow machine therefore runs longer, and covers the same.
With five hosts, a second one is paused during each fault of one host. Those can also be two sites and a witness, of
which a whole site is cut off or erased. A slow link or disk, while another host's clock is wrong, has a campaign of
its own. A secure scenario runs one closed loop on a grid with N-1 security and look-ahead instead.
"""

import random
import string
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest

from tdopf.api.errors import UnavailableError
from tdopf.cluster.etcd.messages import EtcdError
from testbed.clocks import enable_clock_faults
from testbed.cluster import RunningCluster, start_cluster, wait_until
from testbed.deployment import RunningDeployment, start_deployment
from testbed.history import faults, workloads
from testbed.history.backups import Backup, check_restoration, try_backup
from testbed.history.checker import collect_messages
from testbed.history.events import Event, History, Operation
from testbed.history.faults import MAJORITY_FAULTS, MINORITY_FAULTS, Fault, Scenario, pause_host
from testbed.history.local_audit import LocalAudit, SecureAudit
from testbed.history.recorder import Recorder, StudyRecorder
from testbed.history.secure_workload import ClosedLoopWorkload
from testbed.history.study_checks import find_study_violations
from testbed.network import create_network
from testbed.service import run_tdopf
from testbed.sites import SITES, WITNESS_NAME, count_witness_blobs
from testbed.solving_cluster import get_leader

_WORKLOAD_CLASSES = {
    "forecasts": workloads.Workload,
    "corrections": workloads.CorrectionWorkload,
    "retention": workloads.RetentionWorkload,
    "deletion": workloads.DeletionWorkload,
    "tokens": workloads.TokenWorkload,
    "operators": workloads.OperatorWorkload,
    "study_grid": workloads.StudyWorkload,
}
# Faults affect the host of the leader of one of these grids.
_TARGET_NAMES = ("forecasts", "corrections", "retention", "tokens")
# Garbage collection runs during the faults and the backups.
_SETTINGS = {"coordinator": {"garbage_collection_interval_seconds": 10.0, "garbage_grace_seconds": 30.0}}
_MAX_CLIENT_DELAY_SECONDS = 0.6
_CONCURRENT_IMPORTS = 3  # Below a gateway's max_concurrent_imports.


@dataclass
class CampaignReport:
    """``violations`` is by "WORKLOAD/GUARANTEE"; the events are by workload."""

    violations: dict[str, list[str]]
    events: dict[str, list[Event]]
    restored_events: dict[str, list[Event]]
    faults: list[Fault]
    backups: list[Backup]
    urls: list[str]
    scenario: Scenario


class _Client:
    """Repeats ``run_cycle`` in a thread, after a random delay each time."""

    def __init__(self, run_cycle: Callable[[], object], generator: random.Random) -> None:
        self._run_cycle, self._generator = run_cycle, generator
        self._future: Future[None] = Future()
        self._completed_cycle_start = 0.0

    def has_completed_cycle(self, started_after: float) -> bool:
        if self._future.done():
            self._future.result()
        return self._completed_cycle_start > started_after

    def start_thread(self, executor: ThreadPoolExecutor, is_stopped: threading.Event) -> Future[None]:
        self._future = executor.submit(self._repeat_cycles, is_stopped)
        return self._future

    def _repeat_cycles(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(self._generator.uniform(0.0, _MAX_CLIENT_DELAY_SECONDS)):
            started = time.time()
            self._run_cycle()
            self._completed_cycle_start = started


class _Campaign:
    def __init__(self, deployment: RunningDeployment, directory: Path, seed: int, scenario: Scenario) -> None:
        self._deployment, self._directory, self._seed = deployment, directory, seed
        self._generator = random.Random(seed)
        self.faults: list[Fault] = []
        self.outages: list[tuple[float, float]] = []
        self.backups: list[Backup] = []
        self.workloads = self._create_workloads(scenario)
        (self.studies,) = [each for each in self.workloads.values() if isinstance(each, workloads.StudyWorkload)]
        cycles = {name: workload.run_cycle for name, workload in self.workloads.items()} | {"backup": self._take_backup}
        self._writers = [_Client(cycle, self._derive_generator(f"{name}-delay")) for name, cycle in cycles.items()]

    def _derive_generator(self, name: str) -> random.Random:
        return random.Random(f"{self._seed}-{name}")

    def _create_workloads(self, scenario: Scenario) -> dict[str, workloads.Workload]:
        classes, create_audit = _WORKLOAD_CLASSES, partial(LocalAudit, feeder_count=3)
        if scenario.is_secure:
            classes = {"forecasts": ClosedLoopWorkload}
            create_audit = partial(SecureAudit, seed=self._seed, bus_count=scenario.secure_bus_count)
        # Generating a grid runs the OpenDSS engine, which can crash outside the main thread.
        audits = (create_audit(self._deployment, self._directory / name) for name in classes)
        with ThreadPoolExecutor(_CONCURRENT_IMPORTS) as executor:
            return {
                name: classes[name](audit, self._derive_generator(name))
                for name, audit in zip(classes, executor.map(LocalAudit.prepare_grid, audits), strict=True)
            }

    def _take_backup(self) -> None:
        attempt = partial(try_backup, self._deployment, self._directory / "backup")
        self.backups.append(wait_until(attempt, workloads.PROGRESS_TIMEOUT_SECONDS))

    @contextmanager
    def run_clients(self) -> Iterator[None]:
        urls, is_stopped = self._deployment.urls, threading.Event()
        clients = self._writers.copy()
        for workload in self.workloads.values():
            for index, url in enumerate(urls if workload.probe_name else ()):
                generator = self._derive_generator(f"{workload.probe_name}-{index}")
                clients.append(_Client(partial(workload.probe_gateway, url, generator), generator))
        with ExitStack() as stack:
            for workload in self.workloads.values():
                counts = {"submitter_count": workload.submitter_count, "reader_count": len(urls)}
                load = workload.audit.record_load(self._seed, **counts, max_read_delay=_MAX_CLIENT_DELAY_SECONDS)
                stack.enter_context(load)
            executor = stack.enter_context(ThreadPoolExecutor(len(clients)))
            stack.callback(is_stopped.set)
            futures = [client.start_thread(executor, is_stopped) for client in clients]
            yield
        for future in futures:
            future.result()

    def inject_faults(self, scenario: Scenario) -> None:
        """Inject each kind of fault once, by default in random order, on the host of a random grid's leader."""
        injectors = scenario.order_faults(self._generator)
        target_names = [name for name in _TARGET_NAMES if name in self.workloads]
        for name, inject_fault in injectors:
            audit = self.workloads[self._generator.choice(target_names)].audit
            host_name = self._deployment.config.get_node(get_leader(self._deployment, audit.grid_name)).host
            url = next(url for url in audit.urls if f"//{self._deployment.network.addresses[host_name]}:" in url)
            time.sleep(self._generator.uniform(0.0, 1.0))
            with ExitStack() as stack:
                peer_names = sorted(self._deployment.network.addresses.keys() - {host_name})
                has_spare_host, observe_slow_host = len(peer_names) >= 4, None
                if resource := scenario.slow_resource:
                    _, slow_down_host = faults.SLOW_FAULTS[resource]
                    peer_names.remove(slow_name := faults.choose_slow_host(self._deployment, host_name))
                    stack.enter_context(slow_down_host(self._deployment, slow_name))
                    observe_slow_host = partial(faults.observe_slow_host, self._deployment, slow_name, resource)
                stack.enter_context(inject_fault(self._deployment, host_name))
                if name in MINORITY_FAULTS and has_spare_host:
                    stack.enter_context(pause_host(self._deployment, self._generator.choice(peer_names)))
                started = time.time()
                outcomes = _collect_outcomes(observe_slow_host) if observe_slow_host else frozenset()
                if name in MAJORITY_FAULTS:
                    self._record_outage()
                else:
                    self._wait_for_cycles(started)
                blob_count = count_witness_blobs(self._deployment) if name in faults.SITE_FAULTS else 0
                self.faults.append(Fault(name, url, started, time.time(), resource, outcomes, blob_count))
            self._deployment.wait_until_ready(timeout=workloads.PROGRESS_TIMEOUT_SECONDS)
            self.workloads["forecasts"].wait_for_publication()

    def _wait_for_cycles(self, started_after: float) -> None:
        wait_until(
            lambda: all(writer.has_completed_cycle(started_after) for writer in self._writers),
            workloads.PROGRESS_TIMEOUT_SECONDS,
        )

    def _record_outage(self) -> None:
        """Send a read and then a submission to every gateway. What was in flight at the fault ends during the read."""
        audit = self.workloads["forecasts"].audit

        def submit_forecast(url: str, case_id: str) -> None:
            audit.send_request(url, Operation.SUBMIT, case_id, table=audit.tables[0])

        with ThreadPoolExecutor() as executor:
            list(executor.map(partial(audit.send_request, operation=Operation.READ_LATEST), audit.urls))
            started = time.time()
            list(executor.map(submit_forecast, audit.urls, [audit.allocate_case_id() for _ in audit.urls]))
        self.outages.append((started, time.time()))

    def choose_backup(self) -> Backup:
        """Return the last backup that lies wholly within a fault."""
        return next(
            backup
            for backup in reversed(self.backups)
            if any(fault.started < backup.started and backup.ended < fault.ended for fault in self.faults)
        )


def _collect_outcomes(observe_slow_host: Callable[[], frozenset[str]]) -> frozenset[str]:
    """Return the outcomes so far, once every expected one has occurred or the timeout has passed."""
    outcomes, end_time = frozenset[str](), time.monotonic() + workloads.PROGRESS_TIMEOUT_SECONDS
    while outcomes != faults.SLOW_HOST_OUTCOMES and time.monotonic() < end_time:
        with suppress(UnavailableError, EtcdError):
            outcomes |= observe_slow_host()
    return outcomes


def _read_restored_grid(cluster: RunningCluster, audit: Recorder) -> list[Event]:
    history = History(audit.history.directory.with_suffix(".restored"))
    recorder_class, latest_urls = (StudyRecorder, []) if isinstance(audit, StudyRecorder) else (Recorder, cluster.urls)
    recorder = recorder_class(history, cluster.urls, cluster.tokens.admin, audit.grid_name, audit.tables)
    recorder.record_read_back(sorted({event.case_id for event in audit.history.read_events()} - {""}), latest_urls)
    return history.read_events()


def _read_restoration(directory: Path, backup: Backup, audits: dict[str, Recorder]) -> dict[str, list[Event]]:
    """Restore ``backup`` into a new one-machine cluster, and read every case of ``audits`` from it."""
    with start_cluster(directory) as cluster, ThreadPoolExecutor(len(audits)) as executor:
        run_tdopf("cluster", "restore", directory / "backup", "--snapshot", backup.snapshot, "--data-dir", cluster.path)
        return dict(zip(audits, executor.map(partial(_read_restored_grid, cluster), audits.values()), strict=True))


@contextmanager
def _enable_clock_faults() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as monkeypatch:
        enable_clock_faults(monkeypatch)
        yield


def run_campaign(directory: Path, seed: int, scenario: Scenario, round_count: int = 1) -> CampaignReport:
    """Inject each fault of ``scenario`` ``round_count`` times. The histories and the logs remain in ``directory``."""
    host_names = string.ascii_lowercase[: scenario.host_count]
    options = {"sites": SITES, "witness_name": WITNESS_NAME} if scenario.has_sites else {}
    with (
        _enable_clock_faults(),
        create_network(host_names) as network,
        start_deployment(directory, host_names, settings=_SETTINGS, network=network, **options) as deployment,
        ThreadPoolExecutor(len(_WORKLOAD_CLASSES) + 1) as executor,
    ):
        campaign = _Campaign(deployment, directory, seed, scenario)
        with campaign.run_clients():
            for _ in range(round_count):
                campaign.inject_faults(scenario)

        audits = {name: workload.audit for name, workload in campaign.workloads.items()}
        recorders = {**audits, "studies": campaign.studies.recorder}
        backup = campaign.choose_backup()
        restoration = executor.submit(_read_restoration, directory, backup, recorders)
        list(executor.map(lambda workload: workload.record_read_back(), campaign.workloads.values()))
        violations = {
            f"{name}/{guarantee}": messages
            for name, audit in audits.items()
            for guarantee, messages in audit.find_violations(campaign.outages).items()
        }

    study_violations = find_study_violations(campaign.studies.recorder.history, campaign.studies.audit.grid)
    violations |= {f"studies/{guarantee}": messages for guarantee, messages in study_violations.items()}
    events = {name: recorder.history.read_events() for name, recorder in recorders.items()}
    restored_events = restoration.result()
    violations |= collect_messages(
        (f"{name}/restoration", check_restoration(events[name], restored_events[name], backup)) for name in recorders
    )
    return CampaignReport(
        violations, events, restored_events, campaign.faults, campaign.backups, deployment.urls, scenario
    )
