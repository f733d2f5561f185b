# Garbage among small blobs was not compacted

**Found by** an independent test of the storage nodes.

**Symptom.** A segment that a repair had written kept 1.86 MB for 1.06 MB of blobs, and `garbage_bytes` was 0.

**Cause.** Each live record counted with 4 KiB of padding, which records of one commit do not have.

**Fix.** A segment counts the bytes of its deleted records. After a restart they are the gaps between the indexed records,
without the padding before a commit.

**Test.** `test_garbage_of_small_blobs_is_counted_and_compacted` in `tests/cluster/storage/test_segments.py`.
