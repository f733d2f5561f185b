# The scrub verified the page cache instead of the disk

**Found by** an independent test of the storage nodes, from reading the code.

**Cause.** The scrub read blobs like any reader, so it missed damage under cached pages until they were evicted.

**Fix.** It drops a blob's cached pages first. The cost is that the next read of that part of the segment comes from disk.

**Test.** `test_scrub_finds_damage_that_the_page_cache_hides` in `tests/cluster/storage/test_segments.py`. It simulates the
disk; no real device was damaged.
