"""The commands that a token limited to feeders can use."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import print_json
from tdopf.cli.parameters import INPUT_FILE, time_option
from tdopf.cli.summaries import describe_staleness, print_freshness
from tdopf.cli.terminal import print_fields, print_table
from tdopf.model.forecast_time import format_time

if TYPE_CHECKING:
    from tdopf.api.contributions import Contributions
    from tdopf.api.types import FeederSetpoints, VoltageProfile
    from tdopf.client import Client

_FOLLOW_WARNING_SECONDS = 30.0  # An outage that lasts longer is reported.


@click.command("feeder")
@click.argument("grid")
@click.argument("feeder")
@time_option
@click.option("--voltages", is_flag=True, help="Show the node voltages instead of the setpoints.")
@click.option("--follow", is_flag=True, help="Repeat whenever the case or its staleness changes; JSON on one line.")
@pass_client
def show_feeder(
    client: "Client", grid: str, feeder: str, time: str, voltages: bool, follow: bool, as_json: bool
) -> None:
    """Show the setpoints of one FEEDER, without downloading the whole result."""
    if follow and (voltages or time != "latest"):
        raise click.UsageError("--follow excludes --voltages and --time")
    if follow:
        _follow_setpoints(client, grid, feeder, as_json)
    elif as_json:
        print_json((client.get_voltage_profile if voltages else client.get_feeder_setpoints)(grid, feeder, time))
    elif voltages:
        _print_voltages(client.get_voltage_profile(grid, feeder, time))
    else:
        _print_setpoints(client.get_feeder_setpoints(grid, feeder, time))


@click.command("contribute")
@click.argument("grid")
@click.argument("file", type=INPUT_FILE, required=False)
@click.option("--time", required=True, help="Forecast time, such as 2025-06-21T10:05:00Z.")
@click.option("--withdraw", "withdrawn_feeder", metavar="FEEDER", help="Withdraw this feeder's rows instead.")
@pass_client
def contribute_rows(
    client: "Client", grid: str, file: Path | None, time: str, withdrawn_feeder: str | None, as_json: bool
) -> None:
    """Send the forecast rows in FILE, which are merged into the forecast of GRID for that time.

    They replace the earlier rows of their feeders for that time.
    """
    if withdrawn_feeder and not file:
        client.withdraw_contribution(grid, withdrawn_feeder, time)
        _print_contributions(client.list_contributions(grid, time), as_json)
    elif file and not withdrawn_feeder:
        _print_contributions(client.contribute_rows(grid, file, time), as_json)
    else:
        raise click.UsageError("give either FILE or --withdraw")


@click.command("contributions")
@click.argument("grid")
@click.argument("time")
@pass_client
def list_contributions(client: "Client", grid: str, time: str, as_json: bool) -> None:
    """List who has contributed rows to the forecast of GRID for TIME, and whether it has merged them."""
    _print_contributions(client.list_contributions(grid, time), as_json)


def _print_contributions(reply: "Contributions", as_json: bool) -> None:
    from tdopf.api.freshness import get_freshness

    for warning in reply.warnings:
        click.echo(f"Warning: {warning}", err=True)
    if as_json:
        print_json(reply)
        return
    print_freshness(get_freshness(reply))
    rows = [
        [each.feeder, each.status, each.row_count, each.submitted_by, format_time(each.received_at), each.reason]
        for each in reply.contributions
    ]
    print_table(["Feeder", "Status", "Rows", "Token", "Received", "Reason"], rows)
    for failure in reply.failures:
        print_fields({"Earlier attempt": failure})


def _follow_setpoints(client: "Client", grid: str, feeder: str, as_json: bool) -> None:
    from tdopf.api.errors import UnavailableError

    previous = None
    while True:
        try:
            setpoints = client.wait_for_feeder_setpoints(grid, feeder, previous, timeout=_FOLLOW_WARNING_SECONDS)
        except UnavailableError as error:
            click.echo(f"Warning: {error}; trying again", err=True)
            continue
        if setpoints and as_json:
            print_json(setpoints, indent=-1)
        elif setpoints:
            _print_setpoints(setpoints)
        previous = setpoints or previous


def _print_voltages(profile: "VoltageProfile") -> None:
    from tdopf.api.freshness import get_freshness

    print_freshness(get_freshness(profile))
    rows = [[node.node, node.depth, node.vm_pu, node.va_deg] for node in profile.nodes]
    print_table(["Node", "Depth", "Voltage (pu)", "Angle (deg)"], rows)


def _print_setpoints(setpoints: "FeederSetpoints") -> None:
    from tdopf.api.freshness import get_freshness

    print_fields(
        {
            "Feeder": setpoints.feeder,
            "Case": setpoints.case_id,
            "Stale": describe_staleness(get_freshness(setpoints)),
            "Contribution": setpoints.contribution,
            "Bus": f"{setpoints.bus} at {setpoints.vm_pu:.5f} pu",
            "Draw": f"{setpoints.p_mw:.4f} MW, {setpoints.q_mvar:.4f} Mvar",
            "Shed load": setpoints.shedding_cause
            and f"{setpoints.shed_fraction:.2%} of every load, {setpoints.shed_mw:.4f} MW ({setpoints.shedding_cause})",
            "Disconnected load": f"{setpoints.disconnected_mw:.4f} MW" if setpoints.disconnected_mw else None,
            "Load scale": setpoints.load_scale and f"{setpoints.load_scale:.4f}, from the measured head power",
        }
    )
    if setpoints.ders:
        click.echo()
        rows = [[der.element, der.p_kw, der.q_kvar, der.price_per_mwh, der.price_per_mvarh] for der in setpoints.ders]
        print_table(["DER", "P (kW)", "Q (kvar)", "Price ($/MWh)", "Reactive ($/Mvarh)"], rows)
    if setpoints.devices:
        click.echo()
        print_table(["Device", "Setting"], [[device.element, device.setting] for device in setpoints.devices])
