"""The import process has only its host's wall clock."""

import time
from unittest.mock import patch

from tdopf.model.case_status import CaseStatus
from tdopf.service.import_process import _read_reusable_feeders
from tests.cluster.catalog.test_catalog import run_with_grid


@run_with_grid
async def test_import_on_a_host_with_a_fast_clock_ends_no_pending_forecast(grid):
    case = await grid.submit_case(0, deadline=600.0)
    with patch("time.time", return_value=time.time() + 3600):
        await _read_reusable_feeders(grid.context, grid.name)
    assert (await grid.reload_case(case)).status is CaseStatus.QUEUED
