"""The health of the cluster, as seen from one gateway."""

import asyncio
from collections.abc import Iterator, Sequence
from http import HTTPStatus

from async_lru import alru_cache

from tdopf.api.types import ClusterHealth, GridHealth, NodeHealth
from tdopf.cluster.catalog import monitoring
from tdopf.cluster.catalog.catalog import Catalog
from tdopf.cluster.catalog.records import MAX_LISTED_FEEDERS, GridRecord
from tdopf.cluster.catalog.transitions import get_current_failure, get_stale_reason, select_next_case
from tdopf.cluster.collection.report import read_collection_status
from tdopf.cluster.config.schema import ClusterConfig, NodeConfig, Role, compute_majority
from tdopf.cluster.config.sites import find_site_risks
from tdopf.cluster.etcd.membership import find_voter_id, list_members
from tdopf.cluster.etcd.messages import Json
from tdopf.cluster.etcd.versions import SUPPORTED_VERSIONS, EtcdVersion
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.cluster.runtime.clock_exchange import READ_CLOCKS
from tdopf.cluster.runtime.context import ClusterContext
from tdopf.cluster.runtime.slow_host_votes import read_slow_hosts
from tdopf.cluster.runtime.slow_hosts import Cause
from tdopf.cluster.runtime.status import NodeStatus
from tdopf.cluster.runtime.token_replacement import TOKEN_REPLACEMENT_PROBLEM
from tdopf.model.case_status import CaseStatus
from tdopf.model.security_status import SecurityStatus
from tdopf.service.certificate_health import check_certificates
from tdopf.service.errors import UNAVAILABLE_ERRORS
from tdopf.service.model_health import check_models
from tdopf.service.views import convert_record

_MIN_DAYS_UNTIL_FULL = 14
_MAX_REASON_LENGTH = 200
_SUPERVISOR_TIMEOUT_SECONDS = 2.0  # As for a node.
_VOTE_TIMEOUT_SECONDS = 0.15  # A client waits 0.25 s for the readiness.
_GATEWAY_TIMEOUT_SECONDS, _READINESS_WAIT_SECONDS = 2.0, 1.5


class HealthProbe:
    """Probes every node at most once a second, however many pages and scrapers ask."""

    def __init__(self, context: ClusterContext, catalog: Catalog) -> None:
        self._context = context
        self._catalog = catalog
        self.read_health = alru_cache(maxsize=1, ttl=1.0)(self._read_health)
        self.find_readiness_problem = alru_cache(maxsize=1, ttl=0.25)(self._find_readiness_problem)

    async def _find_readiness_problem(self) -> str | None:
        if self._context.directory.has_token_replacement_record():
            return TOKEN_REPLACEMENT_PROBLEM
        problems = await asyncio.gather(self._find_quorum_problem(), self._find_link_problem())
        return next(filter(None, problems), None)

    async def _find_link_problem(self) -> str | None:
        """Send clients and load balancers to a faster gateway. This one still serves those that know no other."""
        try:
            slow_hosts = await asyncio.wait_for(read_slow_hosts(self._context), _VOTE_TIMEOUT_SECONDS)
        except TimeoutError:
            return None
        slow_names = {host.name for host in slow_hosts if host.cause is Cause.LINK}
        gateway_hosts = {node.host for node in self._context.config.get_nodes(Role.GATEWAY)}
        if slow_names and self._context.directory.read_host_name() in slow_names and gateway_hosts - slow_names:
            return "this gateway's host has a slow link"
        return None

    async def _find_quorum_problem(self) -> str | None:
        try:
            await asyncio.gather(self._catalog.store.read_all_grids(), self._catalog.store.get_marks())
        except UNAVAILABLE_ERRORS:
            return "this gateway cannot reach a majority of the etcd members and of a storage group"
        try:
            await self._context.blobs.check_writable()
        except UNAVAILABLE_ERRORS:
            return "no storage group has a reachable majority with free disk space, so forecasts are refused"
        try:
            await CLUSTER_CLOCK.confirm_time()
        except UNAVAILABLE_ERRORS as error:
            return f"{error}, so forecasts are refused"
        return None

    async def _read_health(self) -> ClusterHealth:
        configs = self._context.config.nodes
        statuses, grid_health, supervisor_problems, gateway_problems, slow_hosts, certificates = await asyncio.gather(
            self._context.get_node_statuses(configs),
            self._read_grids(),
            self._probe_supervisors(),
            self._probe_gateways(),
            read_slow_hosts(self._context),
            check_certificates(self._context),
        )
        (grids, grid_problems, warnings), (certificate_problems, certificate_warnings) = grid_health, certificates
        nodes = tuple(
            NodeHealth(
                node.name,
                node.role,
                node.failure_domain,
                bool(status and status.is_ready),
                status.details if status else {},
                self._context.config.get_site(node),
            )
            for node, status in zip(configs, statuses.values(), strict=True)
        )
        build_problems, build_warnings = _check_worker_builds(configs, statuses)
        problems = (
            *_find_node_problems(nodes),
            *supervisor_problems,
            *gateway_problems,
            *certificate_problems,
            *(host.describe_fault() for host in slow_hosts),
            *_find_unwritable_groups(self._context.config, nodes),
            *CLUSTER_CLOCK.find_problems(),
            *grid_problems,
            *build_problems,
        )
        warnings += [*_find_filling_disks(nodes), *_find_unsupported_etcd(nodes), *_find_mixed_builds(statuses)]
        warnings += [*build_warnings, *certificate_warnings, *_find_shared_hosts(self._context.config)]
        warnings += find_site_risks(self._context.config)
        slow_resources = {
            host.name: tuple(sorted({each.resource for each in slow_hosts if each.name == host.name}))
            for host in self._context.config.hosts
        }
        return ClusterHealth(problems, nodes, grids, tuple(warnings), slow_resources=slow_resources)

    async def _probe_supervisors(self) -> list[str]:
        """Return a problem for each that does not answer. Submissions need a majority of them."""
        hosts = self._context.config.hosts
        replies = await self._context.rpc.gather_replies(
            [host.address for host in hosts], READ_CLOCKS, None, timeout=_SUPERVISOR_TIMEOUT_SECONDS
        )
        return [f"the supervisor of host {host.name} does not answer" for host in hosts if host.address not in replies]

    async def _probe_gateways(self) -> list[str]:
        """Return a problem for each that fails ``/readyz`` while another passes. Other checks report a shared fault."""
        gateways = self._context.config.get_nodes(Role.GATEWAY)
        if len(gateways) < 2:
            return []
        path = f"/readyz?wait={_READINESS_WAIT_SECONDS}"
        probes = [self._context.probe_gateway(node, path, _GATEWAY_TIMEOUT_SECONDS) for node in gateways]
        status_codes = await asyncio.gather(*probes)
        return [
            f"{node.name} is not ready, although another gateway is: its /readyz gives the reason"
            for node, status_code in zip(gateways, status_codes, strict=True)
            if status_code == HTTPStatus.SERVICE_UNAVAILABLE and HTTPStatus.OK in status_codes
        ]

    async def _read_grids(self) -> tuple[dict[str, GridHealth | None], list[str], list[str]]:
        """Return each grid's report, the problems and the warnings. An outage of etcd is a problem, not an error."""
        try:
            listed = await self._catalog.list_grids()
            records = listed.records
            names = [grid.name for grid in records]
            reports = await asyncio.gather(*(monitoring.get_health(self._context.etcd, name) for name in names))
            collection = await read_collection_status(self._context.etcd)
            members = await list_members(self._context.etcd)
            model_problems, model_warnings = await check_models(self._context.etcd, records)
        except UNAVAILABLE_ERRORS as error:
            return {}, [f"the catalog is unavailable: {error}"], []
        grids = convert_record(dict(zip(names, reports, strict=True)), dict[str, GridHealth | None])
        now, served = CLUSTER_CLOCK.get_time(), [grid for grid in records if grid.name not in listed.errors]
        scope = " in another site" if self._context.config.has_several_sites else ""
        problems = [*listed.errors.values(), *_find_grid_problems(grids, scope), *_find_stopped_grids(served, now)]
        problems += [*model_problems, *collection.find_problems(), *_find_missing_voters(self._context.config, members)]
        return (
            grids,
            problems,
            [
                *model_warnings,
                *_find_stale_grids(served, now),
                *_find_shortages(served),
                *_find_insecure_results(served),
                *_find_incomplete_results(served),
                *_find_new_emergencies(served),
            ],
        )


def _find_missing_voters(config: ClusterConfig, members: list[Json]) -> Iterator[str]:
    nodes = config.get_nodes(Role.ETCD)
    if names := [node.name for node in nodes if find_voter_id(members, node) is None]:
        yield f"etcd has {len(nodes) - len(names)} of {len(nodes)} configured voters: {', '.join(names)} must rejoin"


def _find_stopped_grids(grids: list[GridRecord], now: float) -> Iterator[str]:
    for grid in grids:
        if (failure := get_current_failure(grid)) and not failure.violations:
            outcome = "failed" if failure.status is CaseStatus.FAILED else "missed its deadline"
            reason = (failure.reason or "")[:_MAX_REASON_LENGTH]
            yield f"grid {grid.name} has published nothing since the forecast for {failure.case_id} {outcome}: {reason}"
        if (case := select_next_case(grid)) and now > case.received_at + case.deadline_seconds / 2:
            yield f"case {case.case_id} of grid {grid.name} is still {case.status} after half of its deadline"
        if grid.lost_until and not grid.latest:
            yield f"grid {grid.name} has lost its latest result, so no ramp or move limit counts from it"


def _find_stale_grids(grids: list[GridRecord], now: float) -> Iterator[str]:
    """These are no faults of the cluster: a forecast may be infeasible, and a grid need not receive regular ones."""
    for grid in grids:
        if failure := get_current_failure(grid):
            if failure.violations:
                yield f"the newest forecast of grid {grid.name}, {failure.case_id}, is infeasible"
        elif grid.latest and (reason := get_stale_reason(grid, grid.latest.case, now)):
            yield f"the latest result of grid {grid.name} is stale: {reason}"


def _find_shortages(grids: list[GridRecord]) -> Iterator[str]:
    for grid in grids:
        if grid.latest and (description := grid.latest.case.shedding_description):
            yield f"in the latest result of grid {grid.name}, {description}"
        if grid.latest and (shortfall_mw := grid.latest.case.reserve_shortfall_mw):
            yield f"in the latest result of grid {grid.name}, reserve is {shortfall_mw:.6g} MW below its requirements"


def _find_insecure_results(grids: list[GridRecord]) -> Iterator[str]:
    for grid in grids:
        if grid.latest and grid.latest.case.security is SecurityStatus.UNRESOLVED:
            yield f"in the latest result of grid {grid.name}, N-1 security is unresolved: see `tdopf contingencies`"


def _find_incomplete_results(grids: list[GridRecord]) -> Iterator[str]:
    for grid in grids:
        if grid.latest and grid.latest.case.has_plan_error:
            yield f"the latest result of grid {grid.name} has lost its plan to an internal error: see its warnings"
        if grid.latest and grid.latest.case.is_cut_short:
            yield f"the solve of the latest result of grid {grid.name} was cut short: see its warnings"


def _find_new_emergencies(grids: list[GridRecord]) -> Iterator[str]:
    for grid in grids:
        if grid.latest and (names := grid.latest.new_emergency_feeders):
            remaining_count = grid.latest.new_emergency_feeder_count - MAX_LISTED_FEEDERS
            remainder = f" and {remaining_count} more" if remaining_count > 0 else ""
            listed = ", ".join(names[:MAX_LISTED_FEEDERS]) + remainder
            yield f"in the latest result of grid {grid.name}, feeders newly exceed an emergency limit: {listed}"


def _find_mixed_builds(statuses: dict[str, NodeStatus | None]) -> Iterator[str]:
    # Only a node with an RPC port reports its pid and its build.
    names_by_build = {status.build: name for name, status in statuses.items() if status and status.pid}
    if len(names_by_build) > 1:
        builds = ", ".join(f"{build} on {name}" for build, name in names_by_build.items())
        yield (
            f"the nodes run {len(names_by_build)} builds of tdopf, such as {builds}. A coordinator uses only the "
            "workers of its own build: finish the upgrade"
        )


def _check_worker_builds(
    nodes: Sequence[NodeConfig], statuses: dict[str, NodeStatus | None]
) -> tuple[list[str], list[str]]:
    """Return a problem if no coordinator runs any worker's build, or a warning if only one of several does."""
    coordinators, workers = (
        {node.name: status.build for node in nodes if node.role is role and (status := statuses[node.name])}
        for role in (Role.COORDINATOR, Role.WORKER)
    )
    usable = [name for name, build in coordinators.items() if build in workers.values()]
    if coordinators and workers and not usable:
        return ["no worker runs a coordinator's build of tdopf, so nothing is solved: upgrade a host with workers"], []
    if len(usable) == 1 < len(coordinators):
        return [], [f"only {usable[0]} has workers of its build: upgrade a host with workers before its host"]
    return [], []


def _find_shared_hosts(config: ClusterConfig) -> Iterator[str]:
    members = config.get_nodes(Role.ETCD)
    for host in config.hosts if len(config.hosts) > 1 else ():
        for replicas in (members, *config.storage_groups.values()):
            if len(names := [node.name for node in replicas if node.host == host.name]) > 1:
                yield f"host {host.name} runs the replicas {', '.join(names)}: separate them with `cluster move-node`"


def _find_unwritable_groups(config: ClusterConfig, nodes: tuple[NodeHealth, ...]) -> Iterator[str]:
    # A storage node that answers has details, even while it catches up.
    unwritable_names = {node.name for node in nodes if node.details.get("is_full", True)}
    for group, replicas in config.storage_groups.items():
        names = [replica.name for replica in replicas]
        if len(config.storage_groups) > 1 and len(set(names) - unwritable_names) < compute_majority(len(names)):
            yield f"storage group {group} ({', '.join(names)}) has no writable majority, so other groups take its share"


def _find_unsupported_etcd(nodes: tuple[NodeHealth, ...]) -> Iterator[str]:
    versions = {node.name: node.details["version"] for node in nodes if node.role == Role.ETCD and node.is_up}
    for version in sorted(set(versions.values())):
        if not EtcdVersion.parse(version).is_supported:
            names = ", ".join(name for name in versions if versions[name] == version)
            yield f"etcd {version} ({names}) is not supported: install {SUPPORTED_VERSIONS}; see docs/deployment.md"


def _find_filling_disks(nodes: tuple[NodeHealth, ...]) -> Iterator[str]:
    for node in nodes:
        days = node.details.get("days_until_full")
        if days is not None and days < _MIN_DAYS_UNTIL_FULL and not node.details["is_full"]:
            yield (
                f"the disk of {node.name} will be full in {days:g} days, with {node.details['free_bytes'] / 1e9:.1f} "
                "GB free: add space, or shorten a retention period"
            )


def _find_node_problems(nodes: tuple[NodeHealth, ...]) -> Iterator[str]:
    for node in nodes:
        if node.details.get("is_full"):
            yield f"{node.name} refuses writes because its disk is full: free space, or shorten a retention period"
        elif node.details.get("is_copying"):
            yield f"{node.name} is still copying from the other replicas: {node.details['missing_count']} blobs remain"
        elif not node.is_up:
            yield f"{node.name} is not serving"
        elif missing_count := node.details.get("missing_count"):
            yield f"{node.name} has {missing_count} blobs to repair"
        if node.details.get("lacks_storage"):
            yield f"{node.name} can write to no storage group, so other workers solve its feeders"
        if error := node.details.get("collection_error"):
            yield f"{node.name} cannot run a garbage collection: {error}"
        for grid in node.details.get("unmirrored_grids", ()):
            yield f"grid {grid} needs blobs that have no mirror yet, so the loss of one storage group can stop it"


def _find_grid_problems(grids: dict[str, GridHealth | None], standby_scope: str = "") -> Iterator[str]:
    for name, grid in grids.items():
        if grid is None:
            yield f"grid {name} has no leading coordinator"
        elif grid.feeders_without_standby:
            yield f"grid {name} has {grid.feeders_without_standby} feeders without a standby{standby_scope}"
