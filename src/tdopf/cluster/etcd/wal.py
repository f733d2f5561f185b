"""Reading the last Raft entry and vote from a stopped etcd member's write-ahead log."""

import struct
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_BITS = 56
_ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD = 2, 3, 5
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


def list_segments(data_directory: Path) -> list[Path]:
    """Return the files of the log, oldest first."""
    return sorted(data_directory.glob("member/wal/*.wal"))


def read_log_state(data_directory: Path) -> LogState:
    positions, vote_term = [], 0
    for path in reversed(list_segments(data_directory)):
        # A later record overwrites entries from its index on, so the last entry in file order ends the log.
        last_entry = None
        for record_type, fields in _iterate_records(memoryview(path.read_bytes())):
            if record_type == _ENTRY_RECORD:
                last_entry = fields
            elif record_type == _STATE_RECORD:
                term, vote = fields[1], fields[2]
                vote_term = max(vote_term, term if vote else term - 1)
            elif fields[1] > 0:
                positions.append(LogPosition(term=fields[2], log_index=fields[1]))
        if last_entry is not None:
            positions.append(LogPosition(term=last_entry[2], log_index=last_entry[3]))
            break
    position = max(positions, default=None)
    return LogState(position, max(vote_term, position.term if position else 0))


def _iterate_records(segment: memoryview) -> Iterator[tuple[int, dict[int, int]]]:
    """Yield the integer fields of Raft's records, up to the preallocated zeros or a record torn by a power loss."""
    offset = previous_crc = 0
    try:
        while header := _FRAME_HEADER.unpack_from(segment, offset)[0]:
            start = offset + _FRAME_HEADER.size
            end = start + header % (1 << _LENGTH_BITS)
            offset = end + (header >> _LENGTH_BITS & 7)
            record, payload = _parse_message(segment[start:end])
            if payload and _has_zero_sector(segment, start, offset) and update_crc(previous_crc, payload) != record[2]:
                return
            previous_crc = record[2]
            if record[1] in (_ENTRY_RECORD, _STATE_RECORD, _SNAPSHOT_RECORD):
                yield record[1], defaultdict(int, _parse_message(payload)[0])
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
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ _CRC32C_POLYNOMIAL * (crc & 1)
    return crc ^ _CRC_MASK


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


def _parse_varint(message: memoryview, offset: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := message[offset]) & 0x80:
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
    return value | byte << shift, offset + 1
