"""The call with which a coordinator has a worker screen outages. It is stateless, so any worker can repeat it."""

from msgspec import Struct

from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.method import Method
from tdopf.cluster.transport.versions import qualify_with_build
from tdopf.model.contingency import Outage, OutageResult


class ScreeningError(Exception):
    """The screening of an outage raised an exception. The message names the outage and the exception."""


class ScreeningRequest(Struct, frozen=True):
    point: BlobRef  # An encoded OperatingPoint.
    outages: list[Outage]


SCREEN_OUTAGES = Method(qualify_with_build("worker.screen_outages"), ScreeningRequest, list[OutageResult])
