import itertools

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from tdopf.cluster.etcd.recovery_plan import (
    EMPTY_LOG_POSITION,
    Assurance,
    MemberActivity,
    MemberDisk,
    RecoveryBlockedError,
    StartMode,
    needs_recovery,
    plan_recovery,
)
from tdopf.cluster.etcd.wal import LogPosition, can_resume_log, read_entry_digests, read_log_state, update_crc
from tdopf.cluster.transport.method import RefusedError
from tests.support.etcd_log import encode_frame, encode_varint

positions = st.builds(LogPosition, st.integers(1, 3), st.integers(1, 3))


@settings(derandomize=True, deadline=None)
@given(st.sampled_from([3, 5]).flatmap(lambda count: st.lists(positions | st.none(), min_size=count, max_size=count)))
def test_every_quorum_of_the_started_members_includes_the_newest_log(logs):
    majority = len(logs) // 2 + 1
    assume(len(logs) - logs.count(None) >= majority)
    plan = plan_recovery({str(index): MemberDisk(log) for index, log in enumerate(logs)})
    started_logs = [logs[int(name)] for name in plan]
    assert len(started_logs) >= majority and None not in started_logs and set(plan.values()) == {StartMode.RESUME}
    assert all(max(filter(None, logs)) in quorum for quorum in itertools.combinations(started_logs, majority))


def test_empty_disks_bootstrap_only_if_no_member_has_ever_served():
    new_disk = MemberDisk(None, may_bootstrap=True)
    assert plan_recovery(dict.fromkeys("abc", new_disk)) == dict.fromkeys("abc", StartMode.BOOTSTRAP)
    with pytest.raises(RefusedError, match="only 0 of 3"):
        plan_recovery({"a": new_disk, "b": new_disk, "c": MemberDisk(None)})


def test_cluster_without_any_log_is_founded_again_only_with_all_members_and_accepted_loss():
    disks = {"a": MemberDisk(None), "b": MemberDisk(EMPTY_LOG_POSITION), "c": MemberDisk(EMPTY_LOG_POSITION)}
    assert plan_recovery(disks, 0, Assurance.LOSS_IS_ACCEPTED) == dict.fromkeys("abc", StartMode.BOOTSTRAP)
    for absent_count, assurance, required in [
        (0, Assurance.DISKS_ARE_CURRENT, Assurance.LOSS_IS_ACCEPTED),
        (2, Assurance.LOSS_IS_ACCEPTED, None),
    ]:
        with pytest.raises(RecoveryBlockedError) as blocked:
            plan_recovery(disks, absent_count, assurance)
        assert blocked.value.required_assurance is required


def test_log_on_which_etcd_fails_is_left_out_unless_it_alone_has_a_committed_entry():
    failed = MemberDisk(LogPosition(2, 10), commit_index=9, has_failed=True)
    current, lagging = MemberDisk(LogPosition(2, 9)), MemberDisk(LogPosition(2, 5))
    assert plan_recovery({"a": failed, "b": current, "c": lagging}) == dict.fromkeys("bc", StartMode.RESUME)
    assert plan_recovery({"a": failed, "b": failed, "c": lagging}) == dict.fromkeys("ab", StartMode.RESUME)
    with pytest.raises(RecoveryBlockedError, match="log of a, the only reachable one with committed entry 9"):
        plan_recovery({"a": failed, "b": lagging, "c": lagging})


def test_single_log_is_trusted_only_if_a_minority_of_disks_was_lost():
    survivor, lost, rejoining = MemberDisk(LogPosition(2, 9)), MemberDisk(None), MemberDisk(None, is_rejoining=True)
    assert plan_recovery({"a": rejoining, "b": lost, "c": survivor}) == {"b": StartMode.EMPTY, "c": StartMode.RESUME}
    with pytest.raises(RefusedError, match="only 1 of 3"):
        plan_recovery({"a": lost, "b": lost, "c": survivor})


def test_recovery_interrupts_neither_a_serving_cluster_nor_an_election():
    serving, electing, stopped = MemberActivity(True, True), MemberActivity(True, False), MemberActivity(False, False)
    assert not needs_recovery([serving, electing, stopped], is_election_overdue=True)
    assert not needs_recovery([electing, electing, stopped], is_election_overdue=False)
    assert needs_recovery([electing, electing, stopped], is_election_overdue=True)
    assert needs_recovery([electing, stopped, stopped], is_election_overdue=False)


def test_recovery_does_not_interrupt_a_member_that_is_still_starting():
    starting, stopped = MemberActivity(True, False, is_starting=True), MemberActivity(False, False)
    assert not needs_recovery([starting, starting, stopped], is_election_overdue=True)
    assert needs_recovery([starting, starting, stopped], is_election_overdue=False, absent_count=2)


def encode_record(record_type, payload, crc=None):
    """A CRC record precedes the record, and restarts the chain of CRCs."""
    return encode_frame(4, b"", 0) + encode_frame(record_type, payload, update_crc(0, payload) if crc is None else crc)


def encode_entry(term, index):
    return encode_record(2, [0x08, 0, 0x10, term, 0x18, index & 0x7F | 0x80, index >> 7])


def encode_large_entry(term, index, written_data, stored_data):
    header = bytes([0x08, 0, 0x10, term, 0x18, index, 0x22, *encode_varint(len(written_data))])
    return encode_record(2, header + stored_data, update_crc(0, header + written_data))


def test_crc_has_the_standard_check_value():
    assert update_crc(update_crc(0, b"1234"), b"56789") == 0xE3069283


def encode_snapshot(term, index):
    return encode_record(5, [0x08, index, 0x10, term])


@pytest.mark.parametrize(
    ("segments", "expected"),
    [
        pytest.param([], None, id="no log"),
        pytest.param([encode_snapshot(0, 0)], None, id="new log"),
        pytest.param([encode_entry(2, 299) + encode_entry(2, 300) + bytes(64)], (2, 300), id="preallocated"),
        pytest.param([encode_entry(2, 9) + encode_entry(3, 8)], (3, 8), id="overwritten suffix"),
        pytest.param([encode_entry(2, 9) + encode_entry(2, 10)[:32] + bytes(64)], (2, 9), id="torn record"),
        pytest.param(
            [encode_entry(2, 9) + encode_large_entry(2, 10, b"x" * 2000, b"x" * 900 + bytes(1100))],
            (2, 9),
            id="torn data",
        ),
        pytest.param([encode_large_entry(2, 10, bytes(2000), bytes(2000))], (2, 10), id="intact zeros"),
        pytest.param([encode_entry(2, 9) + encode_entry(2, 10)[:34]], (2, 9), id="truncated file"),
        pytest.param([encode_entry(2, 9), encode_record(4, [])], (2, 9), id="new segment"),
        pytest.param([encode_entry(2, 9) + encode_snapshot(3, 90)], (3, 90), id="received snapshot"),
        pytest.param([encode_entry(2, 9) + encode_snapshot(2, 5)], (2, 9), id="local snapshot"),
    ],
)
def test_log_position(tmp_path, segments, expected):
    wal_directory = tmp_path / "member" / "wal"
    wal_directory.mkdir(parents=True)
    for index, segment in enumerate(segments):
        (wal_directory / f"{index:016x}-0.wal").write_bytes(segment)
    assert read_log_state(tmp_path).position == expected


@pytest.mark.parametrize(("term", "vote", "expected"), [(2, 0, 2), (5, 0, 4), (5, 7, 5)])
def test_vote_term(tmp_path, term, vote, expected):
    (tmp_path / "member" / "wal").mkdir(parents=True)
    segment = encode_entry(2, 9) + encode_record(3, [0x08, term, 0x10, vote, 0x18, 9])
    (tmp_path / "member" / "wal" / "0-0.wal").write_bytes(segment)
    assert read_log_state(tmp_path).vote_term == expected


def encode_commit(index):
    return encode_record(3, [0x08, 3, 0x10, 0, 0x18, index])


def encode_entries(*terms):
    return b"".join(encode_entry(term, index) for index, term in enumerate(terms, 9))


@pytest.mark.parametrize(
    ("peer_records", "expected"),
    [
        pytest.param([encode_entries(2, 2, 2, 3), encode_commit(12)], True, id="prefix"),
        pytest.param([encode_entries(2, 2, 3), encode_commit(11)], True, id="uncommitted suffix"),
        pytest.param([encode_entries(2, 2, 2), encode_entry(3, 10), encode_commit(10)], True, id="overwritten suffix"),
        pytest.param([encode_entries(2, 2, 2), encode_commit(10)], False, id="peer is behind"),
        pytest.param([encode_entries(3, 3, 3), encode_commit(11)], False, id="committed entry is lost"),
        pytest.param([encode_entries(2, 2, 2), encode_snapshot(3, 90), encode_commit(90)], False, id="superseded"),
        pytest.param(
            [encode_entries(2, 2), encode_commit(10), encode_snapshot(2, 10), encode_entry(2, 11), encode_commit(11)],
            True,
            id="local snapshot",
        ),
        pytest.param(
            [encode_entries(2), encode_large_entry(2, 10, b"x", b"x"), encode_entry(3, 11), encode_commit(11)],
            False,
            id="reused term",
        ),
    ],
)
def test_log_is_resumed_only_if_raft_makes_it_equal_to_the_committed_one(tmp_path, peer_records, expected):
    for name, segment in (("own", encode_entries(2, 2, 2) + encode_commit(9)), ("peer", b"".join(peer_records))):
        (tmp_path / name / "member" / "wal").mkdir(parents=True)
        (tmp_path / name / "member" / "wal" / "0-0.wal").write_bytes(segment)
    own_entries = read_entry_digests(tmp_path / "own", 9, 11, committed_only=False)
    assert len(own_entries) == 3
    assert can_resume_log(own_entries, read_entry_digests(tmp_path / "peer", 9, 11, committed_only=True)) == expected


def test_commit_index_beyond_the_end_of_the_log_is_ignored(tmp_path):
    states = [encode_record(3, [0x08, 2, 0x10, 1, 0x18, *encode_varint(index)]) for index in (128 + 2048, 299)]
    (tmp_path / "member" / "wal").mkdir(parents=True)
    (tmp_path / "member" / "wal" / "0-0.wal").write_bytes(b"".join([*states, encode_entry(2, 300)]))
    assert read_log_state(tmp_path).commit_index == 299
