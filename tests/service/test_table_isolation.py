"""Tables that expand without bound, and parser processes that die."""

import io

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tdopf.api.errors import InvalidRequestError
from tdopf.cluster.config.schema import Role
from testbed.service import format_interval, publish_forecast


def encode_repeated_rows(element, row_count, group_count, **options):
    output = io.BytesIO()
    table = pa.table({"element": pa.repeat(element, row_count), "scale": pa.repeat(1.0, row_count)})
    with pq.ParquetWriter(output, table.schema, compression="zstd", **options) as writer:
        for _ in range(group_count):
            writer.write_table(table)
    return output.getvalue()


def list_parsing_nodes(cluster):
    names = [*cluster.get_node_names(Role.GATEWAY), *cluster.get_node_names(Role.COORDINATOR)]
    return [psutil.Process(cluster.get_pid(name)) for name in names]


@pytest.mark.parametrize(
    ("shape", "options"),
    [
        pytest.param(("bus.1", 1_000_000, 49), {}, id="run lengths"),
        pytest.param(("x" * 100_000, 200, 40), {}, id="dictionary"),
        pytest.param(("x" * 100_000, 200, 40), {"use_dictionary": False}, id="compression"),
        pytest.param(
            ("x" * 100_000, 200, 40),
            {"use_dictionary": False, "column_encoding": {"element": "DELTA_BYTE_ARRAY"}},
            id="shared prefixes",
        ),
    ],
)
def test_expanding_table_is_refused_without_growing_a_node(cluster, client, grid, shape, options):
    table = encode_repeated_rows(*shape, **options)
    assert len(table) < 1 << 20
    nodes = list_parsing_nodes(cluster)
    initial_sizes = [node.memory_info().rss for node in nodes]
    with pytest.raises(InvalidRequestError, match=r"decoding needs more than the limit of 5\d\d MiB"):
        client.submit_forecast(grid, table, format_interval(0))
    publish_forecast(client, grid, 0)
    assert all(node.memory_info().rss < size + (150 << 20) for node, size in zip(nodes, initial_sizes, strict=True))


def test_killed_parser_is_replaced_without_failing_a_forecast(cluster, client, grid):
    publish_forecast(client, grid, 0)
    client.wait_for_case(client.submit_study(grid, b"feeder,element,scale\n,bus.*,0.9\n"))
    parsers = [
        parser for node in list_parsing_nodes(cluster) for child in node.children() for parser in child.children()
    ]
    assert len(parsers) >= 2
    for parser in parsers:
        parser.kill()
    publish_forecast(client, grid, 1, b"feeder,element,scale\n,bus.*,0.9\n")
    study = client.submit_study(grid, b"feeder,element,scale\n,bus.*,0.95\n")
    assert client.wait_for_case(study).status == "published"
