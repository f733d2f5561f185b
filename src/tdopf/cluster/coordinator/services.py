"""What the cases of one coordinator process share."""

import asyncio
from collections import deque

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.priority import PriorityControl
from tdopf.cluster.catalog.records import GridId
from tdopf.cluster.coordinator.background_control import BackgroundControl
from tdopf.cluster.coordinator.lease import LeaseRenewer
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds.audit import AuditLog
from tdopf.cluster.coordinator.settings import CoordinatorSettings
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.transport.tasks import BackgroundTasks

_CONCURRENT_SCREENINGS = 2
_REMEMBERED_ERROR_COUNT = 100


class Services:
    def __init__(self, context: ClusterContext, node_name: str) -> None:
        self._context = context
        self.node_name = node_name
        self.rpc = context.rpc
        self.etcd = context.etcd
        self.blobs = context.blobs
        self.directory = context.directory
        self.catalog = Catalog(context.etcd, context.blobs)
        self.parsers = ParserPool()
        self.priority = PriorityControl(self.catalog)
        self.screening_slots = asyncio.Semaphore(_CONCURRENT_SCREENINGS)
        self.membership = Membership(context, context.directory.read_host_name())
        self.background_control = BackgroundControl(context, self.priority)
        self.audit_log = AuditLog(context.directory.get_node_directory(node_name))
        self.background = BackgroundTasks()
        # The grid and case ID of each case that has raised an unexpected exception in this process.
        self.cases_with_errors: deque[tuple[GridId, str]] = deque(maxlen=_REMEMBERED_ERROR_COUNT)
        self.unmirrored_grids: set[str] = set()  # The led grids whose next case needs a blob that only one group has.

    async def hold_lease(self, lease: int, ttl_seconds: float) -> None:
        await LeaseRenewer(self._context, lease, ttl_seconds).hold_lease()

    async def close(self) -> None:
        self.parsers.close()
        await self.background.cancel_all()

    def get_settings(self) -> CoordinatorSettings:
        """Return the current settings: an edit of cluster.toml applies from the next case."""
        return self._context.config.get_settings("coordinator", CoordinatorSettings)
