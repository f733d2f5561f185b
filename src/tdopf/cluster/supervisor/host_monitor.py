"""A supervisor's part in finding slow hosts, and in moving etcd's leadership away from them."""

import asyncio
import math

import psutil

from tdopf.cluster.etcd.member_client import MemberClient
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_host_votes import GET_SLOW_HOST_VOTES
from tdopf.cluster.supervisor.disk_sampler import DiskSampler
from tdopf.cluster.supervisor.etcd_leadership import YIELD_ETCD_LEADERSHIP, EtcdLeadershipMover
from tdopf.cluster.supervisor.host_observer import ECHO_DATA, PING_HOST, HostObserver, PingReply
from tdopf.cluster.transport.server import Handlers
from tdopf.cluster.transport.tasks import run_until_first_completes

_MIN_DISK_INTERVAL_SECONDS = 0.2
_DISK_INTERVAL_FRACTION = 0.8  # Of a ping's interval. Several observers then share one sample.


class HostMonitor:
    def __init__(self, context: ClusterContext, host_name: str) -> None:
        self._loop = asyncio.get_running_loop()
        client = MemberClient(context.directory.create_tls_context(server_side=False))
        self.close = client.close
        self._disk = DiskSampler(context, host_name, client)
        self._observer = HostObserver(context, host_name)
        self._mover = EtcdLeadershipMover(context, host_name, client)
        self._disk_sample_time = -math.inf
        self._needs_disk_sample = asyncio.Event()

    def get_handlers(self) -> Handlers:
        return {
            PING_HOST: self._answer_ping,
            ECHO_DATA: lambda data: data,
            GET_SLOW_HOST_VOTES: self._observer.get_votes,
            YIELD_ETCD_LEADERSHIP: self._mover.yield_leadership,
        }

    async def monitor_hosts(self) -> None:
        """Run until cancelled."""
        await run_until_first_completes(
            self._observer.observe_hosts(),
            self._sample_disk(),
            self._mover.request_leadership_forever(self._observer.wait_for_vote),
            self._mover.leave_leadership_as_witness(),
        )

    def _answer_ping(self, interval_seconds: float) -> PingReply:
        """Pings drive the samples of the disk, so that all hosts' samples are of the same period."""
        min_age_seconds = max(_DISK_INTERVAL_FRACTION * interval_seconds, _MIN_DISK_INTERVAL_SECONDS)
        if self._loop.time() - self._disk_sample_time > min_age_seconds:
            self._needs_disk_sample.set()
        counters = [each for name, each in psutil.net_io_counters(pernic=True, nowrap=False).items() if name != "lo"]
        received_bytes = max((each.bytes_recv for each in counters), default=0)
        return PingReply(
            self._disk.get_samples(), received_bytes, max((each.bytes_sent for each in counters), default=0)
        )

    async def _sample_disk(self) -> None:
        while await self._needs_disk_sample.wait():
            self._disk_sample_time = self._loop.time()
            await self._disk.take_samples()
            self._needs_disk_sample.clear()
