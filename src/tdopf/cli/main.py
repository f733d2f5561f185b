"""The ``tdopf`` command. A subcommand's module is imported only when that subcommand runs."""

import gc
import os
import pkgutil
from typing import Any

import click

from tdopf.cli.output import CommandError, ExitStatus
from tdopf.cpu import GC_ALLOCATION_THRESHOLD, SINGLE_THREAD_ENVIRONMENT
from tdopf.model.errors import InputError

# Section of the help page -> command name -> (object path under tdopf.cli, one-line description).
COMMAND_SECTIONS = {
    "On one machine": {
        "demo": ("demo:run_demo", "Solve a few forecasts on a temporary cluster."),
        "generate": ("generate:generate_files", "Write a synthetic grid and its forecasts."),
        "solve": ("solve:solve_locally", "Solve and verify one forecast, without a cluster."),
        "verify": ("solve:verify_directory", "Check a result directory against its grid."),
        "diff": ("explanations:compare_directories", "Compare two result directories."),
    },
    "Running a cluster": {
        "cluster": ("cluster:command", "Start, inspect and stop a cluster on this machine."),
        "node": ("node:command", "Run this host's nodes of a multi-host cluster."),
        "token": ("tokens:command", "Create, list, revoke and rotate access tokens."),
        "changes": ("tokens:list_changes", "List who changed grids, policies and tokens."),
        "health": ("monitoring:show_health", "Show node health and replication."),
    },
    "Using a cluster": {
        "grid": ("grid:command", "Add, check, list, configure and delete grids."),
        "submit": ("cases:submit_forecast", "Submit a forecast."),
        "contribute": ("feeders:contribute_rows", "Send or withdraw rows for your feeders in a coming forecast."),
        "contributions": ("feeders:list_contributions", "List who has sent rows for a forecast, and their status."),
        "withdraw": ("cases:withdraw_case", "Withdraw a case that is not published."),
        "status": ("cases:show_case", "Show the status of one case."),
        "progress": ("monitoring:show_convergence", "Show the convergence of the running case."),
        "cases": ("cases:list_cases", "List the cases of a grid."),
        "latest": ("results:show_latest", "Show or download the latest result."),
        "result": ("results:show_result", "Show or download the result of one case."),
        "feeder": ("feeders:show_feeder", "Show the setpoints of one feeder."),
        "limits": ("results:show_binding_limits", "List the limits that bind in a result."),
        "table": ("results:show_table", "List the rows of any table of a result, such as its shed load."),
        "series": ("results:show_series", "List one element's values over a range of times."),
        "branches": ("explanations:show_branch_flows", "List the most loaded branches."),
        "prices": ("explanations:show_bus_prices", "List bus prices by energy, loss and congestion."),
        "compare": ("explanations:compare_cases", "Compare the results of two cases."),
        "contingencies": ("contingencies:show_contingencies", "Show the N-1 screening of a result."),
        "export": ("export:command", "Export a result as CSV, or for MATPOWER or OpenDSS."),
        "study": ("cases:submit_study", "Solve a forecast that never becomes the latest result."),
        "batch": ("batches:command", "Solve many studies at once, and summarize them."),
        "replay": ("cases:replay_case", "Solve a stored case again, as a study."),
    },
}
_COMMAND_PATHS = {name: path for section in COMMAND_SECTIONS.values() for name, (path, _) in section.items()}


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMAND_PATHS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMAND_PATHS:
            return None
        return pkgutil.resolve_name(f"tdopf.cli.{_COMMAND_PATHS[cmd_name]}")

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, section in COMMAND_SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(f"{name:<13}", description) for name, (_, description) in section.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except InputError as error:
            raise CommandError(str(error), ExitStatus.BAD_INPUT) from error
        except BrokenPipeError:
            raise  # Click exits silently when standard output is closed.
        except OSError as error:
            raise CommandError(str(error), ExitStatus.BAD_INPUT if error.filename else ExitStatus.FAILED) from error


@click.group(
    cls=LazyGroup,
    context_settings={"help_option_names": ["-h", "--help"], "show_default": True, "max_content_width": 100},
    epilog="Exit status: 0 success, 1 failed or missed deadline, 2 bad input.",
)
@click.version_option(package_name="tdopf")
def command() -> None:
    """AC optimal power flow for a transmission network and its unbalanced distribution feeders."""


def main() -> None:
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    command(prog_name="tdopf")
