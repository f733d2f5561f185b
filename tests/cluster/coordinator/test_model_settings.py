"""A leader completes an earlier release's result from the model that it was solved for."""

from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tdopf.cluster.coordinator.cases.inputs import CaseInputs
from tdopf.cluster.inputs.loader import LoadedModel
from tdopf.formats.grid.model_blobs import encode_feeder
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.model.element_index import index_grid
from tests.cluster.coordinator.test_case_inputs import GRID, MODEL, REF, MemoryBlobs, create_case
from tests.formats.opendss.test_device_positions import OPTIMIZED, REGULATOR
from tests.support.original_models import SolvedModel


@pytest.mark.anyio
async def test_new_fixed_tap_replaces_that_of_a_result_without_model_settings(tmp_path):
    commands = f"{REGULATOR}~ maxtapchange=0\n"
    old = SolvedModel(tmp_path, commands, **OPTIMIZED)
    new = SolvedModel(tmp_path, f"{commands}Edit Transformer.t wdg=2 tap=1.025", **OPTIMIZED)
    devices = decode_table(old.files["devices.parquet"]).drop_columns("model_setting")
    files = {**old.files, "devices.parquet": encode_table(devices)}
    new_version = replace(MODEL, number=2, blob_format_version=4)
    models = {
        version: LoadedModel(version, solved.grid.header, index_grid(solved.grid), {"f": REF}, {})
        for version, solved in ((MODEL, old), (new_version, new))
    }
    blobs = MemoryBlobs()
    blobs.get_many = mock.AsyncMock(return_value=[encode_feeder(old.feeder)])
    read_manifest = mock.AsyncMock(return_value=SimpleNamespace(files=files))
    catalog = SimpleNamespace(
        read_result_file=mock.AsyncMock(side_effect=lambda _, name: files[name]), read_result_manifest=read_manifest
    )
    inputs = CaseInputs(catalog, blobs, None)
    inputs.load_model = mock.AsyncMock(side_effect=models.get)
    ref = await inputs.store_initial_state(GRID, replace(create_case(5), model=new_version))
    (warning,) = (await inputs.load_initial_state(new_version, ref)).device_warnings.values()
    assert "changed this fixed device to 1.025" in warning
