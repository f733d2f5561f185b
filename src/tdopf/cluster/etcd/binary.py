"""Choosing the etcd executable: ``TDOPF_ETCD``, else the newest on ``PATH`` or a pinned conda-forge build."""

import asyncio
import fcntl
import logging
import os
import platform
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

from tdopf.cluster.etcd.versions import SUPPORTED_VERSIONS, EtcdVersion
from tdopf.filesystem.cache_directory import get_user_cache_directory
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

_CONDA_VERSION = EtcdVersion(3, 4, 16)  # The newest that conda-forge has.
_CONDA_SHA256 = "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"
_INSTALL_ADVICE = f"install etcd {SUPPORTED_VERSIONS} on PATH, or set TDOPF_ETCD to its executable"
_VERSION_TIMEOUT_SECONDS = 60.0


class EtcdBinary(NamedTuple):
    version: EtcdVersion
    path: Path


def find_etcd(data_version: EtcdVersion | None = None) -> EtcdBinary:
    """Return the newest executable that can open data of ``data_version``. If there is none, download one."""
    setting = os.environ.get("TDOPF_ETCD")
    if setting and not shutil.which(setting):
        raise InputError(f"TDOPF_ETCD={setting!r} is not an executable file")
    binaries = [_inspect_executable(shutil.which(setting) or setting)] if setting else _list_installed_binaries()
    if usable := [binary for binary in binaries if binary.version.can_open(data_version)]:
        return max(usable, key=lambda binary: binary.version)
    if not setting and _CONDA_VERSION.can_open(data_version):
        return EtcdBinary(_CONDA_VERSION, _get_downloaded_path())
    found = ", ".join(f"{binary.version} at {binary.path}" for binary in binaries) or "none"
    if data_version is None:
        raise InputError(f"etcd {found} is too old: {_INSTALL_ADVICE}")
    major, minor, _ = data_version
    raise InputError(
        f"data of etcd {major}.{minor} needs etcd {major}.{minor} or {major}.{minor + 1}, on PATH or in TDOPF_ETCD; "
        f"found {found}"
    )


def _list_installed_binaries() -> list[EtcdBinary]:
    binaries = []
    for executable in dict.fromkeys(shutil.which("etcd", path=directory) for directory in os.get_exec_path()):
        try:
            binaries += [_inspect_executable(executable)] if executable else []
        except InputError as error:
            logger.warning("ignoring an etcd executable", extra={"error": str(error)})
    return binaries


def _inspect_executable(executable: str) -> EtcdBinary:
    try:
        command = [executable, "--version"]
        output = subprocess.check_output(command, stderr=subprocess.STDOUT, env={}, timeout=_VERSION_TIMEOUT_SECONDS)
        version = EtcdVersion.parse(output.decode(errors="replace").partition("etcd Version:")[2].partition("\n")[0])
    except (OSError, subprocess.SubprocessError, ValueError) as error:
        raise InputError(f"`{executable} --version` does not print an etcd version: {error}") from error
    return EtcdBinary(version, Path(executable).absolute())


def _get_downloaded_path() -> Path:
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
