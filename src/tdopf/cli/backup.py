"""``tdopf cluster backup`` and ``restore``."""

from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.cluster_options import data_directory_option
from tdopf.cli.output import CommandError, json_option, print_json
from tdopf.cli.parameters import INPUT_DIRECTORY, OUTPUT_DIRECTORY
from tdopf.cli.terminal import print_fields, print_table, show_progress

if TYPE_CHECKING:
    from tdopf.cluster.backup.report import BackupReport, ReportProgress
    from tdopf.cluster.runtime.context import ClusterContext

_MAX_LISTED_FILES = 20


@click.command("backup")
@click.argument("backup_directory", metavar="BACKUP_DIR", type=OUTPUT_DIRECTORY)
@data_directory_option
@json_option
def back_up_cluster(backup_directory: Path, data_directory: Path, as_json: bool) -> None:
    """Add a consistent snapshot of every grid, case and result to BACKUP_DIR, while serving.

    The files that it shares with earlier snapshots are verified. Only missing or damaged ones are copied.
    """
    from tdopf.cluster.backup.create import create_backup
    from tdopf.cluster.backup.directory import BackupDirectory

    directory = BackupDirectory(backup_directory)
    _run_copy(data_directory, lambda context, progress: create_backup(context, directory, progress), as_json)


@click.command("restore")
@click.argument("backup_directory", metavar="BACKUP_DIR", type=INPUT_DIRECTORY)
@data_directory_option
@click.option("--snapshot", "number", type=click.IntRange(1), help="The snapshot's number.  [default: the newest]")
@click.option(
    "--grid", "grid_names", metavar="NAME", multiple=True, help="A grid to restore; repeatable.  [default: all]"
)
@click.option(
    "--keep-tokens", "keeps_tokens", is_flag=True, help="Restore the named tokens. None may have been revoked since."
)
@json_option
def restore_cluster(
    backup_directory: Path,
    data_directory: Path,
    number: int | None,
    grid_names: tuple[str, ...],
    keeps_tokens: bool,
    as_json: bool,
) -> None:
    """Restore the grids of a backup into a running cluster that has none of them.

    A damaged file is omitted and named, and the exit status is then 1.
    """
    from tdopf.cluster.backup.directory import BackupDirectory
    from tdopf.cluster.backup.restore import restore_backup
    from tdopf.cluster.supervisor.config_exchange import synchronize_config

    async def restore_grids(context: "ClusterContext", report_progress: "ReportProgress") -> "BackupReport":
        await synchronize_config(context)
        return await restore_backup(
            context, BackupDirectory(backup_directory), number, report_progress, grid_names, keeps_tokens
        )

    _run_copy(data_directory, restore_grids, as_json)


def _run_copy(
    data_directory: Path,
    operation: Callable[["ClusterContext", "ReportProgress"], Awaitable["BackupReport"]],
    as_json: bool,
) -> None:
    from tdopf.cluster.catalog.errors import CatalogError
    from tdopf.cluster.etcd.messages import EtcdError
    from tdopf.cluster.storage.messages import StorageError
    from tdopf.cluster.supervisor.config_exchange import pull_config
    from tdopf.cluster.supervisor.local_cluster import run_with_context
    from tdopf.model.forecast_time import format_time

    async def run_with_current_config(context: "ClusterContext") -> "BackupReport":
        await pull_config(context)  # A storage group may have been added from another directory.
        return await operation(context, report_progress)

    try:
        with show_progress("Copying blobs") as report_progress:
            report = run_with_context(data_directory, run_with_current_config)
    except CatalogError as error:
        raise CommandError(str(error)) from error
    except (EtcdError, StorageError) as error:
        raise CommandError(f"the cluster is not serving; repeat the command once it is: {error}") from error
    if as_json:
        print_json(report)
    else:
        sizes = f"{report.copied_bytes / 1e6:,.1f} of {report.stored_bytes / 1e6:,.1f} MB"
        print_fields({"Snapshot": f"{report.snapshot}, taken at {report.created_at}", "Copied": sizes})
        rows = [[name, format_time(time) if time else "none"] for name, time in report.latest_forecast_times.items()]
        click.echo()
        print_table(["Grid", "Latest result"], rows)
        for path in report.repaired_files:
            click.echo(f"warning: {path} was damaged, and has been written again; check that disk", err=True)
        for scope in report.revoked_token_scopes:
            message = f"the {scope} token in use had been rotated, and stays revoked"
            click.echo(f"warning: {message}; `tdopf cluster status --json` prints the new one", err=True)
        if report.omitted_token_count:
            message = f"{report.omitted_token_count} named tokens of the backup were not restored"
            click.echo(f"warning: {message}; create them again with `tdopf token create`", err=True)
    if omissions := list(_describe_omissions(report)):
        raise CommandError("\n".join([*omissions, "everything else was copied"]))


def _describe_omissions(report: "BackupReport") -> Iterator[str]:
    if report.lost_blob_count:
        yield (
            f"the snapshot lacks {report.lost_blob_count} blobs of which no reachable storage node had an intact copy; "
            "if such a node returns, the next backup copies them"
        )
    for name in report.omitted_grids:
        yield f"the snapshot lacks grid {name!r}, of which etcd had lost data; restore it with --snapshot and --grid"
    for path in report.damaged_files[:_MAX_LISTED_FILES]:
        yield f"{path} is damaged or missing"
    if len(report.damaged_files) > _MAX_LISTED_FILES:
        yield f"{len(report.damaged_files)} files are damaged or missing in all"


BACKUP_COMMANDS = [back_up_cluster, restore_cluster]
