"""What the grids led by one coordinator process share."""

import asyncio

from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.coordinator.background_control import BackgroundControl
from tdopf.cluster.coordinator.cases.slots import create_case_slots
from tdopf.cluster.coordinator.membership import Membership
from tdopf.cluster.coordinator.rounds.audit import AuditLog
from tdopf.cluster.coordinator.settings import CoordinatorSettings
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.transport.tasks import BackgroundTasks

_CONCURRENT_SCREENINGS = 2


class Services:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.node_name = context.node.name
        self.rpc = context.rpc
        self.etcd = context.etcd
        self.blobs = context.blobs
        self.catalog = Catalog(context.etcd, context.blobs)
        self.parsers = ParserPool()
        self.case_slots = create_case_slots()
        self.screening_slots = asyncio.Semaphore(_CONCURRENT_SCREENINGS)
        self.membership = Membership(context)
        self.background_control = BackgroundControl(context)
        self.audit_log = AuditLog(context.data_directory)
        self.background = BackgroundTasks()

    def get_settings(self) -> CoordinatorSettings:
        """Return the current settings: an edit of cluster.toml applies from the next case."""
        return self._context.config.get_settings("coordinator", CoordinatorSettings)
