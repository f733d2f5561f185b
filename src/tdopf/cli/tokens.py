"""``tdopf token``: rotation of the access tokens."""

from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import print_json
from tdopf.cli.parameters import Duration

if TYPE_CHECKING:
    from tdopf.api.types import TokenScope
    from tdopf.client import Client


@click.group("token")
def command() -> None:
    """Rotate the access tokens."""


@command.command("rotate")
@click.argument("scope", type=click.Choice(["read", "submit", "admin"]))
@click.option("--overlap", "overlap_seconds", type=Duration(), default="1d", help="How long earlier tokens stay valid.")
@click.option("--no-overlap", "revokes_now", is_flag=True, help="Revoke the earlier tokens at once, as after a leak.")
@pass_client
def rotate_token(
    client: "Client", scope: "TokenScope", overlap_seconds: float, revokes_now: bool, as_json: bool
) -> None:
    """Replace one token on every gateway, and print the new one."""
    overlap_seconds = 0.0 if revokes_now else overlap_seconds
    token = client.rotate_token(scope, overlap_seconds=overlap_seconds)
    if as_json:
        print_json({"scope": scope, "token": token, "overlap_seconds": overlap_seconds})
    else:
        click.echo(token)
