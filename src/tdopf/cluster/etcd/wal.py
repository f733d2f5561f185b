"""Reading Raft's entries, vote and commit index from an etcd member's write-ahead log."""

import hashlib
import os
import struct
from collections import defaultdict
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 5
_NORMAL_ENTRY = 0
_VARINT, _LENGTH_DELIMITED = 0, 2
_SECTOR_BYTES = 512
_CRC32C_POLYNOMIAL, _CRC_MASK = 0x82F63B78, 0xFFFFFFFF


class LogPosition(NamedTuple):
    """Tuple order is Raft's "at least as up to date" relation."""

    term: int
    log_index: int


class LogState(NamedTuple):
    position: LogPosition | None  # Of the last entry or snapshot; None if the member has no log.
    vote_term: int  # The member votes for no new candidate in this term or an earlier one.
    commit_index: int = 0  # The entries up to this index are committed. Later ones may be too.
    member_id: int = 0


class EntryDigest(NamedTuple):
    term: int
    sha256: bytes


class _Record(NamedTuple):
    type: int
    fields: dict[int, int]
    data: memoryview
    payload: memoryview
    previous_crc: int
    crc: int
    end_offset: int

    def has_valid_crc(self) -> bool:
        return update_crc(self.previous_crc, self.payload) == self.crc


def parse_file_index(path: Path) -> int:
    """Return the index in the name of a snapshot, or of a log file, which the log's next entry had at its creation."""
    return int(path.stem.partition("-")[2], 16)


def list_segments(data_directory: Path, from_index: int | None = None) -> list[Path]:
    """Return the files of the log, oldest first, without those that precede the entry at ``from_index``."""
    paths = sorted(data_directory.glob("member/wal/*.wal"))
    if from_index is None:
        return paths
    return paths[
        max((number for number, path in enumerate(paths) if parse_file_index(path) <= from_index), default=0) :
    ]


def read_log_state(data_directory: Path) -> LogState:
    positions, commit_indices, vote_term, member_id = [], {0}, 0, 0
    last_entry = None
    for path in reversed(list_segments(data_directory)):
        # A later record overwrites entries from its index on, so the last entry in file order ends the log.
        for record_type, fields, *_ in _iterate_records(memoryview(path.read_bytes())):
            if record_type == _ENTRY_RECORD:
                last_entry = fields
            elif record_type == _STATE_RECORD:
                term, vote = fields[1], fields[2]
                vote_term = max(vote_term, term if vote else term - 1)
                commit_indices.add(fields[3])
            elif record_type == _METADATA_RECORD:
                member_id = fields[1]
            elif fields[1] > 0:
                positions.append(LogPosition(term=fields[2], log_index=fields[1]))
        if last_entry is not None:
            positions.append(LogPosition(term=last_entry[2], log_index=last_entry[3]))
            break
    position = max(positions, default=None)
    # A damaged record can end the log before its commit index.
    commit_index = max(index for index in commit_indices if index <= (position.log_index if position else 0))
    return LogState(position, max(vote_term, position.term if position else 0), commit_index, member_id)


def read_entry_digests(
    data_directory: Path, first_index: int, last_index: int, committed_only: bool
) -> list[EntryDigest]:
    """Return the entries from ``first_index`` on, as far as the log has them intact, up to ``last_index``."""
    entries = takewhile(_Record.has_valid_crc, _read_entries(data_directory, first_index, last_index, committed_only))
    return [EntryDigest(entry.fields[2], hashlib.sha256(entry.data).digest()) for entry in entries]


def may_have_entry(data_directory: Path, first_index: int, key: bytes) -> bool:
    """Return False only if no entry from ``first_index`` on, committed or not, has ``key`` or changes the members."""
    if (position := read_log_state(data_directory).position) is None:
        return True
    if position.log_index < first_index:
        return False
    entries = _read_entries(data_directory, first_index, position.log_index, committed_only=False)
    is_complete = len(entries) == position.log_index - first_index + 1
    return not is_complete or any(entry.fields[1] != _NORMAL_ENTRY or key in bytes(entry.data) for entry in entries)


def _read_entries(data_directory: Path, first_index: int, last_index: int, committed_only: bool) -> list[_Record]:
    entries: list[_Record] = []
    committed_count = 0
    for path in list_segments(data_directory, from_index=first_index):
        for record in _iterate_records(memoryview(path.read_bytes())):
            record_type, fields = record.type, record.fields
            if record_type == _ENTRY_RECORD and fields[3] <= min(last_index, first_index + len(entries)):
                del entries[max(0, fields[3] - first_index) :]
                if fields[3] >= first_index:
                    entries.append(record)
            elif record_type == _STATE_RECORD:
                committed_count = min(len(entries), max(committed_count, fields[3] - first_index + 1))
                if committed_count > last_index - first_index:
                    return entries
            elif record_type == _SNAPSHOT_RECORD and fields[1] >= first_index + committed_count:
                return entries[:committed_count]  # The leader's snapshot has superseded the later entries.
    return entries[:committed_count] if committed_only else entries


def commit_whole_log(data_directory: Path, applied_index: int) -> None:
    """Record every entry of a stopped member as committed, after adding empty ones up to ``applied_index``.

    ``--force-new-cluster`` discards the entries after the recorded commit index, which lags behind the last
    acknowledged write. It then appends entries of its own, which etcd skips if the database is ahead of them.
    """
    position, path = read_log_state(data_directory).position, list_segments(data_directory)[-1]
    assert position is not None
    records = list(_iterate_records(memoryview(path.read_bytes())))
    state = next((each.fields for each in reversed(records) if each.type == _STATE_RECORD), {1: 0, 2: 0})
    last_index, term = max(position.log_index, applied_index), max(position.term, state[1])
    payloads = [
        (_ENTRY_RECORD, _encode_integers(_NORMAL_ENTRY, term, index))
        for index in range(position.log_index + 1, last_index + 1)
    ]
    frames, crc = [], records[-1].crc
    for record_type, payload in [*payloads, (_STATE_RECORD, _encode_integers(term, state[2], last_index))]:
        crc = update_crc(crc, payload)
        body = _encode_integers(record_type, crc) + bytes([3 << 3 | _LENGTH_DELIMITED, len(payload)]) + payload
        padding_bytes = -len(body) % _FRAME_HEADER.size
        header = len(body) | ((0x80 | padding_bytes) << _LENGTH_BITS if padding_bytes else 0)
        frames.append(_FRAME_HEADER.pack(header) + body + bytes(padding_bytes))
    with path.open("r+b") as file:
        file.seek(records[-1].end_offset)
        file.write(b"".join(frames))
        file.truncate()  # A torn record may follow.
        file.flush()
        os.fsync(file.fileno())


def count_used_bytes(segment_path: Path) -> int:
    """Return the length of a log file without its preallocated zeros."""
    with segment_path.open("rb") as file:
        file_bytes, offset = file.seek(0, os.SEEK_END), 0
        while file.seek(offset) < file_bytes and (header := int.from_bytes(file.read(_FRAME_HEADER.size), "little")):
            offset = min(
                offset + _FRAME_HEADER.size + header % (1 << _LENGTH_BITS) + (header >> _LENGTH_BITS & 7), file_bytes
            )
        return offset


def can_resume_log(own_entries: list[EntryDigest], committed_entries: list[EntryDigest]) -> bool:
    """Return whether Raft makes a log equal to the cluster's. Both lists start at the last entry that it committed.

    Raft overwrites the entries from the first whose term differs, and takes those with an equal term to be equal.
    """
    for index, (own, committed) in enumerate(zip(own_entries, committed_entries, strict=False)):
        if own != committed:
            return index > 0 and own.term < committed.term
    return 0 < len(own_entries) <= len(committed_entries)


def _iterate_records(segment: memoryview) -> Iterator[_Record]:
    """Yield the records up to the preallocated zeros or a record torn by a power loss.

    A record with a wrong CRC is skipped, unless it is an entry. Entries are large, so the caller checks those it uses.
    """
    offset = previous_crc = 0
    try:
        while header := _FRAME_HEADER.unpack_from(segment, offset)[0]:
            start = offset + _FRAME_HEADER.size
            end = start + header % (1 << _LENGTH_BITS)
            offset = end + (header >> _LENGTH_BITS & 7)
            record, payload = _parse_message(segment[start:end])
            if payload and _has_zero_sector(segment, start, offset) and update_crc(previous_crc, payload) != record[2]:
                return
            if record[1] == _ENTRY_RECORD or (
                record[1] in (_METADATA_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD)
                and update_crc(previous_crc, payload) == record[2]
            ):
                fields, data = _parse_message(payload)
                yield _Record(record[1], defaultdict(int, fields), data, payload, previous_crc, record[2], offset)
            previous_crc = record[2]
    except (struct.error, LookupError, ValueError):
        return


def _has_zero_sector(segment: memoryview, start: int, end: int) -> bool:
    """Return whether a sector's share of [``start``, ``end``) is all zeros, as it is if the sector was not written."""
    sector_offsets = range(start - start % _SECTOR_BYTES, end, _SECTOR_BYTES)
    return not all(any(segment[max(start, offset) : min(end, offset + _SECTOR_BYTES)]) for offset in sector_offsets)


def update_crc(crc: int, data: bytes | memoryview) -> int:
    """Continue the CRC-32C that etcd chains through the payloads of all records."""
    crc ^= _CRC_MASK
    for byte in data:
        crc = crc >> 8 ^ _CRC_TABLE[crc & 0xFF ^ byte]
    return crc ^ _CRC_MASK


def _compute_crc_remainder(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ _CRC32C_POLYNOMIAL * (value & 1)
    return value


_CRC_TABLE = [_compute_crc_remainder(byte) for byte in range(256)]


def _parse_message(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """Return a Protocol Buffers message's integer fields by number, and its only bytes field."""
    integers, payload, offset = {}, message[:0], 0
    while offset < len(message):
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        field_number, wire_type = divmod(tag, 8)
        if field_number > 0 and wire_type == _VARINT:
            integers[field_number] = value
        elif wire_type == _LENGTH_DELIMITED and offset + value <= len(message):
            payload, offset = message[offset : offset + value], offset + value
        else:
            raise ValueError(f"invalid field with tag {tag} before offset {offset}")
    return integers, payload


def _encode_integers(*values: int) -> bytes:
    """Return a Protocol Buffers message that has ``values`` as its fields 1, 2 and so on."""
    message = bytearray()
    for field_number, value in enumerate(values, 1):
        message.append(field_number << 3 | _VARINT)
        shifts = range(0, max(value.bit_length(), 1), 7)
        message += bytes(value >> shift & 0x7F | 0x80 * (shift != shifts[-1]) for shift in shifts)
    return bytes(message)


def _parse_varint(message: memoryview, offset: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := message[offset]) & 0x80:
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | byte << shift, offset + 1
