"""The client's objects stay bound to their cases, and a repeated correction applies once."""

import os
from functools import partial

import msgspec
import pytest

from tdopf.api.errors import NotFoundError
from testbed.cluster import wait_until
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    publish_forecast,
    write_grid,
)


def test_objects_of_a_deleted_grid_return_nothing_of_its_successor(client, grid, tmp_path):
    pending_case = client.submit_forecast(grid, encode_forecast(0.9), format_interval(0))
    result = publish_forecast(client, grid, 0, encode_forecast(0.9))
    batch = msgspec.structs.replace(client.submit_batch(grid, [encode_forecast()], batch_id="a"), status="running")
    client.delete_grid(grid)
    client.add_grid(tmp_path / "grid")
    successor = publish_forecast(client, grid, 0, encode_forecast(0.6))
    client.submit_batch(grid, [encode_forecast()], batch_id="a")
    for read in (
        partial(result.read_table, "generators"),
        partial(result.get_feeder_setpoints, "radial"),
        partial(result.compare_with, "latest"),
        partial(successor.compare_with, result),
        lambda: list(result.export_opendss_scripts(["radial"])),
        result.list_feeders,
        result.get_contingencies,
        partial(client.wait_for_case, pending_case),
        partial(client.wait_for_batch, batch),
    ):
        with pytest.raises(NotFoundError, match="was deleted"):
            read()
    assert successor.list_feeders() and successor.compare_with(successor)


def test_repeated_correction_applies_once_but_can_be_solved_again(client, grid, tmp_path):
    def correct_forecast(table):
        return client.wait_for_case(client.correct_forecast(grid, table, format_interval(0)))

    first, second = encode_forecast(0.7), encode_forecast(0.9)
    publish_forecast(client, grid, 0)
    cases = [correct_forecast(table) for table in (first, first, second, first)]
    assert [case.revision for case in cases] == [1, 1, 2, 1] and client.get_latest(grid).revision == 2
    assert f"{format_interval(0)}-r3" in cases[-1].warnings[0]
    assert [correct_forecast(INFEASIBLE_FORECAST).revision for _ in range(2)] == [3, 4]
    assert correct_forecast(encode_forecast()).revision == 5
    client.add_grid(write_grid(tmp_path / "changed", grid, FEEDER_ROWS[:1]))
    assert [correct_forecast(encode_forecast()).revision for _ in range(2)] == [6, 6]


def test_repeated_correction_applies_once_after_its_table_has_expired(client, http, grid):
    client.update_policy(grid, result_retention_seconds=0.001)
    publish_forecast(client, grid, 0)
    for scale in (0.7, 0.9):
        client.wait_for_case(client.correct_forecast(grid, encode_forecast(scale), format_interval(0)))

    wait_until(lambda: http.get(f"/v1/grids/{grid}/forecasts/{format_interval(0)}-r1/table").status_code == 410)
    assert client.correct_forecast(grid, encode_forecast(0.7), format_interval(0)).revision == 1


def test_correction_is_read_from_a_pipe(client, grid):
    publish_forecast(client, grid, 0)
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, table := encode_forecast(0.7))
    os.close(write_descriptor)
    try:
        case = client.correct_forecast(grid, f"/dev/fd/{read_descriptor}", format_interval(0))
    finally:
        os.close(read_descriptor)
    assert client.read_forecast(grid, case.case_id) == table
