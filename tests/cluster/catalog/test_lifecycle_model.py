"""Seeded interleavings of the operations on two grid names, compared with an in-memory model after each step.

A submission and a case sweep each take two steps, so any other operation can fall between their read and their write.
"""

import copy
import itertools
import random
import time
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from datetime import timedelta

import pytest

from tdopf.cluster.backup.create import create_backup
from tdopf.cluster.backup.directory import BackupDirectory
from tdopf.cluster.backup.restore import restore_backup
from tdopf.cluster.catalog.case_sweep import CaseSweep
from tdopf.cluster.catalog.errors import ConflictError, GridDeletedError
from tdopf.cluster.collection.collector import collect_garbage
from tdopf.cluster.runtime.clock import CLUSTER_CLOCK
from tdopf.model.forecast_time import format_case_id
from tests.cluster.catalog.test_catalog import START_TIME, GridDriver, use_small_archive_pages

STEP_COUNT = 120


@dataclass
class ExpectedCase:
    table: str
    model: str
    status: str = "queued"
    is_withdrawn: bool = False


@dataclass
class ExpectedGrid:
    models: list = field(default_factory=list)
    cases: dict = field(default_factory=dict)  # By minute and revision.

    def find_keys(self, status):
        return sorted(key for key, case in self.cases.items() if case.status == status)

    def find_newest_key(self):
        return max((key for key, case in self.cases.items() if not case.is_withdrawn), default=(-1, 0))


def format_key(key):
    return format_case_id(START_TIME + timedelta(minutes=key[0]), key[1])


def expect_error(error_type):
    return pytest.raises(error_type) if error_type else nullcontext()


class Scenario:
    def __init__(self, context, backup_path, seed):
        self.context, self.backup_directory, self.random = context, BackupDirectory(backup_path), random.Random(seed)
        self.drivers = [GridDriver(context) for _ in range(2)]
        self.texts = map(str, itertools.count())
        self.grids, self.uploads, self.sweeps, self.snapshots = {}, {}, {}, []

    def choose_operation(self, driver):
        grid, name = self.grids.get(driver.name), driver.name
        weights = {
            self.add_grid: 1 if grid else 8,
            self.finish_submission: 12 * (name in self.uploads),
            self.finish_sweep: 1 * (name in self.sweeps),
            self.collect_garbage: 1 if grid else 4,
            self.back_up: 2,
            self.restore_grid: (1 if grid else 12) * any(name in snapshot for snapshot in self.snapshots),
        }
        if grid:
            weights |= {
                self.begin_submission: 12 * (name not in self.uploads),
                self.begin_correction: 5 * (name not in self.uploads and bool(grid.cases)),
                self.publish_case: 10 * bool(grid.find_keys("queued")),
                self.withdraw_case: 3 * bool(grid.cases),
                self.begin_sweep: 2 * (name not in self.sweeps),
                self.delete_grid: 0.3 + 0.5 * len(grid.cases),
            }
        return self.random.choices(list(weights), list(weights.values()))[0]

    async def add_grid(self, driver):
        await driver.register_model(model := next(self.texts))
        if driver.name not in self.grids:
            await driver.elect_leader()
        self.grids.setdefault(driver.name, ExpectedGrid()).models.append(model)

    async def delete_grid(self, driver):
        await driver.catalog.store.delete_grid(driver.name)
        del self.grids[driver.name]

    async def begin_submission(self, driver, minute=None):
        grid = self.grids[driver.name]
        minute = grid.find_newest_key()[0] + self.random.randint(1, 2) if minute is None else minute
        key = (minute, sum(other == minute for other, _ in grid.cases))
        self.uploads[driver.name] = (grid, grid.models[-1], key, await driver.catalog.get_grid(driver.name))

    async def begin_correction(self, driver):
        await self.begin_submission(driver, self.random.choice(sorted(self.grids[driver.name].cases)[-2:])[0])

    async def finish_submission(self, driver):
        (grid, model, key, record), table = self.uploads.pop(driver.name), next(self.texts)
        error_type = ConflictError if key <= grid.find_newest_key() else None
        with expect_error(error_type if grid is self.grids.get(driver.name) else GridDeletedError):
            arguments = (record.id, START_TIME + timedelta(minutes=key[0]), await driver.put_text(table))
            await driver.catalog.accept_forecast(
                *arguments, model=record.model, received_at=time.time(), deadline_seconds=3600, revision=key[1]
            )
            for queued in grid.find_keys("queued"):
                grid.cases[queued].status = "superseded"
            grid.cases[key] = ExpectedCase(table, model)

    async def publish_case(self, driver):
        grid = self.grids[driver.name]
        (key,) = grid.find_keys("queued")
        await driver.publish_case(await driver.catalog.get_case(driver.name, format_key(key)))
        await driver.catalog.store.advance_marks([await driver.catalog.get_grid(driver.name)])
        grid.cases[key].status = "published"

    async def withdraw_case(self, driver):
        key, case = self.random.choice(list(self.grids[driver.name].cases.items())[-2:])
        with expect_error(ConflictError if case.status == "published" else None):
            await driver.catalog.withdraw_case(driver.id, format_key(key))
            case.status, case.is_withdrawn = "withdrawn" if case.status == "queued" else case.status, True

    async def begin_sweep(self, driver):
        store = driver.catalog.store
        self.sweeps[driver.name] = CaseSweep(
            self.context, store, await store.read_grid(driver.name), CLUSTER_CLOCK.get_bounds
        )

    async def finish_sweep(self, driver):
        with suppress(GridDeletedError):
            _ = [case async for case in self.sweeps.pop(driver.name).iterate_cases()]

    async def collect_garbage(self, driver):
        assert (await collect_garbage(self.context, 0.0)).error is None

    async def back_up(self, driver):
        report = await create_backup(self.context, self.backup_directory, lambda *_: None)
        self.snapshots.append(copy.deepcopy(self.grids))
        assert (report.snapshot, report.lost_blob_count) == (len(self.snapshots), 0)

    async def restore_grid(self, driver):
        number, snapshot = self.random.choice([item for item in enumerate(self.snapshots, 1) if driver.name in item[1]])
        with expect_error(ConflictError if driver.name in self.grids else None):
            await restore_backup(self.context, self.backup_directory, number, lambda *_: None, [driver.name])
            self.grids[driver.name] = copy.deepcopy(snapshot[driver.name])
            previous_id, driver.id = driver.id, (await driver.catalog.get_grid(driver.name)).id
            assert driver.id.incarnation > previous_id.incarnation
            await driver.elect_leader()

    async def check_grid(self, driver):
        """Read through a new catalog, so that no cache hides a deleted blob or an outdated mark."""
        catalog, grid, blobs = driver.create_catalog(), self.grids.get(driver.name), self.context.blobs
        listed = await catalog.list_grids()
        record = next((record for record in listed.records if record.name == driver.name), None)
        assert (listed.errors, record is None) == ({}, grid is None)
        if grid is None:
            return
        assert ([record.latest.case.case_id] if record.latest else []) == list(
            map(format_key, grid.find_keys("published")[-1:])
        )
        for model, text in zip(await catalog.list_model_versions(driver.name), grid.models, strict=True):
            assert (
                await blobs.get((await catalog.read_model_manifest(model)).header)
                == f"{text} of {driver.name}".encode()
            )
        for case, key in zip(await catalog.list_cases(driver.name), sorted(grid.cases, reverse=True), strict=True):
            expected = grid.cases[key]
            assert (case.case_id, case.status, case.model.model_digest) == (
                format_key(key),
                expected.status,
                expected.model,
            )
            assert await blobs.get(case.forecast) == f"{expected.table} of {driver.name}".encode()
            if case.status == "published":
                assert await catalog.read_result_file(case, "summary.json") == b"tables"
                assert await catalog.read_result_file(case, "nodes.parquet") == b"desno"


@pytest.mark.anyio
@pytest.mark.parametrize("seed", range(3))
async def test_interleaved_operations_match_the_model(context, tmp_path, seed):
    scenario = Scenario(context, tmp_path, seed)
    with use_small_archive_pages():
        for step in range(STEP_COUNT):
            driver = scenario.random.choice(scenario.drivers)
            operation = scenario.choose_operation(driver)
            print(step, operation.__name__, scenario.drivers.index(driver))
            await operation(driver)
            for checked_driver in scenario.drivers:
                await scenario.check_grid(checked_driver)
    for driver in scenario.drivers:
        await driver.catalog.store.delete_grid(driver.name)
