"""Choosing the etcd executable: ``TDOPF_ETCD``, else the newest tested one on ``PATH``, else the default."""

import logging
import os
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

from tdopf.cluster.etcd.download import DEFAULT_VERSION, get_default_executable
from tdopf.cluster.etcd.versions import INSTALL_ADVICE, EtcdVersion
from tdopf.model.errors import InputError

logger = logging.getLogger(__name__)

_VERSION_TIMEOUT_SECONDS = 60.0


class EtcdBinary(NamedTuple):
    version: EtcdVersion
    path: Path


def find_etcd(data_version: EtcdVersion | None = None) -> EtcdBinary:
    """Return the newest executable that can open data of ``data_version``. If there is none, download one.

    A version that is newer than the tested one runs only if ``TDOPF_ETCD`` names it.
    """
    setting = os.environ.get("TDOPF_ETCD")
    if setting and not shutil.which(setting):
        raise InputError(f"TDOPF_ETCD={setting!r} is not an executable file")
    binaries = [_inspect_executable(shutil.which(setting) or setting)] if setting else _list_installed_binaries()
    if setting and binaries[0].version.has_stale_reads:
        raise InputError(
            f"TDOPF_ETCD={setting!r} is etcd {binaries[0].version}, which can answer a read with outdated data: "
            + INSTALL_ADVICE
        )
    candidates = [binary for binary in binaries if setting or binary.version.is_tested]
    if usable := [binary for binary in candidates if binary.version.can_open(data_version)]:
        return max(usable, key=lambda binary: binary.version)
    if not setting and DEFAULT_VERSION.can_open(data_version):
        executable = str(get_default_executable())
        try:
            return _inspect_executable(executable)
        except InputError as error:
            raise InputError(f"{error} It needs glibc 2.34 or later: {INSTALL_ADVICE}") from error
    found = ", ".join(f"{binary.version} at {binary.path}" for binary in binaries) or "none"
    assert data_version is not None
    major, minor, _ = data_version
    raise InputError(
        f"data of etcd {major}.{minor} needs etcd {major}.{minor} or {major}.{minor + 1}; found {found}: "
        + INSTALL_ADVICE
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
