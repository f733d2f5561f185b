"""Converts the catalog's stored records to the public types of the API."""

from datetime import UTC, datetime
from typing import TypeVar

import msgspec

from tdopf.api.types import Case, GridInfo, GridPolicy, ModelInfo
from tdopf.cluster.catalog.records import CaseRecord, GridRecord, ModelVersion
from tdopf.cluster.catalog.transitions import get_current_failure, get_stale_reason
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK

T = TypeVar("T")


def convert_record(record: object, public_type: type[T]) -> T:
    """Copy the fields that ``public_type`` declares from ``record``. Its other fields stay private."""
    return msgspec.convert(record, public_type, from_attributes=True)


def describe_model(model: ModelVersion) -> ModelInfo:
    return ModelInfo(
        number=model.number,
        model_digest=model.model_digest,
        bus_count=model.bus_count,
        feeder_count=model.feeder_count,
        node_count=model.node_count,
        created_at=datetime.fromtimestamp(model.created_at, UTC),
    )


def describe_grid(grid: GridRecord, study_counts: dict[str, int]) -> GridInfo:
    failure = get_current_failure(grid)
    return GridInfo(
        name=grid.name,
        model=describe_model(grid.model),
        policy=convert_record(grid.policy, GridPolicy),
        latest_forecast_time=grid.latest.case.forecast_time if grid.latest else None,
        pending_case_count=len(grid.pending) + study_counts.get(grid.name, 0),
        failed_case_id=failure.case_id if failure else None,
        stale=bool(get_stale_reason(grid, grid.latest.case, CLUSTER_CLOCK.get_time())) if grid.latest else None,
    )


def describe_lost_grid(name: str) -> GridInfo:
    """Describe a grid whose record etcd has lost or damaged. Model version 0 stands for its unknown model."""
    return GridInfo(name, ModelInfo(0, "", 0, 0, 0, datetime.fromtimestamp(0, UTC)), GridPolicy(), None, 0)


def describe_case(case: CaseRecord) -> Case:
    return Case(
        grid=case.grid,
        case_id=case.case_id,
        kind=case.kind,
        status=case.status,
        reason=case.reason,
        forecast_time=case.forecast_time,
        model_number=case.model.number,
        replay_of=case.replay_of,
        received_at=datetime.fromtimestamp(case.received_at, UTC),
        deadline_seconds=case.deadline_seconds,
        latency_seconds=None if case.finished_at is None else max(case.finished_at - case.received_at, 0.0),
        objective=case.objective,
        master_iterations=case.master_iterations,
        revision=case.revision,
        violation_count=case.violation_count,
        unserved_mw=case.unserved_mw,
        penalty_cost=case.penalty_cost,
        reserve_shortfall_mw=case.reserve_shortfall_mw,
        security=case.security,
        submitted_by=case.submitted_by,
        contribution_count=case.contribution_count,
        excluded_contribution_count=case.excluded_contribution_count,
    )
