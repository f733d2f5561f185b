"""Locating the etcd executable: ``TDOPF_ETCD``, else ``PATH``, else a pinned conda-forge build cached per user."""

import asyncio
import fcntl
import os
import platform
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tdopf.filesystem.disk_cache import get_user_cache_directory
from tdopf.model.errors import InputError

_CONDA_VERSION = "3.4.16"
_CONDA_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
_INSTALL_ADVICE = "install etcd 3.4 or later on PATH, or set TDOPF_ETCD to its executable"


def find_etcd() -> Path:
    """Return the etcd executable, downloading it on first use if the machine has none."""
    if setting := os.environ.get("TDOPF_ETCD"):
        if not (executable := shutil.which(setting)):
            raise InputError(f"TDOPF_ETCD={setting!r} is not an executable file")
        return Path(executable).absolute()
    if executable := shutil.which("etcd"):
        return Path(executable).absolute()
    cache_directory = get_user_cache_directory()
    cache_directory.mkdir(parents=True, exist_ok=True)
    cached_path = cache_directory / f"etcd-{_CONDA_VERSION}" / "etcd"
    with (cache_directory / "etcd.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not cached_path.exists():
            _download_etcd(cached_path)
    return cached_path


def _download_etcd(destination: Path) -> None:
    if (sys.platform, platform.machine()) != ("linux", "x86_64"):
        raise InputError(f"conda-forge has no etcd for {sys.platform} {platform.machine()}: {_INSTALL_ADVICE}")
    destination.parent.mkdir(exist_ok=True)
    # A child process keeps rattler's native threads and memory out of the long-lived supervisor.
    result = subprocess.run([sys.executable, "-m", __name__, destination], capture_output=True, text=True)
    if not destination.exists():
        reason = result.stderr.strip().rpartition("\n")[2]
        raise InputError(f"could not download etcd from conda-forge ({reason}): {_INSTALL_ADVICE}")


async def _install_package(destination: Path) -> None:
    import rattler

    records = await rattler.solve(["conda-forge"], [f"etcd =={_CONDA_VERSION}"], platforms=["linux-64", "noarch"])
    digests = [record.sha256 and record.sha256.hex() for record in records]
    if digests != [_CONDA_SHA256]:
        raise ValueError(f"expected one package with SHA-256 {_CONDA_SHA256}, got {digests}")
    with tempfile.TemporaryDirectory(dir=destination.parent) as name:
        prefix = Path(name, "prefix")
        await rattler.install(records, prefix, cache_dir=Path(name, "packages"), show_progress=False)
        (prefix / "bin" / "etcd").replace(destination)


if __name__ == "__main__":
    asyncio.run(_install_package(Path(sys.argv[1])))
