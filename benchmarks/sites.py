"""Two sites of two hosts and a witness, in network namespaces: where to solve, and what a lost site costs.

    python -m benchmarks.sites --buses 300 --feeders 60
    python -m benchmarks.sites --buses 12000 --feeders 2400 --workers-per-host 8 --round-trips 0 20 80

The values of `coordinator.solving_sites` alternate, and each forecast is submitted to a gateway of either site in turn.
Requires root and iproute2. One thread forwards the delayed packets, so large results store more slowly than on a WAN.
"""

import argparse
import math
import statistics
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.cluster_job import GridJob, Sample, open_work_directory, prepare_grid
from benchmarks.measurement import print_report, summarize_values
from tdopf.client import Client
from tdopf.cluster.config.layout import merge_settings
from tdopf.cluster.coordinator.settings import SolvingSites
from tdopf.cluster.supervisor.config_changes import update_config
from testbed.cluster import wait_until
from testbed.deployment import RunningDeployment
from testbed.sites import SITES, isolate_site, kill_site, list_site_urls, start_sites
from testbed.solving_cluster import get_leader, wait_until_replicated

_FAULTS = {"cut off": isolate_site, "lost": kill_site}
_READ_COUNT = 5
_SETTINGS_RELOAD_SECONDS = 1.5


class SiteJob:
    def __init__(self, deployment: RunningDeployment, grid_directory: Path) -> None:
        self._deployment = deployment
        self._job = GridJob(deployment, grid_directory)
        self.samples: dict[str, list[Sample]] = defaultdict(list)
        self.read_seconds: dict[str, list[float]] = defaultdict(list)
        token, ca_file = deployment.tokens.admin, deployment.directory.authority_certificate_path
        self._clients = {site: Client(list_site_urls(deployment, site), token, ca_file=ca_file) for site in SITES}
        for site in SITES:  # A client's first submission also fetches the grid's ETag.
            self._select_gateways(site)
            self._job.add_grid()
            self._measure_forecast()

    def compare_modes(self, modes: list[str]) -> None:
        for mode in modes:
            self._set_mode(mode)
            for role, site in self._get_sites().items():
                self._select_gateways(site)
                self.samples[f"{mode}, gateway in {role}"].append(self._measure_forecast())
                self._measure_reads(f"gateway in {role}")

    def inject_faults(self) -> None:
        """Lose each site while a forecast is being solved, and submit one more without that site."""
        self._set_mode(SolvingSites.AUTO)
        for name, inject_fault in _FAULTS.items():
            for role in self._get_sites():
                site = self._get_sites()[role]
                self._select_gateways(*SITES.keys() - {site})
                with ExitStack() as stack:
                    sample = self._job.time_forecast(
                        *self._job.take_forecast(),
                        partial(self._start_fault, stack, inject_fault(self._deployment, site)),
                    )
                    self.samples[f"{role} {name}"].append(sample)
                    self.samples["one site down"].append(self._job.time_forecast(*self._job.take_forecast()))
                    self._measure_reads("one site down")
                self._deployment.wait_until_ready()
                wait_until(lambda: not self._job.client.get_health().problems, timeout=300)
                self._measure_forecast()

    def _start_fault(self, stack: ExitStack, fault: Any) -> None:
        solves = [sample.phase_seconds["feeders"] for sample in self.samples["auto, gateway in the leader's site"]]
        time.sleep(statistics.median(solves or [0.0]) / 3)
        stack.enter_context(fault)

    def _set_mode(self, mode: str) -> None:
        change = partial(merge_settings, settings={"coordinator": {"solving_sites": str(mode)}})
        self._deployment.run(lambda context: update_config(context, change))
        time.sleep(_SETTINGS_RELOAD_SECONDS)
        wait_until_replicated(self._deployment, self._job.name)

    def _get_sites(self) -> dict[str, str]:
        config = self._deployment.config
        site = config.get_site(config.get_node(get_leader(self._deployment, self._job.name)))
        return {"the leader's site": site, "the other site": next(iter(SITES.keys() - {site}))}

    def _select_gateways(self, site: str) -> None:
        self._job.client = self._clients[site]

    def _measure_forecast(self) -> Sample:
        sample = self._job.time_forecast(*self._job.take_forecast())
        wait_until_replicated(self._deployment, self._job.name)
        return sample

    def _measure_reads(self, name: str) -> None:
        for _ in range(_READ_COUNT):
            started = time.perf_counter()
            self._job.client.get_latest(self._job.name)
            self.read_seconds[name].append(time.perf_counter() - started)

    def summarize_samples(self) -> dict[str, Any]:
        report: dict[str, Any] = {}
        for name, samples in self.samples.items():
            report[f"{name}: forecast (s)"] = summarize_values(sample.latency_seconds for sample in samples)
            report[f"{name}: rounds (s)"] = summarize_values(
                sample.phase_seconds.get("feeders", math.inf) for sample in samples
            )
        report |= {f"{name}: read (s)": summarize_values(seconds) for name, seconds in self.read_seconds.items()}
        counters = [sample.counters for samples in self.samples.values() for sample in samples]
        return report | {"cold feeders": sum(each.get("cold_feeders", 0) for each in counters)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--grid", type=Path, help="a directory from `tdopf generate`; by default one is generated")
    parser.add_argument("--buses", type=int, default=300)
    parser.add_argument("--feeders", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers-per-host", type=int, default=1)
    parser.add_argument("--round-trips", type=float, nargs="+", default=[0, 20, 80], metavar="MILLISECONDS")
    parser.add_argument(
        "--modes", nargs="+", choices=list(map(str, SolvingSites)), default=list(map(str, SolvingSites))
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--fault-repeats", type=int, default=1)
    parser.add_argument("--work-dir", type=Path, help="keep the generated grid here, and reuse it")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the report and every sample to FILE")
    options = parser.parse_args()

    report, samples = {}, {}
    with open_work_directory(options) as work_directory:
        grid_directory = prepare_grid(options, work_directory, options.seed)
        for milliseconds in options.round_trips:
            with (
                tempfile.TemporaryDirectory(dir=work_directory) as path,
                start_sites(Path(path), milliseconds / 1000, workers_per_host=options.workers_per_host) as deployment,
            ):
                job = SiteJob(deployment, grid_directory)
                for _ in range(options.repeats):
                    job.compare_modes(options.modes)
                for _ in range(options.fault_repeats):
                    job.inject_faults()
            report |= {f"{milliseconds:g} ms, {name}": value for name, value in job.summarize_samples().items()}
            samples[f"{milliseconds:g} ms"] = job.samples
    print_report(report, samples, options.json)


if __name__ == "__main__":
    main()
