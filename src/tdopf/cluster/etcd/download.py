"""The default etcd: Debian's build, pinned by its SHA-256. See journal/decisions/etcd-repair.md."""

import fcntl
import hashlib
import io
import platform
import sys
import tarfile
from http.client import HTTPException
from pathlib import Path
from typing import NamedTuple
from urllib.request import urlopen

from tdopf.cluster.etcd.versions import INSTALL_ADVICE, EtcdVersion
from tdopf.filesystem.cache_directory import get_user_cache_directory
from tdopf.filesystem.durability import write_durably
from tdopf.model.errors import InputError


class Package(NamedTuple):
    sha256: str
    urls: tuple[str, ...]


DEFAULT_VERSION = EtcdVersion(3, 5, 30)
# Debian's mirrors drop a superseded package. Its snapshot archive keeps every file, under the file's SHA-1.
_PACKAGES = {
    ("linux", "x86_64"): Package(
        "11a4f7e350c5020b83edff5160a6063d4e56ac9cd014d21ce8916378bf96de79",
        (
            "https://deb.debian.org/debian/pool/main/e/etcd/etcd-server_3.5.30-2_amd64.deb",
            "https://snapshot.debian.org/file/41c3090b75e8d0083098beccecad2e2b18764770",
        ),
    ),
    ("linux", "aarch64"): Package(
        "c9f0208925c51d44ba026367930c67a1fd2bef12d162e8b99d249f42242f7100",
        (
            "https://deb.debian.org/debian/pool/main/e/etcd/etcd-server_3.5.30-2_arm64.deb",
            "https://snapshot.debian.org/file/e9f96b4edf05de2c2dc16ae6a701038f89b97623",
        ),
    ),
}
_TIMEOUT_SECONDS = 60.0
_AR_MAGIC_BYTES, _AR_HEADER_BYTES, _AR_SIZE_FIELD = 8, 60, slice(48, 58)


def get_default_executable() -> Path:
    """Return the path of the default etcd in the user's cache directory. The first call downloads it."""
    path = get_user_cache_directory() / f"etcd-{DEFAULT_VERSION}" / "etcd"
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            if not (package := _PACKAGES.get((sys.platform, platform.machine()))):
                raise InputError(f"there is no default etcd for {sys.platform} {platform.machine()}: {INSTALL_ADVICE}")
            temporary_path = path.with_suffix(".download")
            write_durably(temporary_path, _extract_executable(_download_package(package)))
            temporary_path.chmod(0o755)
            temporary_path.replace(path)
    return path


def _download_package(package: Package) -> bytes:
    failures = []
    for url in package.urls:
        try:
            with urlopen(url, timeout=_TIMEOUT_SECONDS) as response:
                data = response.read()
        except (OSError, HTTPException) as error:
            failures.append(f"{url}: {error}")
            continue
        if (digest := hashlib.sha256(data).hexdigest()) == package.sha256:
            return data
        failures.append(f"{url}: expected SHA-256 {package.sha256}, got {digest}")
    raise InputError(f"could not download etcd ({'; '.join(failures)}): {INSTALL_ADVICE}")


def _extract_executable(package_data: bytes) -> bytes:
    """A Debian package is an ``ar`` archive, whose last member is a tar archive of the installed files."""
    archive, member_data = io.BytesIO(package_data[_AR_MAGIC_BYTES:]), b""
    while header := archive.read(_AR_HEADER_BYTES):
        member_data = archive.read(int(header[_AR_SIZE_FIELD]))
        archive.read(len(member_data) % 2)
    with tarfile.open(fileobj=io.BytesIO(member_data)) as files:
        executable = files.extractfile("./usr/bin/etcd")
        assert executable is not None
        return executable.read()
