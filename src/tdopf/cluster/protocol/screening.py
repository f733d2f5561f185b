"""The call with which a coordinator has a worker screen outages. It is stateless, so any worker can repeat it."""

import hashlib
from collections.abc import Sequence
from dataclasses import MISSING, fields, replace
from typing import TypeVar

from msgspec import Struct

from tdopf.cluster.catalog.priority import WorkClass
from tdopf.cluster.transport.method import Method, RefusedError
from tdopf.cluster.transport.versions import qualify_with_build
from tdopf.formats.codec import decode_value, encode_value
from tdopf.model.arrays import FloatArray
from tdopf.model.contingency import OperatingPoint
from tdopf.model.screening import ScreeningQuery
from tdopf.model.transmission import Branches, Buses
from tdopf.results.screening import Screening

Table = TypeVar("Table", Buses, Branches)


class ScreeningError(Exception):
    """A screening raised an exception, which the message names."""


class MissingPartError(RefusedError):
    """The request omits a part of its operating point that the worker does not hold."""


class ScreeningRequest(Struct, frozen=True):
    digests: tuple[str, ...]  # Of the parts that ``encode_point`` returns.
    parts: list[bytes]  # Those that the worker may lack.
    query: ScreeningQuery
    is_checked: bool
    work_class: WorkClass | None  # None for background work.


class ScreeningReply(Struct, frozen=True):
    digests: tuple[str, ...]  # Of the operating point that was screened.
    screening: Screening


SCREEN_OUTAGES = Method(qualify_with_build("worker.screen_outages"), ScreeningRequest, ScreeningReply, is_traced=True)


def encode_point(point: OperatingPoint) -> list[bytes]:
    """Return the parts of ``point``: the branches and the buses without loads, which cases share, and the rest."""
    network, buses = point.network, point.network.buses
    constant_buses = replace(buses, load_mw=buses.load_mw[:0], load_mvar=buses.load_mvar[:0])
    remainder = replace(network, buses=_omit_rows(buses), branches=_omit_rows(network.branches))
    variable_part = OperatingPoint(remainder, point.solution), buses.load_mw, buses.load_mvar
    return [encode_value(part) for part in (network.branches, constant_buses, variable_part)]


def decode_point(parts: Sequence[bytes]) -> OperatingPoint:
    point, load_mw, load_mvar = decode_value(parts[2], tuple[OperatingPoint, FloatArray, FloatArray])
    buses = replace(decode_value(parts[1], Buses), load_mw=load_mw, load_mvar=load_mvar)
    return replace(point, network=replace(point.network, buses=buses, branches=decode_value(parts[0], Branches)))


def _omit_rows(table: Table) -> Table:
    return type(table)(*(getattr(table, field.name)[:0] for field in fields(table) if field.default is MISSING))


def compute_part_digest(part: bytes) -> str:
    return hashlib.sha256(part).hexdigest()
