"""The call with which a gateway has a grid's leader validate a stored forecast."""

from types import NoneType

from msgspec import Struct

from tdopf.cluster.catalog.records import ModelVersion
from tdopf.cluster.storage.digest import BlobRef
from tdopf.cluster.transport.method import Method


class LoadForecastRequest(Struct, frozen=True):
    grid: str
    model: ModelVersion
    forecast: BlobRef


# Succeeds only if the forecast is valid for the model. The leader keeps the parsed table for the case.
LOAD_FORECAST = Method("coordinator.load_forecast", LoadForecastRequest, NoneType)
