"""Writing the records of etcd's write-ahead log."""

import struct

from tdopf.cluster.etcd.wal import _iterate_records, list_segments, update_crc


def encode_varint(value):
    return [value] if value < 0x80 else [value & 0x7F | 0x80, *encode_varint(value >> 7)]


def encode_frame(record_type, payload, crc):
    record = bytes([0x08, record_type, 0x10, *encode_varint(crc), 0x1A, *encode_varint(len(payload)), *payload])
    padding = -len(record) % 8
    return struct.pack("<Q", len(record) | ((0x80 | padding) << 56 if padding else 0)) + record + bytes(padding)


def pad_log(data_directory, record_count):
    """Repeat the metadata record of a stopped member's only segment, which etcd accepts, ``record_count`` times."""
    (path,) = list_segments(data_directory)
    records = list(_iterate_records(memoryview(path.read_bytes())))
    frames, crc = [encode_frame(4, b"", 0)], 0
    for record in [records[0]] * record_count + records:
        crc = update_crc(crc, record.payload)
        frames.append(encode_frame(record.type, record.payload, crc))
    with path.open("r+b") as segment:
        segment.write(b"".join(frames))


def flip_entry_bit(data_directory, index):
    """Flip a bit in the last byte of the entry at ``index``, in a stopped member's only segment."""
    (path,) = list_segments(data_directory)
    content = bytearray(path.read_bytes())
    entries = [record for record in _iterate_records(memoryview(content)) if record.type == 2]
    data = next(entry for entry in reversed(entries) if entry.fields[3] == index).data
    data[-1] ^= 2 if data[-1] == 1 else 1  # etcd takes a zero byte at the start of a sector for a torn write.
    path.write_bytes(content)
