import asyncio
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from tdopf.cluster.config.schema import Role
from tdopf.cluster.storage.client import BlobClient
from tdopf.cluster.storage.messages import StorageUnavailableError
from tdopf.cluster.supervisor.operations import add_storage_group
from tdopf.filesystem.origin import mark_as_original
from tdopf.filesystem.volatile_record import VolatileRecord
from testbed.cluster import INFRASTRUCTURE_ROLES, start_cluster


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


@pytest.mark.parametrize("is_image", [False, True])
def test_replica_with_an_old_disk_does_not_confirm_outdated_marks(tmp_path, is_image):
    async def is_mark_missed(context):
        for _ in range(30):
            with suppress(StorageUnavailableError):
                return "main" not in await context.blobs.read_marks_of_every_group()
            await asyncio.sleep(0.2)
        return False

    with start_cluster(tmp_path, roles=[Role.STORAGE]) as cluster:
        old_disk = cluster.copy_disk("storage-1")
        cluster.stop_node("storage-2")
        cluster.run(lambda context: context.blobs.advance_mark("main", 1))
        for name in ("storage-0", "storage-1"):
            cluster.stop_node(name)
        cluster.restore_disk("storage-1", old_disk)
        if is_image:
            mark_as_original(cluster.directory.get_node_directory("storage-1"))
            shutil.rmtree(VolatileRecord(cluster.directory.get_node_directory("storage-1") / "marks-v1").directory)
        for name in ("storage-1", "storage-2"):
            cluster.start_node(name, wait=False)
        assert not cluster.run(is_mark_missed)


def test_copied_replica_serves_beside_a_stopped_one_while_etcd_has_a_quorum(tmp_path):
    with start_cluster(tmp_path, roles=INFRASTRUCTURE_ROLES) as cluster:
        copy = cluster.copy_disk("storage-1")
        for name in ("storage-0", "storage-1"):
            cluster.stop_node(name)
        cluster.restore_disk("storage-1", copy)
        cluster.start_node("storage-1")
        assert cluster.run(lambda context: context.blobs.read_marks()) == {}


def test_replica_that_is_restored_in_place_does_not_confirm_outdated_marks(tmp_path):
    async def is_mark_missed(context):
        for _ in range(30):
            with suppress(StorageUnavailableError):
                return "main" not in await context.blobs.read_marks_of_every_group()
            await asyncio.sleep(0.2)
        return False

    with start_cluster(tmp_path, roles=[Role.STORAGE]) as cluster:
        old_disk = cluster.copy_disk("storage-1")
        cluster.stop_node("storage-2")
        cluster.run(lambda context: context.blobs.advance_mark("main", 1))
        for name in ("storage-0", "storage-1"):
            cluster.stop_node(name)
        for source in old_disk.iterdir():
            target = cluster.directory.get_node_directory("storage-1") / source.name
            if source.is_file() and source.read_bytes() != target.read_bytes():
                source.replace(target)
        for name in ("storage-1", "storage-2"):
            cluster.start_node(name, wait=False)
        assert not cluster.run(is_mark_missed)
