"""Changes the code of a real cluster's nodes, so that faults and alternative designs need no branch in the product."""

import os
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

_FORK_SERVER_MODULE = "tdopf.cluster.supervisor.fork_server"


@contextmanager
def patch_nodes(switch_directory, *installers):
    """Make the nodes of each cluster that starts within the block call ``installer(switch_directory)`` first."""
    lines = ["import pathlib, pkgutil, sys", f"if {_FORK_SERVER_MODULE!r} in sys.orig_argv:"]
    for installer in installers:
        name = f"{installer.__module__}:{installer.__name__}"
        lines.append(f"    pkgutil.resolve_name({name!r})(pathlib.Path({str(switch_directory)!r}))")
    (switch_directory / "sitecustomize.py").write_text("\n".join(lines) + "\n")
    search_path = [str(switch_directory), str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH")]
    with mock.patch.dict(os.environ, PYTHONPATH=os.pathsep.join(filter(None, search_path))):
        yield


@contextmanager
def activate_switch(switch_directory, name):
    """A patch that has a switch is active while the file ``name`` exists."""
    (switch_directory / name).touch()
    try:
        yield
    finally:
        (switch_directory / name).unlink(missing_ok=True)
