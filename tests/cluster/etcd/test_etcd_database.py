"""The reader of a stopped member's bbolt file chooses the meta page that etcd would."""

import struct
import tarfile

import pytest

from tdopf.cluster.etcd.database import read_applied_index, read_cluster_version
from tdopf.cluster.etcd.directories import get_database_path
from tests.support.stored_directory import ARCHIVE_DIRECTORY

PAGE_BYTES = 4096
META_BYTES = range(16, 80)  # From the magic number to the end of the checksum.
TRANSACTION_ID_OFFSET = 64


@pytest.fixture
def data_directory(tmp_path):
    with tarfile.open(ARCHIVE_DIRECTORY / "version-4.tar.xz") as archive:
        member = next(item for item in archive if item.name.endswith("/db"))
        get_database_path(tmp_path).parent.mkdir(parents=True)
        get_database_path(tmp_path).write_bytes(archive.extractfile(member).read())
    return tmp_path


def read_with_flipped_bits(data_directory, offsets):
    path = get_database_path(data_directory)
    damaged = bytearray(original := path.read_bytes())
    for offset in offsets:
        damaged[offset] ^= 0x10
    path.write_bytes(damaged)
    state = read_applied_index(data_directory), read_cluster_version(data_directory)
    path.write_bytes(original)
    return state


@pytest.mark.parametrize("damaged_page", [0, 1])
def test_meta_page_with_a_flipped_bit_gives_way_to_the_other(data_directory, damaged_page):
    path = get_database_path(data_directory)
    data, newest_index = path.read_bytes(), read_applied_index(data_directory)
    transaction_ids = [struct.unpack_from("<Q", data, page * PAGE_BYTES + TRANSACTION_ID_OFFSET)[0] for page in (0, 1)]
    states = {read_with_flipped_bits(data_directory, [damaged_page * PAGE_BYTES + offset]) for offset in META_BYTES}
    ((index, version),) = states
    assert version == b"3.5.0" and 0 < index <= newest_index
    assert index == newest_index or transaction_ids[damaged_page] == max(transaction_ids)


def test_database_without_a_valid_meta_page_is_unreadable(data_directory):
    offsets = [TRANSACTION_ID_OFFSET, PAGE_BYTES + TRANSACTION_ID_OFFSET]
    assert read_with_flipped_bits(data_directory, offsets) == (None, b"")
