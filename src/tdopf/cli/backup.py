"""``tdopf cluster backup`` and ``restore``."""

from collections.abc import Awaitable, Callable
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


@click.command("backup")
@click.argument("backup_directory", metavar="BACKUP_DIR", type=OUTPUT_DIRECTORY)
@data_directory_option
@json_option
def back_up_cluster(backup_directory: Path, data_directory: Path, as_json: bool) -> None:
    """Add a consistent snapshot of every grid, case and result to BACKUP_DIR, while serving.

    Only data that BACKUP_DIR lacks is copied, and nothing in it is deleted.
    """
    from tdopf.cluster.backup.create import create_backup
    from tdopf.cluster.backup.directory import BackupDirectory

    directory = BackupDirectory(backup_directory)
    _run_copy(data_directory, lambda context, progress: create_backup(context, directory, progress), as_json)


@click.command("restore")
@click.argument("backup_directory", metavar="BACKUP_DIR", type=INPUT_DIRECTORY)
@data_directory_option
@click.option("--snapshot", "number", type=click.IntRange(1), help="The snapshot's number.  [default: the newest]")
@json_option
def restore_cluster(backup_directory: Path, data_directory: Path, number: int | None, as_json: bool) -> None:
    """Restore the grids of a backup into a running cluster that has none of them."""
    from tdopf.cluster.backup.directory import BackupDirectory
    from tdopf.cluster.backup.restore import restore_backup

    directory = BackupDirectory(backup_directory)
    _run_copy(data_directory, lambda context, progress: restore_backup(context, directory, number, progress), as_json)


def _run_copy(
    data_directory: Path,
    operation: Callable[["ClusterContext", "ReportProgress"], Awaitable["BackupReport"]],
    as_json: bool,
) -> None:
    from tdopf.cluster.catalog.errors import CatalogError
    from tdopf.cluster.etcd.messages import EtcdError
    from tdopf.cluster.storage.messages import StorageError
    from tdopf.cluster.supervisor.local_cluster import run_with_context
    from tdopf.model.forecast_time import format_time

    try:
        with show_progress("Copying blobs") as report_progress:
            report = run_with_context(data_directory, lambda context: operation(context, report_progress))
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
    if report.lost_blob_count:
        raise CommandError(
            f"the snapshot lacks {report.lost_blob_count} blobs of which no storage node had an intact copy; "
            "everything else was copied"
        )


BACKUP_COMMANDS = [back_up_cluster, restore_cluster]
