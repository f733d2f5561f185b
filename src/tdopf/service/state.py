"""What a gateway's handlers share: its clients, limits and caches. None of it is durable."""

import asyncio
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar, TypeVarTuple

from tdopf.api.types import LATEST
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.errors import NotFoundError
from tdopf.cluster.catalog.keys import STUDY_ID_PREFIX
from tdopf.cluster.catalog.priority import PartitionedResource, PriorityControl, partition_resource
from tdopf.cluster.catalog.records import CaseRecord
from tdopf.cluster.catalog.replica_fallback import CaseFinder
from tdopf.cluster.inputs.parser_pool import ParserPool
from tdopf.cluster.runtime.context import NodeContext
from tdopf.cluster.storage.digest import BlobRef
from tdopf.model.forecast_time import format_case_id, parse_revision
from tdopf.service.access import AccessControl
from tdopf.service.admission import AdmissionControl
from tdopf.service.contribution_follower import ContributionFollower
from tdopf.service.derived_files import DerivedFileCache
from tdopf.service.errors import HttpError
from tdopf.service.health import HealthProbe
from tdopf.service.import_process import StoredModel
from tdopf.service.inputs import InputCache
from tdopf.service.latest import RESOLVED_LATEST
from tdopf.service.limits import GatewaySettings, Quota, TokenQueues
from tdopf.service.long_poll import LongPolls
from tdopf.service.metrics import RequestMetrics
from tdopf.service.permissions import PRINCIPAL
from tdopf.service.result_reader import ResultReader
from tdopf.service.table_writer import BackgroundTableWriter
from tdopf.service.views import describe_case

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

# The current request's ``EXPECTED_CASE_HEADER``.
EXPECTED_CASE: ContextVar[str] = ContextVar("expected_case")

_STUDY_ID = re.compile(r"[A-Za-z0-9._-]{1,128}")
_VIEW_THREAD_COUNT = 2
_MAX_PENDING_VIEWS = 128
_MAX_COMPARISONS = 8  # Each holds the tables of two results.
_COMPARISON_TURNS_PER_TOKEN = 2
_MAX_VALIDATIONS = 256
_MAX_VALIDATIONS_PER_GRID = 16
_MAX_CONTRIBUTIONS_PER_TOKEN = 64


class Gateway:
    def __init__(self, context: NodeContext) -> None:
        self.context = context
        self.settings = context.config.get_settings("gateway", GatewaySettings)
        self.catalog = Catalog(context.etcd, context.blobs, context.directory.have_hosts_reached)
        self.priority = PriorityControl(self.catalog)
        self._cases = CaseFinder(context, self.catalog)
        self.parsers = ParserPool()
        self.inputs = InputCache(self.catalog, context.blobs, self.parsers)
        self.contributions = ContributionFollower(context.etcd, self.inputs.get_contribution_tables)
        self.metrics = RequestMetrics()
        self.health = HealthProbe(context, self.catalog)
        self.upload_directory = context.data_directory / "uploads"
        self.access = AccessControl(context)
        self.admission = AdmissionControl(self.settings)
        self.buffered_bytes = partition_resource(partial(Quota, "max_buffered_bytes", self.settings.max_buffered_bytes))
        self._validations = partition_resource(partial(Quota, "tables in validation", _MAX_VALIDATIONS))
        self._grid_validations: dict[str, PartitionedResource[Quota]] = defaultdict(
            lambda: partition_resource(partial(Quota, "a grid's tables in validation", _MAX_VALIDATIONS_PER_GRID))
        )
        # A token holds one table and one parser process at most.
        self.contribution_queues = TokenQueues("pending contributions", _MAX_CONTRIBUTIONS_PER_TOKEN, 1)
        self.table_writer = BackgroundTableWriter(self.priority, context.blobs)
        self.bundle_bytes = Quota(
            "max_concurrent_imports * max_bundle_bytes",
            self.settings.max_concurrent_imports * self.settings.max_bundle_bytes,
        )
        self.imports = Quota("max_concurrent_imports", self.settings.max_concurrent_imports)
        # By grid: the digest of the last bundle that this gateway imported, and the model that it gave.
        self.last_imports: dict[str, tuple[bytes, StoredModel]] = {}
        self.long_polls = LongPolls(self.catalog, self.admission.scheduler, self.settings.max_long_polls)
        self.download_bytes = Quota("max_download_bytes", self.settings.max_download_bytes)
        self.results = ResultReader(self.catalog, context.blobs, self.download_bytes)
        self._comparison_queues = TokenQueues("pending comparisons", _MAX_COMPARISONS, _COMPARISON_TURNS_PER_TOKEN)
        self._running_comparisons = asyncio.Semaphore(_MAX_COMPARISONS)
        self._view_queues = TokenQueues(
            "pending voltage profiles, limit lists and exports", _MAX_PENDING_VIEWS, _VIEW_THREAD_COUNT
        )
        self._csv_downloads: dict[str, Quota] = defaultdict(
            partial(Quota, "CSV downloads of the token", _MAX_PENDING_VIEWS)
        )
        self._view_executor = ThreadPoolExecutor(_VIEW_THREAD_COUNT)
        self.derived_files = DerivedFileCache(self.inputs, self.results, self._view_queues, self._view_executor)

    @contextmanager
    def reserve_validation(self, grid: str) -> Iterator[None]:
        with self._validations.get_partition().reserve(), self._grid_validations[grid].get_partition().reserve():
            yield

    @asynccontextmanager
    async def reserve_comparison(self) -> AsyncIterator[None]:
        async with self._comparison_queues.take_turn(), self._running_comparisons:
            yield

    @asynccontextmanager
    async def reserve_view(self) -> AsyncIterator[Callable[..., Awaitable[Any]]]:
        """Wait for the token's earlier views. Yield a function like ``compute_view``, for one computation at a time."""
        async with self._view_queues.take_turn():
            yield partial(asyncio.get_running_loop().run_in_executor, self._view_executor)

    async def compute_view(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Run a reader's computation off the event loop, in a queue that submissions never wait in."""
        async with self.reserve_view() as compute_view:
            return await compute_view(function, *arguments)

    @contextmanager
    def reserve_csv_download(self) -> Iterator[Callable[..., Awaitable[Any]]]:
        """Yield a function like ``compute_view`` that is never refused, for one computation at a time.

        A download lasts as long as its client takes to read it, so it has another quota, and a turn for each chunk.
        """

        async def compute_chunk(function: Callable[[], T]) -> T:
            async with self._view_queues.get_turns():
                return await asyncio.get_running_loop().run_in_executor(self._view_executor, function)

        with self._csv_downloads[PRINCIPAL.get().name].reserve():
            yield compute_chunk

    def open_blob(self, ref: BlobRef) -> AbstractAsyncContextManager[bytes]:
        """Return a context with the bytes of a download, which count against ``max_download_bytes``."""
        return self.results.share_download(ref, ref.size, partial(self.context.blobs.get, ref))

    async def find_case(self, grid: str, case_name: str) -> CaseRecord:
        """Return the case that ``case_name`` names: a forecast time in any offset, a study ID, or ``latest``."""
        if case_name == LATEST:
            latest = RESOLVED_LATEST.get()
            assert latest, "only Route.case_parameter_names accept latest"
            return latest.case
        if PRINCIPAL.get().feeders and case_name.startswith(STUDY_ID_PREFIX):
            raise HttpError(403, f"token {PRINCIPAL.get().name!r} is limited to feeders, and cannot read a study")
        return require_expected_case(await self._cases.find_case(grid, parse_case_id(case_name)))

    async def resolve_case_id(self, grid: str, case_name: str) -> str:
        return (await self.find_case(grid, case_name)).case_id if case_name == LATEST else parse_case_id(case_name)

    async def find_result(self, grid: str, case_name: str) -> CaseRecord:
        """Like ``find_case``, but a time without a revision suffix stands for its newest published revision."""
        if case_name != LATEST and not case_name.startswith(STUDY_ID_PREFIX):
            time, revision = parse_revision(case_name)
            if revision is None:
                return require_expected_case(await self._cases.find_current_revision(grid, time))
        return await self.find_case(grid, case_name)


def require_expected_case(case: CaseRecord) -> CaseRecord:
    """Return ``case``, unless the request expects another one of its ID, which a deleted grid or batch had."""
    expected = EXPECTED_CASE.get("")
    if expected.partition(" ")[0] == case.case_id and expected != describe_case(case).format_identity():
        raise NotFoundError(f"case {case.case_id} of grid {case.grid!r} was deleted; another case now has its ID")
    return case


def parse_case_id(text: str) -> str:
    if text.startswith(STUDY_ID_PREFIX):
        if not _STUDY_ID.fullmatch(text):
            raise NotFoundError(f"no study has the ID {text!r}")
        return text
    time, revision = parse_revision(text)
    return format_case_id(time, revision or 0)
