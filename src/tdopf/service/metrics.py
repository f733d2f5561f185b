"""Prometheus metrics: this gateway's requests, and gauges of the cluster that are read at each scrape."""

import math

from prometheus_client import CollectorRegistry, Gauge, Histogram, ProcessCollector, generate_latest

from tdopf.api.types import ClusterHealth
from tdopf.cluster.catalog.catalog import GridList
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.catalog.transitions import get_stale_reason
from tdopf.cluster.collection.report import CollectionStatus
from tdopf.cluster.runtime.slow_hosts import RESOURCES
from tdopf.model.security_status import SecurityStatus
from tdopf.service.views import describe_case

GRID_GAUGES = {
    "pending_cases": "Cases that are queued or solving.",
    "latest_stale": "1 if the latest result is stale.",
    "latest_degraded": "1 if the latest result exceeds a normal limit or sheds load.",
    "latest_new_emergency_feeders": "Feeders beyond an emergency limit in the latest result, but not the previous one.",
    "latest_unserved_megawatts": "The load that the latest result sheds.",
    "latest_reserve_shortfall_megawatts": "By how much the latest result misses its reserve requirements.",
    "latest_penalty_dollars_per_hour": "The price of the latest result's shortages and transmission excesses.",
    "latest_security_overloaded": "1 if the latest result's N-1 status is overloaded.",
    "latest_security_unresolved": "1 if the latest result's N-1 status is unresolved.",
    "latest_look_ahead_seconds": "The horizon of the latest result's plan; 0 without one.",
    "latest_plan_fallback": "1 if the latest result has advisory intervals, but was solved without a plan.",
    "latest_published_timestamp_seconds": "When the latest result was published.",
    "latest_latency_seconds": "From the arrival of the latest published forecast to its publication.",
    "latest_deadline_seconds": "The deadline of the latest published forecast.",
    "latest_master_iterations": "Master iterations of the latest result.",
    "latest_objective_dollars_per_hour": "The objective of the latest result.",
    "last_failure_timestamp_seconds": "When a forecast last failed or missed its deadline.",
    "has_leader": "1 if a coordinator leads the grid.",
    "feeders": "Feeders in the grid.",
    "feeders_without_standby": "Feeders that no standby worker on another machine holds.",
    "replicated_feeders": "Feeders whose standby holds the newest warm start.",
    "demoted_workers": "Workers demoted for replying slowly.",
}
# By the key in a storage node's details.
STORAGE_GAUGES = {
    "stored_bytes": "The size of the node's blobs.",
    "free_bytes": "The disk space that blobs may still take.",
    "days_until_full": "When the disk is full at the recent rate of growth; infinite if the data is not growing.",
}


class RequestMetrics:
    def __init__(self) -> None:
        self._registry = CollectorRegistry()
        ProcessCollector(registry=self._registry)
        self._durations = Histogram(
            "tdopf_request_duration_seconds",
            "Time to answer a request, including any long poll.",
            ("operation", "status"),
            buckets=(0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 60),
            registry=self._registry,
        )

    def record_request(self, operation: str, status: int, duration_seconds: float) -> None:
        self._durations.labels(operation, status).observe(duration_seconds)

    def encode_metrics(self) -> bytes:
        return generate_latest(self._registry)


def encode_cluster_metrics(health: ClusterHealth, grids: GridList | None, now: float) -> bytes:
    """Return the cluster's gauges in the text format. ``grids`` is None while the catalog is unavailable."""
    registry = CollectorRegistry()
    catalog_up = Gauge("tdopf_catalog_up", "1 if this gateway can read the catalog.", registry=registry)
    catalog_up.set(grids is not None)
    node_up = Gauge("tdopf_node_up", "1 if the node answers.", ("node", "role", "failure_domain"), registry=registry)
    for node in health.nodes:
        node_up.labels(node.name, node.role, node.failure_domain).set(node.is_up)
    description = "1 if the host's disk or link is far slower than the others'."
    host_slow = Gauge("tdopf_host_slow", description, ("host", "resource"), registry=registry)
    for host, slow_resources in health.slow_resources.items():
        for resource in RESOURCES:
            host_slow.labels(host, resource).set(resource in slow_resources)
    for key, description in STORAGE_GAUGES.items():
        gauge = Gauge(f"tdopf_storage_{key}", description, ("node",), registry=registry)
        for node in health.nodes:
            if key in node.details:
                gauge.labels(node.name).set(math.inf if node.details[key] is None else node.details[key])
    gauges = {
        name: Gauge(f"tdopf_{name}", description, ("grid",), registry=registry)
        for name, description in GRID_GAUGES.items()
    }
    for grid_name in grids.errors if grids else ():
        gauges["latest_stale"].labels(grid_name).set(True)
    for grid in grids.records if grids else ():
        for name, value in _collect_grid_values(grid, health, now).items():
            if value is not None:
                gauges[name].labels(grid.name).set(value)
    for grid_name, study_count in grids.study_counts.items() if grids else ():
        gauges["pending_cases"].labels(grid_name).inc(study_count)
    return generate_latest(registry)


def encode_collection_metrics(status: CollectionStatus) -> bytes:
    registry, report = CollectorRegistry(), status.report
    for name, description, value in (
        ("last_collection_timestamp_seconds", "When a garbage collection last succeeded.", status.last_success_time),
        ("collection_failed", "1 if the last garbage collection failed.", report.error is not None),
        ("lost_blobs", "Referenced blobs that no storage node holds.", sum(report.lost_blob_counts.values())),
    ):
        Gauge(f"tdopf_{name}", description, registry=registry).set(value)
    return generate_latest(registry)


def _collect_grid_values(grid: GridRecord, health: ClusterHealth, now: float) -> dict[str, float | None]:
    report = health.grids.get(grid.name)
    values: dict[str, float | None] = {"pending_cases": len(grid.pending), "has_leader": report is not None}
    if grid.last_failure:
        values["last_failure_timestamp_seconds"] = grid.last_failure.finished_at
    if grid.lost_until and not grid.latest:
        values["latest_stale"] = True
    if grid.latest:
        case = grid.latest.case
        values |= {
            "latest_stale": get_stale_reason(grid, case, now) is not None,
            "latest_degraded": case.violation_count > 0 or case.shedding_description is not None,
            "latest_new_emergency_feeders": grid.latest.new_emergency_feeder_count,
            "latest_unserved_megawatts": case.unserved_mw,
            "latest_reserve_shortfall_megawatts": case.reserve_shortfall_mw,
            "latest_penalty_dollars_per_hour": case.penalty_cost,
            "latest_security_overloaded": case.security is SecurityStatus.OVERLOADED,
            "latest_security_unresolved": case.security is SecurityStatus.UNRESOLVED,
            "latest_look_ahead_seconds": 60 * case.look_ahead_minutes,
            "latest_plan_fallback": case.has_plan_fallback,
            "latest_published_timestamp_seconds": case.finished_at,
            "latest_latency_seconds": describe_case(case).latency_seconds,
            "latest_deadline_seconds": case.deadline_seconds,
            "latest_master_iterations": case.master_iterations,
            "latest_objective_dollars_per_hour": case.objective,
        }
    if report:
        values |= {
            "feeders": report.feeder_count,
            "feeders_without_standby": report.feeders_without_standby,
            "replicated_feeders": report.replicated_feeder_count,
            "demoted_workers": len(report.demoted_workers),
        }
    return values
