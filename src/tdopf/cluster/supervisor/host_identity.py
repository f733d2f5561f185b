"""Decides whether this machine is its host, whose files a former machine or a successor may have too.

A machine can resolve the host's address to itself, so it also asks the etcd members' hosts which supervisor they reach
there. Their replies renew its ``HostLease``. docs/etcd-safety.md has the argument.
"""

import asyncio
import uuid
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing
from math import inf

from tdopf.cluster.config.schema import Address, Role, compute_majority
from tdopf.cluster.etcd.host_lease import EXCLUSION_SECONDS, LEASE_SECONDS, HostLease, read_lease_clock
from tdopf.cluster.runtime.clock_history import read_boot_id
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.supervisor.config_exchange import PROBE_TIMEOUT_SECONDS
from tdopf.cluster.supervisor.messages import GET_INSTANCE_ID, RENEW_HOST_LEASE, InstanceId, LeaseReply, LeaseRequest
from tdopf.cluster.transport.client import RpcClient
from tdopf.cluster.transport.method import RpcError, is_remote_error
from tdopf.cluster.transport.server import Handlers
from tdopf.cluster.transport.tasks import BackgroundTasks

REPLICA_ROLES = (Role.ETCD, Role.STORAGE)

_CHECK_INTERVAL_SECONDS = 1.0
_REQUEST_TIMEOUT_SECONDS = PROBE_TIMEOUT_SECONDS + 1.0


class HostIdentity:
    def __init__(self, context: ClusterContext, host_name: str, clear_disk_evidence: Callable[[], None]) -> None:
        self._context = context
        self._clear_disk_evidence = clear_disk_evidence
        status = context.directory.path.stat()
        self._instance = InstanceId(host_name, f"{read_boot_id()}/{status.st_dev}/{status.st_ino}", uuid.uuid4().hex)
        self._tls_context = context.directory.create_tls_context(server_side=False)
        # The time of this supervisor's last grant, by host name and machine ID.
        self._grant_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
        # The start times of the newest check that has finished, and of the newest that has renewed the lease.
        self._check_time = self._renewal_time = -inf
        self.lease = HostLease()
        self.is_replaced = False  # Another supervisor has answered at the host's address since the last renewal.
        self.is_unreachable = False  # The lease has ended, and a majority reaches no supervisor of the host.

    def get_handlers(self) -> Handlers:
        return {GET_INSTANCE_ID: lambda _: self._instance, RENEW_HOST_LEASE: self._grant_lease}

    async def check_address_periodically(self) -> None:
        """The checks overlap, so a host that does not answer does not lengthen their interval."""
        checks = BackgroundTasks()
        try:
            while True:
                checks.start(self.check_address())
                await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
        finally:
            await checks.cancel_all()

    async def check_address(self) -> bool:
        """Return whether this supervisor answers at the host's address, and no other host contradicts that."""
        config, host_name, start_time = self._context.config, self._instance.host_name, read_lease_clock()
        address = next((host.address for host in config.hosts if host.name == host_name), None)
        if address is None or (instance := await self._fetch_instance_id(address)) is None:
            return False
        members = config.get_nodes(Role.ETCD)
        peers = [config.get_host(member.host).address for member in members if member.host != host_name]
        majority = compute_majority(len(members))
        required_count = majority - (len(members) - len(peers))
        if instance != self._instance:
            self.is_replaced, self.lease.expiry_time, self._check_time = True, -inf, read_lease_clock()
        elif not any(node.role in REPLICA_ROLES for node in config.get_host_nodes(host_name)):
            self.is_replaced, self.is_unreachable, self.lease.expiry_time = False, False, -inf
        elif not peers or required_count <= 0:
            self.is_replaced, self.is_unreachable, self.lease.expiry_time = False, False, inf
        else:
            request = LeaseRequest(self._instance, config.revision, address.host, address.port)
            replies = await asyncio.gather(*(self._request_lease(peer, request) for peer in peers))
            if start_time > self._check_time:
                self._apply_replies(list(filter(None, replies)), start_time, required_count, majority)
        return not (self.is_replaced or self.is_unreachable)

    def _apply_replies(self, replies: list[LeaseReply], start_time: float, required_count: int, majority: int) -> None:
        now, self._check_time = read_lease_clock(), start_time
        instances = [reply.instance for reply in replies]
        other_grant_age = min((reply.other_grant_age_seconds for reply in replies), default=inf)
        if now - other_grant_age > self._renewal_time:
            self._clear_disk_evidence()  # Another machine may have acknowledged writes as this host's member.
        if set(instances) - {None, self._instance}:
            self.is_replaced, self.lease.expiry_time = True, -inf
        elif instances.count(self._instance) >= required_count and other_grant_age > EXCLUSION_SECONDS:
            self.is_replaced, self._renewal_time, self.lease.expiry_time = False, start_time, start_time + LEASE_SECONDS
        else:  # A lease without an end is from a configuration in which this host had a majority of the members.
            self.lease.expiry_time = min(self.lease.expiry_time, start_time + LEASE_SECONDS)
        has_stalled = now - start_time > PROBE_TIMEOUT_SECONDS + _REQUEST_TIMEOUT_SECONDS
        self.is_unreachable = instances.count(None) >= majority and not (self.lease.is_held or has_stalled)

    async def _request_lease(self, peer: Address, request: LeaseRequest) -> LeaseReply | None:
        try:
            return await self._context.rpc.call(peer, RENEW_HOST_LEASE, request, timeout=_REQUEST_TIMEOUT_SECONDS)
        except RpcError as error:
            # A supervisor of directory version 3 lacks the method, and must not stop the upgraded hosts' members.
            return LeaseReply(self._instance) if is_remote_error(error, NotImplementedError) else None

    async def _grant_lease(self, request: LeaseRequest) -> LeaseReply:
        config, requester = self._context.config, request.instance
        address = next((host.address for host in config.hosts if host.name == requester.host_name), None)
        if request.revision > config.revision:
            address = Address(request.hostname, request.port)
        instance = await self._fetch_instance_id(address) if address else None
        now, grant_times = read_lease_clock(), self._grant_times[requester.host_name]
        if instance == requester:
            grant_times[requester.machine_id] = now
        ages = [now - time for machine_id, time in grant_times.items() if machine_id != requester.machine_id]
        is_same_host = instance is not None and instance.host_name == requester.host_name
        return LeaseReply(instance if is_same_host else None, min(ages, default=inf))

    async def _fetch_instance_id(self, address: Address) -> InstanceId | None:
        # An established connection would not follow a change of a DNS record or of a NAT rule.
        with closing(RpcClient(self._tls_context)) as rpc:
            return (await rpc.gather_replies([address], GET_INSTANCE_ID, None, PROBE_TIMEOUT_SECONDS)).get(address)
