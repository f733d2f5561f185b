"""``tdopf demo``: the main job on a temporary cluster."""

import os
import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.cluster_options import report_cluster_errors
from tdopf.cli.output import ExitStatus, json_option, print_json
from tdopf.cli.parameters import CountRange
from tdopf.cli.summaries import print_cases, print_summary
from tdopf.cli.terminal import ReportProgress, show_progress

if TYPE_CHECKING:
    from tdopf.api.types import Case
    from tdopf.client import Client
    from tdopf.cluster.supervisor.status import ClusterStatus
    from tdopf.synthetic.generate import GeneratedGrid


@click.command("demo")
@click.option("--buses", "bus_count", default=300, help="Count of transmission buses.")
@click.option("--feeders", "feeder_count", default=60, help="Count of feeders.")
@click.option("--nodes", "node_range", type=CountRange(), default="400:3000", help="Count of nodes in a feeder.")
@click.option("--forecasts", "forecast_count", type=click.IntRange(min=1), default=5, help="Count of forecasts.")
@click.option("--workers", "worker_count", type=click.IntRange(min=2), default=4, help="Count of workers.")
@click.option("--keep-running", is_flag=True, help="Keep the cluster and its web page up until Ctrl-C.")
@json_option
def run_demo(
    bus_count: int,
    feeder_count: int,
    node_range: tuple[int, int],
    forecast_count: int,
    worker_count: int,
    keep_running: bool,
    as_json: bool,
) -> None:
    """Generate a grid, start a cluster, and solve a few forecasts on it, the last one after killing a worker.

    Everything is written to a temporary directory, which is deleted at the end.
    """
    from tdopf.client import Client
    from tdopf.cluster.config.directory import ClusterDirectory
    from tdopf.cluster.supervisor.local_cluster import start_local_cluster, stop_cluster
    from tdopf.synthetic.generate import generate_grid

    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)  # So that the temporary directory is deleted.
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="tdopf-demo-")))
        with _run_step(f"Generate {bus_count} buses and {feeder_count} three-phase feeders") as report_progress:
            grid = generate_grid(
                directory / "grid",
                name="demo",
                bus_count=bus_count,
                feeder_count=feeder_count,
                node_range=node_range,
                forecast_count=forecast_count,
                report_progress=report_progress,
            )
        with report_cluster_errors(), _run_step("Start a cluster (the first run also compiles the solver)"):
            cleanup.callback(stop_cluster, directory / "cluster")
            cluster = start_local_cluster(directory / "cluster", worker_count=worker_count, stop_with_caller=True)
        tokens = ClusterDirectory(directory / "cluster").read_tokens()
        client = cleanup.enter_context(Client(cluster.urls, tokens.admin))
        with _run_step(f"Import {grid.node_count:,} feeder nodes and {grid.der_count:,} DERs") as report_progress:
            client.add_grid(directory / "grid", report_progress=report_progress)

        cases = _solve_forecasts(client, cluster, grid)
        _report_outcome(client, cases, as_json)
        if keep_running:
            click.echo(f"\nWeb page: {cluster.urls[0]}/#token={tokens.read}", err=True)
            click.echo(f"export TDOPF_URL={','.join(cluster.urls)} TDOPF_TOKEN={tokens.admin}", err=True)
            click.echo("Press Ctrl-C to stop the cluster.", err=True)
            while True:
                signal.pause()


@contextmanager
def _run_step(description: str) -> Iterator[ReportProgress]:
    started_at = time.monotonic()
    with show_progress(description) as report_progress:
        yield report_progress
    click.echo(f"{time.monotonic() - started_at:6.1f} s  {description}", err=True)


def _solve_forecasts(client: "Client", cluster: "ClusterStatus", grid: "GeneratedGrid") -> "list[Case]":
    cases: list[Case] = []
    for forecast_time, path in grid.forecasts.items():
        condition = "warm start" if cases else "cold start"
        if cases and len(cases) == len(grid.forecasts) - 1:
            name, pid = next((node.name, node.pid) for node in cluster.nodes if node.role == "worker" and node.pid)
            os.kill(pid, signal.SIGKILL)
            condition = f"{name} killed"
        with _run_step(f"Solve, verify and publish {forecast_time} ({condition})"):
            cases.append(client.wait_for_case(client.submit_forecast(grid.name, path, forecast_time)))
    return cases


def _report_outcome(client: "Client", cases: "list[Case]", as_json: bool) -> None:
    published_count = sum(case.status == "published" for case in cases)
    latest = client.get_latest(cases[0].grid) if published_count else None
    if as_json:
        print_json({"cases": cases, "latest": latest})
    else:
        click.echo()
        print_cases(cases)
        click.echo(
            f"\n{published_count} of {len(cases)} forecasts were verified, stored on a majority and published.\n"
        )
        if latest:
            print_summary(latest)
    if published_count < len(cases):
        sys.exit(ExitStatus.FAILED)
