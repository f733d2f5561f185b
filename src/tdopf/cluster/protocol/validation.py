"""A gateway's request that a grid's leader validate a forecast, which the leader then solves without a second parse."""

from msgspec import Struct

from tdopf.cluster.catalog.records import ModelVersion
from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.versions import qualify_with_build


class ContributedChecks(Struct, frozen=True):
    """What remains of the limit checks in a table with contributions. The region's own table is validated apart."""

    passed_keys: dict[str, frozenset[bytes]]  # For each feeder with a contribution: the checks that need no repetition.
    timeout_seconds: float  # For the other checks of those feeders.


class ValidationRequest(Struct, frozen=True, array_like=True):
    grid: str
    model: ModelVersion
    source: str  # What error messages call the table.
    contributed: ContributedChecks | None
    table: memoryview


class ValidationReply(Struct, frozen=True):
    warnings: tuple[str, ...] = ()
    problems: tuple[str, ...] = ()


VALIDATE_FORECAST = Method(qualify_with_build("coordinator.validate_forecast"), ValidationRequest, ValidationReply)
