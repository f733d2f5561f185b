"""The command line and the lifetime of one etcd process."""

import asyncio
import os
import re
import socket
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec

from tdopf.cluster.config.directory import ClusterDirectory
from tdopf.cluster.config.resolver import get_resolver_environment
from tdopf.cluster.config.schema import Address, NodeConfig
from tdopf.cluster.etcd.binary import EtcdBinary
from tdopf.cluster.etcd.membership import get_peer_url
from tdopf.cluster.etcd.recovery_plan import Assurance
from tdopf.prctl import exit_with_parent, set_timer_slack

# After each wake-up, the Go runtime's monitor thread polls at intervals of 20 microseconds. See
# journal/decisions/transport.md.
_TIMER_SLACK_SECONDS = 0.01

QUOTA_BYTES = 8 << 30

Options = dict[str, object]


class EtcdSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    heartbeat_interval_ms: Annotated[int, msgspec.Meta(gt=0)] = 100  # Raft's heartbeat interval.
    # From 5 heartbeat intervals to 50000. Raise both if round trips or fsyncs exceed 50 ms.
    election_timeout_ms: int = 500
    history_retention: str = "10m"  # A duration in `h`, `m`, `s` or `ms`. Older revisions are compacted.
    snapshot_count: Annotated[int, msgspec.Meta(gt=0)] = 10_000  # The log entries between two snapshots.
    # How long started members have to form a quorum before the recovery is repeated.
    recovery_timeout_seconds: Annotated[float, msgspec.Meta(gt=0)] = 15.0
    # A recovery of all members tolerates more damaged disks, so one that could start without some waits this long.
    absent_member_timeout_seconds: Annotated[float, msgspec.Meta(ge=0)] = 30.0
    # The longest orderly reboot that needs no operator beside a dead host, and the longest wait of `cluster resume`.
    restart_token_lifetime_seconds: Annotated[float, msgspec.Meta(gt=0, le=86400)] = 600.0
    # With this, any majority resumes by itself at once, even after a power loss. It is off because a restored disk
    # image, virtual machine or file system snapshot can then erase acknowledged writes. Turn it on only if no host is
    # ever restored in such a way. See journal/bugs/reboot-beside-a-dead-host.md.
    trust_disks: bool = False
    # How often each member's database is compared with the others'.
    corruption_check_interval_seconds: Annotated[float, msgspec.Meta(gt=0)] = 60.0

    @property
    def assurance(self) -> Assurance:
        """That of a recovery which no operator has requested."""
        return Assurance.NO_DISK_IMAGES if self.trust_disks else Assurance.NONE

    def __post_init__(self) -> None:
        if not 5 * self.heartbeat_interval_ms <= self.election_timeout_ms <= 50_000:
            raise ValueError(
                f"election_timeout_ms is {self.election_timeout_ms}; expected at least 5 times "
                f"heartbeat_interval_ms ({self.heartbeat_interval_ms}), and at most 50000"
            )
        # etcd takes a whole number of hours or a Go duration, and never compacts if that is zero.
        text = self.history_retention
        if not re.fullmatch(r"[0-9]{1,6}|([0-9]{1,6}(\.[0-9]+)?(ms|s|m|h)){1,4}", text) or not re.search("[1-9]", text):
            raise ValueError(
                f"history_retention is {text!r}; expected a positive duration in h, m, s or ms, such as 10m"
            )


def get_data_directory(directory: ClusterDirectory, member_name: str) -> Path:
    return directory.get_node_directory(member_name) / "data"


def build_common_options(directory: ClusterDirectory, binary: EtcdBinary) -> Options:
    """Return every option but the member's name, directory, addresses and peers."""
    settings = directory.get_config().get_settings("etcd", EtcdSettings)
    tls_options = {
        "cert-file": directory.certificate_path,
        "key-file": directory.key_path,
        "trusted-ca-file": directory.authority_certificate_path,
        "client-cert-auth": "true",
    }
    experimental = "experimental-" if binary.version < (3, 6, 0) else ""
    return {
        **tls_options,
        **{f"peer-{name}": value for name, value in tls_options.items()},
        # A peer is authenticated by its certificate; its source address differs from its own behind NAT.
        f"{experimental}peer-skip-client-san-verification": "true",
        "heartbeat-interval": settings.heartbeat_interval_ms,
        "election-timeout": settings.election_timeout_ms,
        "pre-vote": "true",
        # This check refuses changes for 5 s after any connection is made. The gate's only change replaces a voter
        # that does not serve, which leaves the size of a quorum as it is.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": settings.history_retention,
        "snapshot-count": settings.snapshot_count,
        # Writes are durable through the WAL. A backend commit (default: every 100 ms) blocks reads during its fsyncs.
        "backend-batch-interval": "5s",
        "quota-backend-bytes": QUOTA_BYTES,
        "max-request-bytes": 8 << 20,
        "max-txn-ops": 4096,
        "logger": "zap",
        "log-level": "warn",
    }


async def build_member_options(
    directory: ClusterDirectory, member: NodeConfig, peer_urls: Mapping[str, str], bootstrap: bool
) -> Options:
    config = directory.get_config()
    listen_host = config.get_listen_host(member)
    # etcd binds IP addresses only.
    listen_ip = listen_host if ":" in listen_host else await asyncio.to_thread(socket.gethostbyname, listen_host)
    return {
        "name": member.name,
        "data-dir": get_data_directory(directory, member.name),
        "listen-client-urls": f"https://{Address(listen_ip, member.port)}",
        "advertise-client-urls": f"https://{member.address}",
        "listen-peer-urls": get_peer_url(member, listen_ip),
        "initial-advertise-peer-urls": peer_urls[member.name],
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if bootstrap else "existing",
        "initial-cluster-token": config.cluster_id,
    }


async def check_member_ports(directory: ClusterDirectory, member: NodeConfig) -> None:
    """Raise ``OSError`` unless the stopped ``member`` can listen on its ports."""
    listen_host = directory.get_config().get_listen_host(member)
    for port in (member.port, member.peer_port):
        (await asyncio.get_running_loop().create_server(asyncio.Protocol, listen_host, port)).close()


def _configure_child_process(parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    set_timer_slack(_TIMER_SLACK_SECONDS)


@asynccontextmanager
async def run_etcd(
    binary: EtcdBinary, options: Options, log_path: Path, working_directory: Path | None = None
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run etcd for the duration of the block. SIGKILL stops it, which is safe and ends a paused process too."""
    with log_path.open("ab") as log_file:
        process = await asyncio.create_subprocess_exec(
            binary.path,
            *(f"--{name}={value}" for name, value in options.items()),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            cwd=working_directory,
            # A third less idle CPU than with 2, at the same request latency.
            env={"GOMAXPROCS": "1"} | get_resolver_environment(),
            process_group=0,
            preexec_fn=partial(_configure_child_process, os.getpid()),
        )
    try:
        yield process
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()
