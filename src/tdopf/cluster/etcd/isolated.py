"""An etcd process outside the cluster: it tests an executable, serves a directory's copy, or forces a new cluster."""

import asyncio
import hashlib
import shutil
import socket
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.schema import Address, NodeConfig
from tdopf.cluster.etcd.binary import EtcdBinary
from tdopf.cluster.etcd.database import read_applied_index
from tdopf.cluster.etcd.member_client import MemberClient
from tdopf.cluster.etcd.membership import VoterUrl, get_peer_url, parse_voter_url
from tdopf.cluster.etcd.messages import EtcdError, Get
from tdopf.cluster.etcd.process import build_common_options, get_data_directory, run_etcd
from tdopf.cluster.etcd.wal import commit_whole_log, count_used_bytes, list_segments, parse_file_index
from tdopf.filesystem.volatile_record import MEMORY_DIRECTORY

_POLL_SECONDS = 0.02
_START_TIMEOUT_SECONDS = 600.0
_PEER_URL = "unix://peer:0"  # A socket in the working directory.
_GROWTH_BYTES = 4 << 20  # Of a copy, while etcd runs on it.
_PREALLOCATED_BYTES = 64 << 20  # etcd takes this much for its next log file, if it can.


def get_scratch_directory(directory: ClusterDirectory) -> Path:
    return directory.path / "etcd-scratch"


def delete_scratch_copies(directory: ClusterDirectory) -> None:
    """Delete what a killed supervisor of ``directory`` has left."""
    for path in [get_scratch_directory(directory), *MEMORY_DIRECTORY.glob(f"{_format_prefix(directory)}*")]:
        shutil.rmtree(path, ignore_errors=True)


def _format_prefix(directory: ClusterDirectory) -> str:
    return f"tdopf-etcd-{hashlib.sha256(bytes(directory.path.resolve())).hexdigest()[:16]}-"


def _choose_parent_directory(directory: ClusterDirectory, source_directory: Path | None) -> Path:
    """A copy that does not fit on the disk goes to ``/dev/shm``, if it needs under half of the free space there."""
    if source_directory:
        snapshot_directory = source_directory / "member" / "snap"
        required_bytes = _GROWTH_BYTES + sum(path.stat().st_size for path in snapshot_directory.iterdir())
        required_bytes += sum(map(count_used_bytes, _list_needed_segments(source_directory, snapshot_directory)))
        is_disk_full = shutil.disk_usage(directory.path).free < required_bytes + _PREALLOCATED_BYTES
        if is_disk_full and 2 * required_bytes < shutil.disk_usage(MEMORY_DIRECTORY).free:
            return MEMORY_DIRECTORY
    get_scratch_directory(directory).mkdir(mode=0o700, exist_ok=True)
    return get_scratch_directory(directory)


@asynccontextmanager
async def run_isolated_etcd(
    directory: ClusterDirectory, binary: EtcdBinary, client: MemberClient, source_directory: Path | None = None
) -> AsyncIterator[Address]:
    """Yield the loopback address of a one-member cluster, which is empty or a copy of ``source_directory``."""
    parent_directory = await asyncio.to_thread(_choose_parent_directory, directory, source_directory)
    with tempfile.TemporaryDirectory(
        prefix=_format_prefix(directory), dir=parent_directory, ignore_cleanup_errors=True
    ) as name:
        if source_directory:
            await asyncio.to_thread(_copy_member_files, source_directory, Path(name, "data"))
        async with _run_sole_member(directory, binary, client, Path(name), Path(name, "data")) as address:
            yield address


async def remove_other_members(
    directory: ClusterDirectory, binary: EtcdBinary, client: MemberClient, member: NodeConfig
) -> None:
    """Make the stopped ``member`` the only voter in its own log, at its configured address. It keeps every entry."""
    data_directory = get_data_directory(directory, member.name)
    commit_whole_log(data_directory, read_applied_index(data_directory) or 0)
    with tempfile.TemporaryDirectory(dir=_choose_parent_directory(directory, None)) as name:
        async with _run_sole_member(directory, binary, client, Path(name), data_directory) as address:
            (voter,) = await client.list_members(address)
            peer_url = VoterUrl(get_peer_url(member), parse_voter_url(voter).tag)
            await client.set_peer_url(address, voter["ID"], str(peer_url))


@asynccontextmanager
async def _run_sole_member(
    directory: ClusterDirectory, binary: EtcdBinary, client: MemberClient, working_directory: Path, data_directory: Path
) -> AsyncIterator[Address]:
    options = build_common_options(directory, binary)
    if data_directory.exists():
        # It has the member's identity. With no peer certificate, the other members refuse its connections.
        options = {option: value for option, value in options.items() if not option.startswith("peer-")}
        options["force-new-cluster"] = "true"
    with socket.create_server(("127.0.0.1", 0)) as unused_socket:
        address = Address(*unused_socket.getsockname())
    options |= {
        "name": "isolated",
        "data-dir": data_directory,
        "listen-client-urls": f"https://{address}",
        "advertise-client-urls": f"https://{address}",
        "listen-peer-urls": _PEER_URL,
        "initial-advertise-peer-urls": _PEER_URL,
        "initial-cluster": f"isolated={_PEER_URL}",
    }
    log_path = working_directory / "etcd.log"
    async with run_etcd(binary, options, log_path, working_directory) as process:
        async with asyncio.timeout(_START_TIMEOUT_SECONDS):
            while not await _is_answering(client, address):
                if process.returncode is not None:
                    output = log_path.read_text(errors="replace").strip()[-500:]
                    raise EtcdError(f"{binary.path} exited with status {process.returncode}: {output}")
                await asyncio.sleep(_POLL_SECONDS)
        yield address


def _copy_member_files(source: Path, destination: Path) -> None:
    """Copy what etcd reads of the data directory ``source``. Its older log files might not fit on a full disk."""
    # The database comes first: the log must not be behind it.
    snapshot_directory = destination / "member" / "snap"
    shutil.copytree(source / "member" / "snap", snapshot_directory, ignore=shutil.ignore_patterns("*.tmp"))
    (destination / "member" / "wal").mkdir()
    for path in _list_needed_segments(source, snapshot_directory):
        with path.open("rb") as file:
            (destination / "member" / "wal" / path.name).write_bytes(file.read(count_used_bytes(path)))


def _list_needed_segments(source: Path, snapshot_directory: Path) -> list[Path]:
    # etcd starts from the second newest snapshot if the log does not record the newest yet.
    indices = sorted([0, *map(parse_file_index, snapshot_directory.glob("*.snap"))])
    return list_segments(source, from_index=indices[-2:][0])


async def _is_answering(client: MemberClient, address: Address) -> bool:
    with suppress(EtcdError):
        await client.read_ranges(address, [Get("etcd/absent")])
        return True
    return False
