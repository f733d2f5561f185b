"""A gateway's claim to import a grid's stored bundle again, and its report if that fails."""

from collections.abc import Collection

from msgspec import Struct, json

from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.records import GridRecord
from tdopf.cluster.etcd.client import EtcdClient
from tdopf.cluster.etcd.messages import Compare, Put

MAX_PROBLEM_LENGTH = 1000  # Of what a reply quotes.


class Reimport(Struct, frozen=True):
    manifest_digest: str  # Of the model that is being replaced.
    problem: str | None = None  # Of the last attempt.
    is_refused: bool = False  # That problem is in the bundle or the latest forecast, and not in the cluster.


async def claim_reimport(etcd: EtcdClient, grid: GridRecord, lease: int) -> bool:
    """The claim only saves duplicate work: ``Catalog.replace_model`` compares the model that it replaces."""
    key, value = keys.REIMPORTS + grid.name, json.encode(Reimport(grid.model.manifest.digest))
    return (await etcd.transact([Compare.create_revision(key, 0)], [Put(key, value, lease)])).succeeded


async def report_problem(etcd: EtcdClient, grid: GridRecord, lease: int, problem: str, is_refused: bool) -> None:
    value = json.encode(Reimport(grid.model.manifest.digest, problem, is_refused))
    if is_refused:
        await etcd.put(keys.REIMPORT_REFUSALS + grid.name, value)
    await etcd.put(keys.REIMPORTS + grid.name, value, lease=lease)


async def read_claims(etcd: EtcdClient, grids: Collection[GridRecord]) -> dict[str, Reimport]:
    """Return, by grid name, the claims that concern the current models of ``grids``."""
    return await _read_current(etcd, keys.REIMPORTS, grids)


async def read_reimports(etcd: EtcdClient, grids: Collection[GridRecord]) -> dict[str, Reimport]:
    """Like ``read_claims``, but a refusal holds until the model is replaced, whichever gateway has the claim."""
    return await read_claims(etcd, grids) | await _read_current(etcd, keys.REIMPORT_REFUSALS, grids)


async def _read_current(etcd: EtcdClient, prefix: str, grids: Collection[GridRecord]) -> dict[str, Reimport]:
    items = (await etcd.get_prefix(prefix)).items if grids else []
    records = {item.key.removeprefix(prefix): json.decode(item.value, type=Reimport) for item in items}
    digests = {grid.name: grid.model.manifest.digest for grid in grids}
    return {name: record for name, record in records.items() if record.manifest_digest == digests.get(name)}
