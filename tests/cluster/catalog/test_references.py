"""Every ``BlobRef`` field of a stored record, found by reflection, must be reachable."""

import asyncio
import importlib
import os
import pkgutil
from datetime import UTC, datetime

import pytest
from msgspec import Struct, inspect, json

from tdopf.cluster import catalog
from tdopf.cluster.backup.snapshot import list_blobs
from tdopf.cluster.catalog import keys
from tdopf.cluster.catalog.archive import ArchiveIndex, ArchiveRoot, Page, PageEntry, encode_blob
from tdopf.cluster.catalog.grid_snapshot import GridSnapshot
from tdopf.cluster.catalog.manifests import ModelManifest, ResultManifest
from tdopf.cluster.catalog.records import BatchRecord, CaseRecord, FeederContributions, GridRecord, ModelVersion
from tdopf.cluster.storage.digest import BlobRef, compute_blob_ref
from tdopf.cluster.storage.messages import BlobNotFoundError, StorageUnavailableError
from tdopf.formats.result.files import NODES_FILE

# The fields whose blob is itself a record, with its type and encoder.
RECORD_BLOBS = {
    (ModelVersion, "manifest"): (ModelManifest, json.encode),
    (CaseRecord, "result"): (ResultManifest, json.encode),
    (ArchiveRoot, "index"): (ArchiveIndex, encode_blob),
    (PageEntry, "blob"): (Page, encode_blob),
}
SCALARS = {
    inspect.StrType: NODES_FILE,  # As the key of ResultManifest.files. The other files are in CaseRecord.tables.
    inspect.IntType: 1,
    inspect.FloatType: 1.0,
    inspect.AnyType: None,
    inspect.DateTimeType: datetime(2025, 6, 21, tzinfo=UTC),
}


class FilledGrid:
    """A grid in which every field has a value, and every ``BlobRef`` is a different one."""

    def __init__(self):
        self.blobs, self.fields = {}, {}
        record = self.create_record(GridRecord)
        forecasts, studies = (keys.format_list_prefix(record.name, studies=studies) for studies in (False, True))
        # Each case of the grid record also has a key of its own.
        cases = (*record.pending, record.latest.case, record.last_failure)
        values = {f"{forecasts}{index}": case for index, case in enumerate(cases)} | {
            studies: self.create_record(CaseRecord),
            keys.format_model_key(record.name, 1): self.create_record(ModelVersion),
            keys.BATCHES + record.name: self.create_record(BatchRecord),
            keys.format_contribution_prefix(record.name): self.create_record(FeederContributions),
            keys.ARCHIVES + record.name: self.create_record(ArchiveRoot),
        }
        self.snapshot = GridSnapshot(record, {key: json.encode(value).decode() for key, value in values.items()})

    def create_record(self, record_type):
        return self.create_value(inspect.type_info(record_type), None)

    def create_value(self, info, field):
        match info:
            case inspect.StructType() if info.cls is BlobRef:
                record_type, encode = RECORD_BLOBS.get(field, (None, None))
                data = encode(self.create_record(record_type)) if record_type else os.urandom(16)
                ref = compute_blob_ref(data)
                self.blobs[ref], self.fields[ref] = data, field
                return ref
            case inspect.StructType() | inspect.NamedTupleType():
                return info.cls(**{f.name: self.create_value(f.type, (info.cls, f.name)) for f in info.fields})
            case inspect.UnionType():
                return self.create_value(info.types[0], field)
            case inspect.CollectionType():
                return (self.create_value(info.item_type, field),)
            case inspect.DictType():
                return {self.create_value(info.key_type, field): self.create_value(info.value_type, field)}
            case inspect.EnumType():
                return next(iter(info.cls))
            case inspect.BoolType():
                return field == (PageEntry, "has_unexpired_cases")
        return SCALARS[type(info)]

    def list_blobs(self, failing_ref=None, error=None):
        async def read_blob(ref):
            if ref == failing_ref:
                raise error
            return self.blobs[ref]

        return asyncio.run(list_blobs((self.snapshot,), read_blob))


def test_every_blob_field_is_reachable():
    grid = FilledGrid()
    # No read or backup needs the predecessors. test_metadata_loss.py checks that a collection keeps them.
    assert {grid.fields[ref] for ref in grid.blobs.keys() - grid.list_blobs()} == {(ArchiveIndex, "predecessors")}


def test_filled_grid_has_every_blob_field_of_the_catalog():
    names = [module.name for module in pkgutil.iter_modules(catalog.__path__, f"{catalog.__name__}.")]
    declared = {
        (value, field_name)
        for name in names
        for value in vars(importlib.import_module(name)).values()
        if isinstance(value, type) and issubclass(value, Struct | tuple) and value.__module__ == name
        for field_name, annotation in value.__annotations__.items()
        if "BlobRef" in str(annotation) and not value.__name__.startswith("_")
    }
    assert set(FilledGrid().fields.values()) == declared


@pytest.mark.parametrize("field", RECORD_BLOBS, ids=lambda field: f"{field[0].__name__}.{field[1]}")
def test_only_a_lost_blob_is_listed_without_its_contents(field):
    grid = FilledGrid()
    ref = next(ref for ref in grid.blobs if grid.fields[ref] == field)
    assert {ref, grid.snapshot.record.latest.warm_state} < grid.list_blobs(ref, BlobNotFoundError) < grid.blobs.keys()
    with pytest.raises(StorageUnavailableError):
        grid.list_blobs(ref, StorageUnavailableError)
