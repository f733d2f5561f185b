"""The commands that a token limited to feeders can use."""

from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import print_json
from tdopf.cli.parameters import time_option
from tdopf.cli.summaries import describe_staleness, print_freshness
from tdopf.cli.terminal import print_fields, print_table

if TYPE_CHECKING:
    from tdopf.api.types import FeederSetpoints, VoltageProfile
    from tdopf.client import Client


@click.command("feeder")
@click.argument("grid")
@click.argument("feeder")
@time_option
@click.option("--voltages", is_flag=True, help="Show the node voltages instead of the setpoints.")
@pass_client
def show_feeder(client: "Client", grid: str, feeder: str, time: str, voltages: bool, as_json: bool) -> None:
    """Show the setpoints of one FEEDER, without downloading the whole result."""
    if as_json:
        print_json((client.get_voltage_profile if voltages else client.get_feeder_setpoints)(grid, feeder, time))
    elif voltages:
        _print_voltages(client.get_voltage_profile(grid, feeder, time))
    else:
        _print_setpoints(client.get_feeder_setpoints(grid, feeder, time))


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
            "Bus": f"{setpoints.bus} at {setpoints.vm_pu:.5f} pu",
            "Draw": f"{setpoints.p_mw:.4f} MW, {setpoints.q_mvar:.4f} Mvar",
            "Shed load": setpoints.shedding_cause
            and f"{setpoints.shed_fraction:.2%} of every load, {setpoints.shed_mw:.4f} MW ({setpoints.shedding_cause})",
        }
    )
    if setpoints.ders:
        click.echo()
        rows = [[der.element, der.p_kw, der.q_kvar, der.price_per_mwh, der.price_per_mvarh] for der in setpoints.ders]
        print_table(["DER", "P (kW)", "Q (kvar)", "Price ($/MWh)", "Reactive ($/Mvarh)"], rows)
    if setpoints.devices:
        click.echo()
        print_table(["Device", "Setting"], [[device.element, device.setting] for device in setpoints.devices])
