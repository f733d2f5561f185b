"""Random operations on one replica, with failed fsyncs, killed processes and power losses."""

import os
import random
import shutil
import time
import uuid
from contextlib import closing, suppress

import pytest

from tdopf.cluster.storage import segments
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.storage.disk import BlobStore, BlobWrite
from tdopf.cluster.storage.messages import BUCKET_COUNT, get_bucket
from tests.cluster.storage.test_segments import write_version_1_blob
from tests.support.simulated_disk import SimulatedDisk

SEED_COUNT = int(os.environ.get("TDOPF_CRASH_SEED_COUNT", "4"))


class ProcessKilled(BaseException):
    pass


class Simulation:
    """``saved`` has the blobs that were acknowledged, and that no sweep has been allowed to delete since."""

    def __init__(self, directory, seed):
        self.directory, self.generator = directory, random.Random(seed)
        contents = [self.generator.randbytes(self.generator.choice([0, 50, 3000, 12_000])) for _ in range(30)]
        self.blobs = {compute_blob_ref(data): data for data in contents}
        self.saved = {write_version_1_blob(directory / "node", data) for data in contents[:6]}
        self.store = self.disk = None
        self.compaction_steps = iter(())
        self.is_killed = False
        self.image_count = 0

    def run_until_power_loss(self, operation_count):
        operations = [self.write_batch] * 3 + [self.upload_parts, self.retain_blobs, self.sweep_blobs, self.compact]
        with (
            pytest.MonkeyPatch.context() as patch,
            closing(SimulatedDisk(self.directory / "node", self.generator, patch, self.inject_fault)) as self.disk,
        ):
            self.disk.fsync_failure_probability, self.store = 0.1, None
            for operation in self.generator.choices(operations, k=operation_count):
                with suppress(OSError, ProcessKilled):
                    if self.store is None:
                        self.store, self.compaction_steps = BlobStore(self.directory / "node"), iter(())
                    operation()
                if self.is_killed:
                    self.store, self.is_killed = None, False
                assert not self.store or all(map(self.store.is_intact, self.saved))
            self.disk.write_crash_image(self.directory / "image")
        shutil.rmtree(self.directory / "node")
        (self.directory / "image").rename(self.directory / "node")

    def inject_fault(self):
        if self.generator.random() < 0.5:
            self.check_crash_image()
        self.is_killed |= self.generator.random() < 0.1
        if self.is_killed:  # The calls of exception handlers raise too.
            self.disk.is_tracking = True
            raise ProcessKilled

    def check_crash_image(self):
        try:
            self.disk.write_crash_image(self.directory / "image")
            store = BlobStore(self.directory / "image")
            listed = {ref for bucket in range(BUCKET_COUNT) for ref in store.log.index.list_bucket(bucket)}
            assert self.saved <= listed
            assert all(store.log.read_range(ref, 0, ref.size)[1] == self.blobs[ref] for ref in listed)
            shutil.rmtree(self.directory / "image")
        except OSError as error:
            raise AssertionError("recovery failed") from error
        self.image_count += 1

    def sample_refs(self, max_count):
        return self.generator.choices(list(self.blobs), k=self.generator.randint(1, max_count))

    def write_batch(self):
        refs = self.sample_refs(4)
        errors = self.store.write_blobs([BlobWrite(ref, self.blobs[ref]) for ref in refs])
        self.saved.update(ref for ref, error in zip(refs, errors, strict=True) if error is None)

    def upload_parts(self):
        (ref,), upload_id = self.sample_refs(1), uuid.UUID(int=self.generator.getrandbits(128))
        self.store.write_part(upload_id, ref.size // 2, self.blobs[ref][ref.size // 2 :])
        self.store.write_part(upload_id, 0, self.blobs[ref][: ref.size // 2])
        if ref.size:
            self.store.complete_upload(upload_id, ref)
            self.saved.add(ref)

    def retain_blobs(self):
        self.saved.update(filter(self.store.retain_blob, self.blobs))

    def sweep_blobs(self):
        refs = self.sample_refs(15)
        self.saved.difference_update(refs)
        for ref in refs:
            if self.store.has_blob(ref):
                self.store.sweep_bucket(get_bucket(ref.digest), {each.digest for each in self.saved}, time.monotonic())

    def compact(self):
        self.store.log.write_indexes()
        for _ in range(self.generator.randint(1, 6)):
            if next(self.compaction_steps, None) is None:
                self.compaction_steps = self.store.log.compact_segments(is_disk_full=self.generator.random() < 0.5)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_acknowledged_blob_is_lost_and_no_torn_one_is_listed(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(segments, "_SEGMENT_BYTES", 40_000)
    monkeypatch.setattr(segments, "_COMPACTION_STEP_BYTES", 8000)
    simulation = Simulation(tmp_path, seed)
    for _ in range(3):
        simulation.run_until_power_loss(operation_count=40)
    assert simulation.image_count > 50
