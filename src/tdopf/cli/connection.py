"""The options that connect a command to a cluster."""

from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

import click

from tdopf.cli.output import CommandError, ExitStatus, json_option


def pass_client(function: Callable[..., None]) -> Callable[..., None]:
    """Add the connection options and ``--json``, pass a Client as the first argument, and report its errors."""

    @click.option("--url", envvar="TDOPF_URL", show_envvar=True, required=True, help="Gateway URLs, comma-separated.")
    @click.option("--token", envvar="TDOPF_TOKEN", show_envvar=True, required=True, help="Access token.")
    @click.option(
        "--ca-file",
        envvar="TDOPF_CA_FILE",
        show_envvar=True,
        type=click.Path(exists=True, dir_okay=False, path_type=Path),
        help="The certificate authority of HTTPS gateways.",
    )
    @json_option
    @wraps(function)
    def run_command(url: str, token: str, ca_file: Path | None, **arguments: Any) -> None:
        from tdopf.api.errors import NoResultError, ServiceError, UnavailableError
        from tdopf.client import Client

        try:
            with Client(url, token, ca_file=ca_file) as client:
                function(client, **arguments)
        except ServiceError as error:
            is_refusal = type(error) not in (ServiceError, UnavailableError, NoResultError)
            raise CommandError(str(error), ExitStatus.BAD_INPUT if is_refusal else ExitStatus.FAILED) from error

    return run_command
