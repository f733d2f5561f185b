"""A corrupt database is not copied, and a copy outvotes no intact member."""

import os
import re
import shlex
from contextlib import contextmanager, suppress
from functools import partial

import msgspec
import pytest

from tdopf.cluster.catalog.checksums import create_record_put
from tdopf.cluster.etcd.messages import Compare, EtcdError, Get, Put, decode_items, encode_key_range, encode_transaction
from tdopf.cluster.etcd.recovery import survey_members
from tdopf.cluster.etcd.repair_plan import StoreHash, StoreSample, find_corrupt_members, find_sources, is_store_verified
from tdopf.cluster.transport.tasks import map_concurrently
from testbed.cluster import find_etcd_leader, start_cluster, wait_until
from testbed.service import run_tdopf
from tests.cluster.etcd.test_etcd_availability import read_replica
from tests.cluster.etcd.test_etcd_rejoin import list_kept_directories


class Record(msgspec.Struct):
    text: str


def start_compared_cluster(tmp_path, interval_seconds):
    settings = {"etcd": {"snapshot_count": 100, "corruption_check_interval_seconds": interval_seconds}}
    return start_cluster(tmp_path, roles=["etcd"], settings=settings)


def get_database_path(cluster, name):
    return cluster.directory.get_node_directory(name) / "data" / "member" / "snap" / "db"


def write_record(cluster, put):
    cluster.run(lambda context: context.etcd.transact([], [put], timeout=60))


def exceed_log_retention(cluster):
    """etcd keeps 5,000 entries behind a snapshot; a member that is further behind receives the leader's database."""
    cluster.run(lambda context: map_concurrently(lambda _: context.etcd.put("other", b"", timeout=60), range(5300), 32))


def corrupt_value(cluster, name):
    """Change the value in every page of the running member's database, because a free page may hold it too."""
    path, address = get_database_path(cluster, name), cluster.config.get_node(name).address
    body = encode_key_range("key", None) | {"serializable": True}

    def overwrite_value():
        with path.open("r+b", buffering=0) as database:
            for match in re.finditer(b"saved value", database.read()):
                os.pwrite(database.fileno(), b"wrong", match.start())
        # etcd answers from a buffer until the first write after the commit of its database.
        write_record(cluster, Put("other", b""))
        response = cluster.run(lambda context: context.etcd.endpoints.post_to_member(address, "kv/range", body))
        return any(b"wrong value" in item.value for item in decode_items(response))

    wait_until(overwrite_value)


def replace_database_file(cluster, name):
    """Like a snapshot, a defragmentation renames another file to the database."""
    address = cluster.config.get_node(name).address
    cluster.run(lambda context: context.etcd.endpoints.post_to_member(address, "maintenance/defragment", {}))


def list_witnesses(cluster):
    survey = cluster.run(lambda context: survey_members(context.config, context.rpc))
    return [name for name, probe in survey.probes.items() if probe.disk.is_witness]


def list_members_by_role(cluster):
    """Return the leader, then the two followers."""
    leader = cluster.run(find_etcd_leader)
    return leader, *(name for name in cluster.get_node_names("etcd") if name != leader)


@pytest.mark.parametrize("disk", ["empty", "far behind"])
def test_starting_member_copies_the_intact_follower_instead_of_a_corrupt_leader(tmp_path, disk):
    with start_compared_cluster(tmp_path, 3600) as cluster:
        write_record(cluster, put := create_record_put("key", Record("saved value")))
        leader, intact, restarted = list_members_by_role(cluster)
        cluster.stop_node(restarted)
        if disk == "empty":
            cluster.erase_disk(restarted)
        exceed_log_retention(cluster)
        corrupt_value(cluster, leader)
        cluster.start_node(restarted)
        assert [read_replica(cluster, name) for name in (intact, restarted)] == [put.value] * 2


def test_no_database_is_copied_while_nothing_shows_which_of_two_is_intact(tmp_path):
    with start_compared_cluster(tmp_path, 3600) as cluster:
        write_record(cluster, Put("key", b"saved value"))
        cluster.stop_node("etcd-0")
        cluster.erase_disk("etcd-0")
        corrupt_value(cluster, "etcd-1")
        cluster.start_node("etcd-0", wait=False)
        wait_until(lambda: "databases of etcd-1, etcd-2 differ" in cluster.get_process_state("etcd-0").problem)

        # The procedure of docs/reference/recovery.md.
        for name in ("etcd-0", "etcd-1"):
            cluster.stop_node(name)
        cluster.erase_disk("etcd-1")
        for name in ("etcd-0", "etcd-1"):
            cluster.start_node(name, wait=False)
        run_tdopf(*shlex.split(wait_until(lambda: cluster.get_status().resume_command))[1:])
        assert [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [b"saved value"] * 3


def test_two_members_with_the_same_wrong_record_are_repaired_from_the_third(tmp_path):
    """This is the state after etcd has sent a corrupt leader's database to a running member."""
    with start_compared_cluster(tmp_path, 0.5) as cluster:
        write_record(cluster, put := create_record_put("key", Record("saved value")))
        supervisor = cluster.list_processes()[0]
        supervisor.suspend()
        try:
            for name in ("etcd-0", "etcd-1"):
                corrupt_value(cluster, name)
        finally:
            supervisor.resume()
        wait_until(lambda: len(list_kept_directories(cluster)) >= 2)
        cluster.wait_until_ready()
        assert list_kept_directories(cluster) == ["etcd-0/replaced/1", "etcd-1/replaced/1"]
        assert [read_replica(cluster, name) for name in cluster.get_node_names("etcd")] == [put.value] * 3


def test_copy_of_damage_without_a_checksum_stops_and_replaces_no_intact_member(tmp_path):
    with start_compared_cluster(tmp_path, 0.5) as cluster:
        write_record(cluster, Put("key", b"saved value"))
        wait_until(lambda: len(list_witnesses(cluster)) == 3)
        supervisor = cluster.list_processes()[0]
        supervisor.suspend()
        try:
            for name in ("etcd-0", "etcd-1"):
                corrupt_value(cluster, name)
            replace_database_file(cluster, "etcd-0")
        finally:
            supervisor.resume()
        wait_until(lambda: "databases of etcd-1, etcd-2 differ" in cluster.get_process_state("etcd-0").problem)
        assert (read_replica(cluster, "etcd-2"), list_kept_directories(cluster)) == (b"saved value", [])


def test_database_that_etcd_has_replaced_is_no_witness_until_it_is_verified(tmp_path):
    with start_compared_cluster(tmp_path, 0.5) as cluster:
        wait_until(lambda: len(list_witnesses(cluster)) == 3)
        cluster.stop_node("etcd-2")
        replace_database_file(cluster, "etcd-0")
        assert list_witnesses(cluster) == ["etcd-1"]
        cluster.start_node("etcd-2")
        wait_until(lambda: len(list_witnesses(cluster)) == 3)


def create_samples(text):
    """Each word is a member: a digit for its content, then `w` for a witness and `d` for a wrong record checksum."""
    return {
        name: StoreSample(StoreHash(0, int(word[0])), "w" in word, word[:1].encode(), frozenset("k" * ("d" in word)))
        for name, word in zip("abcde", text.split(), strict=False)
    }


@pytest.mark.parametrize(
    ("text", "member_count", "corrupt", "sources", "is_first_verified"),
    [
        pytest.param("1 1 1", 3, "", "abc", True, id="all agree"),
        pytest.param("1 1w", 3, "", "ab", False, id="one witness"),
        pytest.param("1 1w 1w", 5, "", "abc", False, id="minority of witnesses"),
        pytest.param("1 1w 1w 1w", 5, "", "abcd", True, id="majority of witnesses"),
        pytest.param("2w 1w 1w", 3, "a", "bc", False, id="outvoted"),
        pytest.param("2 2w 1w", 3, "", "", False, id="copy casts no vote"),
        pytest.param("2wd 2wd 1", 3, "ab", "c", True, id="checksum beats a majority"),
        pytest.param("2wd 1w", 3, "a", "b", False, id="checksum without a majority"),
        pytest.param("2w 1w", 3, "", "", False, id="unexplained"),
        pytest.param("1w", 3, "", "", False, id="nothing to compare"),
    ],
)
def test_verdicts_of_a_comparison(text, member_count, corrupt, sources, is_first_verified):
    samples = create_samples(text)
    assert find_corrupt_members(samples, member_count) == set(corrupt)
    assert find_sources(samples, member_count) == set(sources)
    assert is_store_verified("a", samples, member_count) == is_first_verified


def corrupt_revision(cluster, name):
    """Lower the ``mod_revision`` of ``key`` in the running member's database; return the wrong value."""
    path, address = get_database_path(cluster, name), cluster.config.get_node(name).address
    revision = cluster.run(lambda context: context.etcd.get("key", timeout=60)).mod_revision
    assert revision < 128  # It is stored in one byte.

    def overwrite_revision():
        with path.open("r+b", buffering=0) as database:
            for match in re.finditer(rb"\x0a\x03key\x10.\x18(.)", database.read(), re.DOTALL):
                os.pwrite(database.fileno(), bytes([revision - 1]), match.start(1))
        write_record(cluster, Put("other", b""))
        body = encode_key_range("key", None)
        response = cluster.run(lambda context: context.etcd.endpoints.post_to_member(address, "kv/range", body))
        return decode_items(response)[0].mod_revision != revision

    wait_until(overwrite_revision)
    return revision - 1


def test_write_that_only_a_corrupt_member_would_apply_is_not_acknowledged(tmp_path):
    async def update_key(context):
        context.etcd.endpoints.prefer_member(cluster.config.get_node("etcd-0").address)
        for _ in range(100):
            condition = Compare.mod_revision("key", (await context.etcd.get("key", timeout=60)).mod_revision)
            if (await context.etcd.transact([condition], [Put("key", b"updated")], timeout=60)).succeeded:
                return

    with start_compared_cluster(tmp_path, 3600) as cluster:
        wait_until(lambda: len(list_witnesses(cluster)) == 3)
        write_record(cluster, Put("key", b"saved value"))
        corrupt_revision(cluster, "etcd-0")
        cluster.run(update_key)
        for name in ("etcd-1", "etcd-2"):
            wait_until(lambda name=name: read_replica(cluster, name) == b"updated")


def post_transaction(cluster, name, comparisons, operations):
    """Send a transaction to one member, without the client's confirmation."""
    address, body = cluster.config.get_node(name).address, encode_transaction(comparisons, operations, [])
    return cluster.run(lambda context: context.etcd.endpoints.post_to_member(address, "kv/txn", body))


def run_on_member(cluster, name, operation):
    """Return the result of ``operation(etcd)``, with a client that asks the member ``name`` first."""

    async def run_operation(context):
        context.etcd.endpoints.prefer_member(cluster.config.get_node(name).address)
        return await operation(context.etcd)

    return cluster.run(run_operation)


@contextmanager
def start_cluster_with_corrupt_revision(tmp_path):
    """Yield a cluster that repairs nothing, and the true ``mod_revision`` of ``key``. etcd-0 has a lower one."""
    with start_compared_cluster(tmp_path, 3600) as cluster:
        wait_until(lambda: len(list_witnesses(cluster)) == 3)
        write_record(cluster, Put("key", b"saved value"))
        supervisor = cluster.list_processes()[0]
        supervisor.suspend()
        try:
            yield cluster, corrupt_revision(cluster, "etcd-0") + 1
        finally:
            supervisor.resume()


def test_member_that_has_skipped_a_transaction_falsifies_no_read_or_write(tmp_path):
    with start_cluster_with_corrupt_revision(tmp_path) as (cluster, revision):
        run = partial(run_on_member, cluster, "etcd-0")
        puts = [Put("key", b"updated"), Put("created", b"first")]
        assert post_transaction(cluster, "etcd-1", [Compare.mod_revision("key", revision)], puts)["succeeded"]
        assert run(lambda etcd: etcd.get("key", timeout=60)).value == b"updated"
        assert run(lambda etcd: etcd.count_keys(["created"])) == [1]
        assert run(lambda etcd: etcd.get("created"))

        is_absent = Compare.create_revision("created", 0)
        result = run(lambda etcd: etcd.transact([is_absent], [Put("created", b"second")], [Get("created")], timeout=60))
        assert (result.succeeded, [item.value for item in result.reads[0]]) == (False, [b"first"])


def test_member_that_has_applied_a_transaction_alone_falsifies_no_read_or_write(tmp_path):
    with start_cluster_with_corrupt_revision(tmp_path) as (cluster, revision):
        run = partial(run_on_member, cluster, "etcd-0")
        is_older = Compare.mod_revision("key", revision, "LESS")
        assert not run(lambda etcd: etcd.transact([is_older], [Put("created", b"")], timeout=60)).succeeded
        assert run(lambda etcd: etcd.get("created", timeout=60)) is None


def test_member_that_has_skipped_a_transaction_is_repaired(tmp_path):
    with start_compared_cluster(tmp_path, 3600) as cluster:
        wait_until(lambda: len(list_witnesses(cluster)) == 3)
        write_record(cluster, Put("key", b"saved value"))
        condition = Compare.mod_revision("key", corrupt_revision(cluster, "etcd-1") + 1)
        post_transaction(cluster, "etcd-0", [condition], [Put("key", b"new")])
        with suppress(EtcdError):  # The repair may end the member before it answers.
            replace_database_file(cluster, "etcd-1")  # A new file is compared at once.
        wait_until(lambda: list_kept_directories(cluster) == ["etcd-1/replaced/1"])
        cluster.wait_until_ready()
        assert read_replica(cluster, "etcd-1") == b"new"
