"""A leader parses a forecast once, and prepares its initial state in advance."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tdopf.cluster.catalog.records import CaseRecord, GridPolicy, GridRecord, ModelVersion, Publication
from tdopf.cluster.coordinator.cases.forecast_owner import ForecastOwner
from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.etcd.messages import EtcdUnavailableError
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.cluster.inputs.parser_process import ParseReply
from tdopf.cluster.storage.digest import compute_blob_ref
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.transport.tasks import BackgroundTasks
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.forecast.versions import TABLE_VERSION
from tdopf.model.case_status import CaseKind, CaseStatus
from tdopf.model.element_index import index_grid
from tests.support.solved_grid import copy_solved_grid

pytestmark = pytest.mark.anyio

TABLE = b"feeder,element,scale,remark\n,bus.*,0.9,\n"
REF = compute_blob_ref(TABLE)
MODEL = ModelVersion(1, "digest", REF, 1, 1, 10**6, 0.0)


class MemoryBlobs(dict):
    async def put(self, data):
        self[compute_blob_ref(data)] = data
        return compute_blob_ref(data)

    async def get(self, ref):
        return self[ref]

    async def retain(self, refs):
        return [ref for ref in refs if ref not in self]


def create_case(minutes):
    time = datetime(2025, 1, 1, tzinfo=UTC) + timedelta(minutes=minutes)
    return CaseRecord("grid", str(minutes), CaseKind.FORECAST, time, REF, MODEL, 0.0, 0.0, 90.0, CaseStatus.QUEUED)


GRID = GridRecord("grid", MODEL, GridPolicy(), latest=Publication(create_case(0), 1, REF))


@pytest.fixture
async def leader():
    solved = copy_solved_grid()
    files, header = solved.assemble_files(), solved.grid.header
    object.__setattr__(header.settings, "generator_ramp_mw", np.ones(len(solved.transmission.generator_p_mw)))

    def parse_table(job):
        return ParseReply(parse_forecast(job.table, job.index, job.source))

    catalog = SimpleNamespace(
        read_result_manifest=mock.AsyncMock(return_value=SimpleNamespace(files=files)),
        read_result_file=mock.AsyncMock(side_effect=lambda _, name: files[name]),
        watched_grids={},
        get_table_version=lambda: TABLE_VERSION,
    )
    blobs, parsers = MemoryBlobs(), SimpleNamespace(parse_table=mock.AsyncMock(side_effect=parse_table))
    inputs = CaseInputs(catalog, blobs, parsers)
    inputs.load_model = mock.AsyncMock(return_value=LoadedModel(MODEL, header, index_grid(solved.grid), {}, {}))
    return SimpleNamespace(inputs=inputs, blobs=blobs, read_file=catalog.read_result_file, parse=parsers.parse_table)


async def test_validated_submission_is_not_parsed_again(leader):
    warnings = await leader.inputs.validate_submission(MODEL, TABLE, "noon.csv")
    assert warnings == ("noon.csv: unknown columns are ignored: ['remark']",)
    kept = await leader.inputs.load_forecast(MODEL, await leader.blobs.put(TABLE), TABLE_VERSION)
    assert leader.parse.await_count == 1

    leader.inputs.load_forecast.cache_clear()
    parsed = await leader.inputs.load_forecast(MODEL, REF, TABLE_VERSION)
    assert leader.parse.await_count == 2
    assert (kept.digest, kept.forecast.warnings) == (parsed.digest, parsed.forecast.warnings)


async def test_submission_is_not_mistaken_for_another_table(leader):
    await leader.inputs.validate_submission(MODEL, TABLE, "noon.csv")
    ref = await leader.blobs.put(b"feeder,element,scale\n,bus.*,0\n")
    assert not (await leader.inputs.load_forecast(MODEL, ref, TABLE_VERSION)).forecast.transmission.buses.load_mw.any()


@pytest.mark.parametrize(
    ("minutes", "is_collected", "is_reused"), [(5, False, True), (5, True, False), (15, False, False)]
)
async def test_prepared_state_is_used_only_if_stored_and_for_the_next_interval(
    leader, minutes, is_collected, is_reused
):
    await leader.inputs.prepare_next_case(GRID)
    leader.read_file.reset_mock()
    if is_collected:
        leader.blobs.clear()
    ref = await leader.inputs.store_initial_state(GRID, create_case(minutes))
    state = await leader.inputs.load_initial_state(MODEL, ref)
    assert leader.read_file.called != is_reused
    assert leader.blobs[ref] == state.table
    assert set(state.interval_count) == {minutes / 5}


async def test_failed_preparation_does_not_fail_the_case(leader):
    with mock.patch.object(leader.blobs, "put", side_effect=StorageUnavailableError("no majority")):
        await leader.inputs.prepare_next_case(GRID)
    assert await leader.inputs.store_initial_state(GRID, create_case(5)) in leader.blobs


async def test_publication_records_the_initial_state_if_the_start_was_not_committed(leader):
    case, update_grid = create_case(5), mock.AsyncMock(side_effect=[EtcdUnavailableError("timeout"), None])
    services = mock.Mock(background=BackgroundTasks(), **{"catalog.store.update_grid": update_grid})
    owner = ForecastOwner(services, None, leader.inputs, None, None, GRID, case)
    ref = await owner.start_case()
    await owner.end_case(lambda case: replace(case, status=CaseStatus.PUBLISHED), 2, REF)
    published = update_grid.await_args.args[1](replace(GRID, pending=(case,))).grid.latest.case
    assert (published.case_id, published.initial_state, published.start_count) == ("5", ref, 1)


async def test_parser_is_warmed_up_once_with_an_empty_and_once_with_a_real_table(leader):
    await leader.blobs.put(TABLE)
    for latest in (None, None, GRID.latest, Publication(create_case(5), 2, REF)):
        await leader.inputs.warm_up_parser(replace(GRID, latest=latest))
    assert [call.args[0].table for call in leader.parse.await_args_list] == [b"feeder,element\n", TABLE]
