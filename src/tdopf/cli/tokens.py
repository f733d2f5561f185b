"""``tdopf token``: the access tokens. ``tdopf changes``: what their holders have changed."""

import re
import textwrap
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

import click

from tdopf.cli.connection import pass_client
from tdopf.cli.output import print_json
from tdopf.cli.parameters import INPUT_FILE, Duration
from tdopf.cli.terminal import print_table
from tdopf.model.errors import InputError
from tdopf.model.forecast_time import format_time

if TYPE_CHECKING:
    from tdopf.api.tokens import TokenGrant
    from tdopf.api.types import TokenScope
    from tdopf.client import Client

_DETAILS_WIDTH = 80


@click.group("token")
def command() -> None:
    """Create, list, revoke and rotate access tokens."""


@command.command("rotate")
@click.argument("scope", type=click.Choice(["read", "submit", "admin"]))
@click.option("--overlap", "overlap_seconds", type=Duration(), default="1d", help="How long earlier tokens stay valid.")
@click.option("--no-overlap", "revokes_now", is_flag=True, help="Revoke the earlier tokens at once, as after a leak.")
@pass_client
def rotate_token(
    client: "Client", scope: "TokenScope", overlap_seconds: float, revokes_now: bool, as_json: bool
) -> None:
    """Replace one of the cluster's own three tokens on every gateway, and print the new one."""
    overlap_seconds = 0.0 if revokes_now else overlap_seconds
    token = client.rotate_token(scope, overlap_seconds=overlap_seconds)
    if as_json:
        print_json({"scope": scope, "token": token, "overlap_seconds": overlap_seconds})
    else:
        click.echo(token)


@command.command("create")
@click.argument("name", required=False)
@click.option("--allow", "actions", metavar="ACTIONS", multiple=True, help="Of read,contribute,study,submit,admin.")
@click.option("--grid", "grids", metavar="NAME", multiple=True, help="Only this grid; repeatable.")
@click.option("--feeder", "feeders", metavar="NAME", multiple=True, help="Only this feeder; repeatable.")
@click.option("--from", "file", type=INPUT_FILE, help="A table of many, with the columns name, allow, grid and feeder.")
@pass_client
def create_tokens(
    client: "Client",
    name: str | None,
    actions: tuple[str, ...],
    grids: tuple[str, ...],
    feeders: tuple[str, ...],
    file: Path | None,
    as_json: bool,
) -> None:
    """Create the token NAME and print it, or those of a table and print them as CSV. They are shown only once."""
    if file and not (name or actions or grids or feeders):
        grants = _read_grants(file)
    elif name and actions and not file:
        grants = [_create_grant(name, actions, grids, feeders)]
    else:
        raise click.UsageError("give either NAME and --allow, or --from alone")
    tokens = client.create_tokens(grants)
    if as_json:
        replies = [{"name": each, "token": token} for each, token in tokens.items()]
        print_json(replies if file else replies[0])
    else:
        click.echo(tokens[name] if name else "\n".join(["name,token", *map(",".join, tokens.items())]))


@command.command("list")
@pass_client
def list_tokens(client: "Client", as_json: bool) -> None:
    """List the valid named tokens."""
    tokens = client.list_tokens()
    if as_json:
        print_json(tokens)
        return
    rows = [
        [
            each.name,
            *(",".join(names) or "all" for names in (each.actions, each.grids, each.feeders)),
            format_time(each.created_at.replace(microsecond=0)),
            each.created_by,
        ]
        for each in tokens
    ]
    print_table(["Name", "Actions", "Grids", "Feeders", "Created", "By"], rows)


@command.command("revoke")
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@pass_client
def revoke_tokens(client: "Client", names: tuple[str, ...], as_json: bool) -> None:
    """Revoke named tokens on every gateway."""
    client.revoke_tokens(*names)
    if as_json:
        print_json({"revoked": names})
    else:
        click.echo(f"Revoked {', '.join(names)}")


@click.command("changes")
@click.option("--before", metavar="ID", help="Start after this change, the last one of the previous page.")
@click.option("--limit", type=click.IntRange(min=1), default=20, help="The largest count of changes.")
@pass_client
def list_changes(client: "Client", before: str | None, limit: int, as_json: bool) -> None:
    """List who changed grids, policies and tokens, withdrew cases or cancelled batches, newest first."""
    changes = client.list_changes(before=before, limit=limit)
    if as_json:
        print_json(changes)
        return
    rows = [
        [
            format_time(each.made_at.replace(microsecond=0)),
            each.made_by,
            each.action,
            each.grid,
            textwrap.shorten(each.details, _DETAILS_WIDTH),
            each.change_id,
        ]
        for each in changes
    ]
    print_table(["Time", "Token", "Action", "Grid", "Details", "ID"], rows)


def _create_grant(name: str, actions: Sequence[str], grids: Sequence[str], feeders: Sequence[str]) -> "TokenGrant":
    import msgspec

    from tdopf.api.tokens import TokenGrant

    fields = {"actions": re.findall(r"[^,;\s]+", ",".join(actions).lower()), "grids": grids, "feeders": feeders}
    try:
        return msgspec.convert({"name": name} | fields, TokenGrant)
    except msgspec.ValidationError as error:
        raise InputError(f"token {name!r} is invalid: {error}") from error


def _read_grants(path: Path) -> list["TokenGrant"]:
    """Rows of one name are one token. A misread row or column could remove a limit, so it is an error."""
    from tdopf.formats.tables.reader import Column, parse_table, read_file

    columns = [Column("name", required=True), Column("allow", required=True), Column("grid"), Column("feeder")]
    table = parse_table(read_file(path), str(path), columns)
    if table.warnings:
        raise InputError(*table.warnings)
    rows_by_name: dict[str, list[dict[str, str]]] = {}
    for index, row in enumerate(table.to_records()):
        if not (row["name"] and row["allow"]):
            raise InputError(f"{table.describe_row(index)}: name and allow must not be empty")
        rows_by_name.setdefault(row["name"], []).append(row)
    grants = []
    for name, rows in rows_by_name.items():
        lists = [
            list(dict.fromkeys(filter(None, (row.get(key) for row in rows)))) for key in ("allow", "grid", "feeder")
        ]
        if len(rows) > 1 and (len(lists[0]) > 1 or (len(lists[1]) > 1 and lists[2])):
            raise InputError(f"{path}: the rows of token {name!r} may differ only in feeder, or else only in grid")
        grants.append(_create_grant(name, *lists))
    return grants
