"""A writable directory for compiled kernels, imported feeders and etcd, even for a user who has no home.

Numba, like tdopf, finds it through ``XDG_CACHE_HOME`` when it cannot write into the installation.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

_VARIABLE = "XDG_CACHE_HOME"
_SUBSTITUTE_NAME = f"tdopf-cache-{os.geteuid()}"


def get_user_cache_directory() -> Path:
    return _get_cache_home() / "tdopf"


def ensure_cache_home(parent: Path | None = None) -> None:
    """Unless the user's own cache is writable, use a private directory in ``parent``, by default the temporary one."""
    home = _get_cache_home()
    if _is_writable(home) and (parent is None or home.name != _SUBSTITUTE_NAME):
        return
    import tempfile  # It is slow to import, and most users never get here.

    with suppress(OSError):  # Commands that compile nothing still work without a cache.
        parent = (parent or Path(tempfile.gettempdir())).absolute()
        substitute = parent / _SUBSTITUTE_NAME
        substitute.mkdir(0o700, exist_ok=True)
        # The cache holds code that is run, so it must not be a directory that another user has prepared.
        if not is_private_directory(substitute):
            substitute = Path(tempfile.mkdtemp(dir=parent), _SUBSTITUTE_NAME)
        os.environ[_VARIABLE] = str(substitute)


def is_private_directory(path: Path) -> bool:
    """Return whether ``path`` is a directory, not a link, that only this user can access."""
    try:
        status = path.lstat()
    except OSError:
        return False
    return status.st_uid == os.geteuid() and stat.S_ISDIR(status.st_mode) and not status.st_mode & 0o077


def _get_cache_home() -> Path:
    # Path.home raises for a user without an entry in the password database; this leaves a relative path.
    return Path(os.environ.get(_VARIABLE) or os.path.expanduser("~/.cache"))  # noqa: PTH111


def _is_writable(directory: Path) -> bool:
    """Return whether ``directory`` can be written to, after creating it if necessary."""
    existing = next((path for path in (directory, *directory.parents) if os.access(path, os.F_OK)), directory)
    return directory.parts[:1] != ("~",) and existing.is_dir() and os.access(existing, os.W_OK | os.X_OK)
