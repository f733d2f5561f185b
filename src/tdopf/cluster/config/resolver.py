"""The options of the C library's resolver, which etcd uses too once they are in its environment."""

import os

# With the default of 5 s, every lookup outlasts a connection's timeout while the first name server is down. A slow
# server's reply to an earlier attempt still counts. See journal/bugs/slow-lookup-blocks-restart.md.
_DEFAULT_OPTIONS = "timeout:1 attempts:5"


def get_resolver_environment() -> dict[str, str]:
    return {"RES_OPTIONS": os.environ.get("RES_OPTIONS", _DEFAULT_OPTIONS)}
