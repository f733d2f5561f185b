"""Options and error handling shared by the commands that operate a cluster."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click

from tdopf.cli.output import CommandError

MAX_WORKER_COUNT = 1000

Settings = dict[str, dict[str, Any]]


def _parse_settings(_context: click.Context, _parameter: click.Parameter, assignments: tuple[str, ...]) -> Settings:
    settings: Settings = {}
    for assignment in assignments:
        path, _, text = assignment.partition("=")
        section, _, name = path.partition(".")
        if not (section and name and text):
            raise click.BadParameter(f"expected SECTION.NAME=VALUE, got {assignment!r}")
        try:
            value = json.loads(text)
        except ValueError:
            value = None
        settings.setdefault(section, {})[name] = value if isinstance(value, int | float | str) else text
    return settings


data_directory_option = click.option(
    "--data-dir",
    "data_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    envvar="TDOPF_DATA_DIR",
    show_envvar=True,
    help="Directory of the configuration, secrets, data and logs.",
)
settings_option = click.option(
    "--set",
    "settings",
    multiple=True,
    metavar="SECTION.NAME=VALUE",
    callback=_parse_settings,
    help="An entry of [settings] in cluster.toml; may be repeated.",
)
replicas_option = click.option(
    "--replicas",
    "replica_count",
    type=click.Choice([3, 5, 7]),
    help="Number of etcd members, and of storage nodes, in a new cluster.  "
    "[default: 3 on one machine; otherwise the most that the hosts allow]",
)
relays_option = click.option(
    "--relays/--no-relays",
    "use_relays",
    default=None,
    help="Run one relay per failure domain; sets coordinator.use_relays.  [default: above 64 workers]",
)


@contextmanager
def report_cluster_errors() -> Iterator[None]:
    from tdopf.cluster.supervisor.messages import ClusterError
    from tdopf.cluster.transport.method import RpcError

    try:
        yield
    except ClusterError as error:
        raise CommandError(str(error)) from error
    except RpcError as error:
        raise CommandError(f"the supervisor is not running or not reachable: {error}") from error
