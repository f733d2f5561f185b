from contextlib import suppress

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.supervisor.operations import add_storage_group
from testbed.cluster import start_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a group that was cut off cannot know that it missed a mark"
)
def test_group_that_was_cut_off_during_a_publication_does_not_answer_without_its_mark(tmp_path):
    async def advance_mark_in_first_group(context):
        config = replace(context.config, nodes=tuple(node for node in context.config.nodes if not node.storage_group))
        await BlobClient(lambda: config, context.rpc).advance_mark("main", 1)

    async def is_mark_missed(context):
        with suppress(StorageUnavailableError):
            return "main" not in await context.blobs.read_marks()
        return False

    with start_cluster(
        tmp_path, roles=[Role.STORAGE], settings={"storage": {"repair_interval_seconds": 3600}}
    ) as cluster:
        first_group = cluster.get_node_names("storage")
        cluster.run(add_storage_group)
        cluster.run(advance_mark_in_first_group)
        for name in first_group:
            cluster.stop_node(name)
        assert not cluster.run(is_mark_missed)
