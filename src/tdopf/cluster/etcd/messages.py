"""Requests and results of etcd's version 3 API, and their form in its JSON gateway.

The gateway writes bytes in base64 and 64-bit integers as strings, and omits fields that hold their default.
"""

from base64 import b64decode, b64encode
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Literal, Self

Json = dict[str, Any]
Relation = Literal["EQUAL", "NOT_EQUAL", "LESS", "GREATER"]

_MAX_BATCH_PUT_COUNT, _MAX_BATCH_BYTES = 500, 1 << 20


class EtcdError(Exception):
    """etcd rejected a request, or could not be reached."""


class EtcdUnavailableError(EtcdError):
    """No member answered within the timeout. A write may still be applied."""


class EtcdOverloadedError(EtcdUnavailableError):
    """The client's own queue is full, so the request was not sent."""


class WriteCancelledError(Exception):
    """The request that makes the write was cancelled. Unlike after an ``EtcdError``, a retry cannot succeed."""


def encode_bytes(value: str | bytes) -> str:
    return b64encode(value.encode() if isinstance(value, str) else value).decode()


def encode_key_range(key: str, end: str | None) -> Json:
    return {"key": encode_bytes(key), "range_end": encode_bytes(end or "")}


def get_prefix_end(prefix: str) -> str:
    """Return the smallest key above every key that starts with the non-empty ``prefix``."""
    return prefix[:-1] + chr(ord(prefix[-1]) + 1)


@dataclass(frozen=True, slots=True)
class KeyValue:
    key: str
    value: bytes
    create_revision: int
    mod_revision: int
    version: int
    lease: int

    @classmethod
    def from_json(cls, item: Json) -> Self:
        integers = (int(item.get(name, 0)) for name in ("create_revision", "mod_revision", "version", "lease"))
        return cls(b64decode(item["key"]).decode(), b64decode(item.get("value", "")), *integers)


@dataclass(frozen=True, slots=True)
class Compare:
    """The condition ``stored <relation> operand``. A missing key has revisions of 0 and fails any value comparison."""

    key: str
    target: Literal["CREATE", "MOD", "VALUE"]
    operand: int | bytes
    relation: Relation = "EQUAL"
    end: str | None = None  # With it, the condition is on every key in [``key``, ``end``).

    @classmethod
    def create_revision(cls, key: str, revision: int, relation: Relation = "EQUAL") -> Self:
        return cls(key, "CREATE", revision, relation)

    @classmethod
    def mod_revision(cls, key: str, revision: int, relation: Relation = "EQUAL") -> Self:
        return cls(key, "MOD", revision, relation)

    @classmethod
    def value(cls, key: str, value: bytes, relation: Relation = "EQUAL") -> Self:
        return cls(key, "VALUE", value, relation)

    def to_json(self) -> Json:
        field = {"CREATE": "create_revision", "MOD": "mod_revision", "VALUE": "value"}[self.target]
        operand = encode_bytes(self.operand) if isinstance(self.operand, bytes) else str(self.operand)
        return encode_key_range(self.key, self.end) | {"target": self.target, "result": self.relation, field: operand}


@dataclass(frozen=True, slots=True)
class Get:
    """Read ``key``, or the keys in [``key``, ``end``) in key order. A ``limit`` of 0 is unlimited."""

    key: str
    end: str | None = None
    limit: int = 0
    revision: int = 0  # An earlier revision to read at; 0 is the current one.

    def to_json(self) -> Json:
        return {
            "request_range": encode_key_range(self.key, self.end) | {"limit": self.limit, "revision": self.revision}
        }


@dataclass(frozen=True, slots=True)
class Put:
    key: str
    value: bytes
    lease: int = 0

    def to_json(self) -> Json:
        fields = {"key": encode_bytes(self.key), "value": encode_bytes(self.value), "lease": str(self.lease)}
        return {"request_put": fields}


@dataclass(frozen=True, slots=True)
class Delete:
    """Delete ``key``, or the keys in [``key``, ``end``)."""

    key: str
    end: str | None = None

    def to_json(self) -> Json:
        return {"request_delete_range": encode_key_range(self.key, self.end)}


Operation = Get | Put | Delete


def batch_puts(groups: Iterable[Sequence[Put]]) -> list[list[Put]]:
    """Return the puts in order, in batches far below etcd's limits of a request. No batch divides one of ``groups``."""
    batches, byte_count = list[list[Put]](), 0
    for puts in groups:
        size = sum(len(put.key.encode()) + len(put.value) for put in puts)
        if not batches or len(batches[-1]) + len(puts) > _MAX_BATCH_PUT_COUNT or byte_count + size > _MAX_BATCH_BYTES:
            batches.append([])
            byte_count = 0
        batches[-1] += puts
        byte_count += size
    return batches


@dataclass(frozen=True, slots=True)
class ReadTransaction:
    comparisons: list[Compare]
    success: list[Get]
    failure: list[Get]


@dataclass(frozen=True, slots=True)
class RangeResult:
    items: list[KeyValue]
    revision: int


@dataclass(frozen=True, slots=True)
class TransactionResult:
    succeeded: bool
    revision: int
    reads: list[list[KeyValue]]  # One entry per Get of the branch that ran.
    was_retried: bool = False  # If so, another attempt of this same transaction may have been applied.
    counts: Sequence[int] = ()  # The keys in each Get's range, whatever its limit.


def encode_transaction(
    comparisons: Sequence[Compare], success: Sequence[Operation], failure: Sequence[Operation]
) -> Json:
    return {
        "compare": [comparison.to_json() for comparison in comparisons],
        "success": [operation.to_json() for operation in success],
        "failure": [operation.to_json() for operation in failure],
    }


def decode_items(range_response: Json) -> list[KeyValue]:
    return [KeyValue.from_json(item) for item in range_response.get("kvs", ())]


def decode_revision(response: Json) -> int:
    return int(response["header"]["revision"])


def decode_transaction(response: Json, revision: int) -> TransactionResult:
    ranges = [result["response_range"] for result in response.get("responses", ()) if "response_range" in result]
    reads, counts = list(map(decode_items, ranges)), [int(each.get("count", 0)) for each in ranges]
    return TransactionResult(response.get("succeeded", False), revision, reads, counts=counts)
