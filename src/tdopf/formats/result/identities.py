"""The identities of a result's generators and branches, in the Parquet metadata of their tables."""

from collections.abc import Sequence

import msgspec
import pyarrow as pa

from tdopf.model.generator_identity import BranchIdentity, GeneratorIdentity

_METADATA_KEY = b"generator_identities/1"
_BRANCH_METADATA_KEY = b"branch_identities/1"
_FIRST_ASSIGNED_BUS_KEY = b"first_assigned_bus"


def encode_identities(identities: Sequence[GeneratorIdentity]) -> dict[bytes, bytes]:
    return {_METADATA_KEY: msgspec.json.encode(identities)}


def decode_identities(generators: pa.Table) -> list[GeneratorIdentity]:
    """Return the identity of each row. A table without the metadata gives only the buses."""
    if data := (generators.schema.metadata or {}).get(_METADATA_KEY):
        identities = msgspec.json.decode(data, type=list[GeneratorIdentity])
        return [identities[number - 1] for number in generators["gen"].to_pylist()]
    return [GeneratorIdentity(bus) for bus in generators["bus"].to_pylist()]


def encode_first_assigned_bus(number: int) -> dict[bytes, bytes]:
    return {_FIRST_ASSIGNED_BUS_KEY: str(number).encode()}


def decode_first_assigned_bus(buses: pa.Table) -> int | None:
    """Return the lowest bus number that the import assigned; None without any, and in an earlier release's result."""
    data = (buses.schema.metadata or {}).get(_FIRST_ASSIGNED_BUS_KEY)
    return int(data) if data else None


def encode_branch_identities(identities: Sequence[BranchIdentity]) -> dict[bytes, bytes]:
    return {_BRANCH_METADATA_KEY: msgspec.json.encode(identities)}


def decode_branch_identities(table: pa.Table) -> list[BranchIdentity] | None:
    """Return those of branches.parquet, of the branches in limits.parquet, or of those at assigned numbers in
    buses.parquet; None without the metadata.
    """
    data = (table.schema.metadata or {}).get(_BRANCH_METADATA_KEY)
    return msgspec.json.decode(data, type=list[BranchIdentity]) if data else None
