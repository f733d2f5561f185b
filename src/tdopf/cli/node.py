"""``tdopf node``: the supervisor of one host, in the foreground."""

from pathlib import Path

import click

from tdopf.cli.cluster_options import data_directory_option
from tdopf.cli.output import json_option, print_json


@click.command("node")
@data_directory_option
@json_option
def command(data_directory: Path, as_json: bool) -> None:
    """Run this host's nodes until SIGTERM or SIGINT, restarting any that crash.

    The data directory is the one that `tdopf cluster init` wrote for this host.
    """
    from tdopf.cluster.config.directory import ClusterDirectory
    from tdopf.cluster.supervisor.daemon import run_supervisor

    run_supervisor(ClusterDirectory(data_directory))
    if as_json:
        print_json({"stopped": True})
