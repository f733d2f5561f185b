"""Times the fsyncs of this host: one of the supervisor's own, and those that its etcd members have made."""

import asyncio
import math
import os
import re
import tempfile
import time
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from tdopf.cluster.config.schema import NodeConfig, Role
from tdopf.cluster.etcd.evidence import LogFingerprint, read_log_fingerprint
from tdopf.cluster.etcd.member_client import MemberClient
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.etcd.process import get_data_directory
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_hosts import MAX_SAMPLE_COUNT, Cause

_PROBE_TIMEOUT_SECONDS = 1.0  # A longer fsync gives one sample per timeout, so a frozen disk is slow too.
_LOG_SAMPLE_LIFETIME_SECONDS = 15.0  # An idle member makes no fsync that could show its recovery.
_BUCKET_PATTERN = re.compile(r'^etcd_disk_wal_fsync_duration_seconds_bucket\{le="(.+)"\} (.+)$', re.MULTILINE)

Histogram = Mapping[float, float]  # The count of all fsyncs of at most each duration.


def list_new_fsyncs(earlier: Histogram, later: Histogram) -> list[float]:
    """Return a lower bound of the shortest fsync between two readings, once for each fsync. None after a restart."""
    counts = {bound: count - earlier.get(bound, math.inf) for bound, count in later.items()}
    if min(counts.values(), default=-1) < 0:
        return []
    lower_bound = max((bound for bound, count in counts.items() if not count), default=0.0)
    return [lower_bound] * min(int(max(counts.values())), MAX_SAMPLE_COUNT)


class DiskSampler:
    def __init__(self, context: ClusterContext, host_name: str, client: MemberClient) -> None:
        self._context = context
        self._host_name = host_name
        self._client = client
        self._probe: tuple[asyncio.Future[float], float] | None = None  # The last one, and its start time.
        self._probe_samples: deque[float] = deque(maxlen=MAX_SAMPLE_COUNT)
        self._log_samples: deque[float] = deque(maxlen=MAX_SAMPLE_COUNT)
        self._log_sample_time = -math.inf
        self._log_reading: tuple[LogFingerprint, Histogram] = ([], {})

    def get_samples(self) -> dict[Cause, list[float]]:
        if time.monotonic() - self._log_sample_time > _LOG_SAMPLE_LIFETIME_SECONDS:
            self._log_samples.clear()
        return {Cause.DISK: list(self._probe_samples), Cause.ETCD_LOG: list(self._log_samples)}

    async def take_samples(self) -> None:
        nodes = self._context.config.get_host_nodes(self._host_name)
        members = [node for node in nodes if node.role is Role.ETCD]
        replicas = members + [node for node in nodes if node.role is Role.STORAGE]
        await asyncio.gather(self._sample_probe(replicas), *map(self._sample_log, members[:1]))

    async def _sample_probe(self, replicas: list[NodeConfig]) -> None:
        if not replicas:  # No request waits for this host's disk.
            self._probe_samples.clear()
            return
        if self._probe is None or self._probe[0].done():
            # A node's directory may be the mount point of its own disk.
            paths = [self._context.directory.get_node_directory(node.name) for node in replicas]
            self._probe = asyncio.ensure_future(asyncio.to_thread(_time_fsyncs, paths)), time.monotonic()
        probe, start_time = self._probe
        await asyncio.wait([probe], timeout=_PROBE_TIMEOUT_SECONDS)
        self._probe_samples.append(probe.result() if probe.done() else time.monotonic() - start_time)

    async def _sample_log(self, member: NodeConfig) -> None:
        """Encoding its metrics costs etcd some milliseconds, so they are read only after a write."""
        directory = get_data_directory(self._context.directory, member.name)
        if (fingerprint := read_log_fingerprint(directory)) == self._log_reading[0]:
            return
        with suppress(EtcdUnavailableError):
            text = await self._client.read_metrics(member.address)
            histogram = {float(bound): float(count) for bound, count in _BUCKET_PATTERN.findall(text)}
            if samples := list_new_fsyncs(self._log_reading[1], histogram):
                self._log_samples.extend(samples)
                self._log_sample_time = time.monotonic()
            self._log_reading = fingerprint, histogram


def _time_fsyncs(paths: list[Path]) -> float:
    """Return the longest fsync on the file systems of ``paths``. Other checks report a full or failed disk."""
    seconds, devices = 0.0, set()
    for path in paths:
        with suppress(OSError):
            if (device := path.stat().st_dev) in devices:
                continue
            devices.add(device)
            with tempfile.TemporaryFile(dir=path, buffering=0) as file:
                file.write(b"\0")
                start_time = time.monotonic()
                os.fdatasync(file.fileno())
                seconds = max(seconds, time.monotonic() - start_time)
    return seconds
