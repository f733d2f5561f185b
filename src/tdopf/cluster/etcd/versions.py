"""Which etcd versions are supported, and which of them can open a member's data."""

import mmap
import re
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

from tdopf.cluster.etcd.database import read_cluster_version
from tdopf.cluster.etcd.directories import get_database_path
from tdopf.filesystem.durability import write_durably

# By minor version, the first patch with the fixes of stale linearizable reads, on which the order of `latest` depends.
_FIRST_SUPPORTED_PATCHES = {(3, 5): 28, (3, 6): 9, (3, 7): 0}
_TESTED_MINOR_VERSION = (3, 5)
SUPPORTED_VERSIONS = "3.5.28 or later, 3.6.9 or later, or 3.7"
INSTALL_ADVICE = f"install etcd 3.5.28 or a later 3.5 on PATH, or set TDOPF_ETCD to an etcd {SUPPORTED_VERSIONS}"
_VERSION_FILE_NAME = "etcd-version"
_VERSION_PATTERN = rb"(3\.[4-9]\.0)"


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    @classmethod
    def parse(cls, text: str) -> Self:
        """Return the first version in ``text``."""
        if not (match := re.search(r"(\d+)\.(\d+)\.(\d+)", text)):
            raise ValueError(f"no version in {text[:200]!r}")
        return cls(*map(int, match.groups()))

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}.{self.patch}"

    @property
    def is_supported(self) -> bool:
        first_patch = _FIRST_SUPPORTED_PATCHES.get((self.major, self.minor))
        return first_patch is not None and self.patch >= first_patch

    @property
    def is_tested(self) -> bool:
        return self.is_supported and self[:2] == _TESTED_MINOR_VERSION

    @property
    def has_stale_reads(self) -> bool:
        return not self.is_supported and self[:2] <= max(_FIRST_SUPPORTED_PATCHES)

    def can_open(self, data_version: "EtcdVersion | None") -> bool:
        """etcd upgrades by one minor version at a time, and does not downgrade."""
        if data_version is None:
            return True
        return self.major == data_version.major and self.minor - data_version.minor in (0, 1)


def compute_data_version(executable_version: EtcdVersion, cluster_version: EtcdVersion | None) -> EtcdVersion:
    """A member's data keeps the cluster's version until every member runs a newer minor version."""
    return cluster_version if cluster_version and cluster_version[:2] < executable_version[:2] else executable_version


def record_data_version(data_directory: Path, version: EtcdVersion) -> None:
    write_durably(data_directory / _VERSION_FILE_NAME, _encode_version_record(version))


def _encode_version_record(version: EtcdVersion) -> bytes:
    return f"{version} {zlib.crc32(str(version).encode()):08x}\n".encode()


def has_version_record(data_directory: Path) -> bool:
    return (data_directory / _VERSION_FILE_NAME).exists()


def read_data_version(data_directory: Path) -> EtcdVersion | None:
    """Return the version of the data in ``data_directory``, or None if it holds none."""
    record_path, database_path = data_directory / _VERSION_FILE_NAME, get_database_path(data_directory)
    version = None
    with suppress(FileNotFoundError, ValueError):  # A corrupt record must not keep the member from rejoining.
        record = record_path.read_bytes()
        if record == _encode_version_record(version := EtcdVersion.parse(record.decode())):
            return version
    if not database_path.exists() or not database_path.stat().st_size:
        return None
    # Directory versions 1 to 3 have no record with a checksum.
    if re.fullmatch(_VERSION_PATTERN, stored_text := read_cluster_version(data_directory)):
        return EtcdVersion.parse(stored_text.decode())
    # The database's tree is damaged. etcd stores this key next to its value; a freed page may hold an older one.
    with database_path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as database:
        texts = re.findall(b"clusterVersion" + _VERSION_PATTERN, database)
    found = {EtcdVersion.parse(text.decode()) for text in texts}
    # A client's text can match too, so a version that the record confirms takes precedence.
    confirmed = {each for each in found if version and each[:2] == version[:2]}
    return max(confirmed or found, default=None)
