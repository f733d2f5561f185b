# A slow but steady download was disconnected

**Found by** an independent test of the gateway fixes. A client that read 30 KiB/s was disconnected, although the limit is 512 KiB in 30 s.

**Cause.** The kernel's send buffer grew to 4 MB, and a write waited until a large part of it was free.

**Fix.** A download sets `TCP_NOTSENT_LOWAT` to 128 KiB, so writes follow the client's progress. Bytes in flight are not limited.

**Test.** `test_send_buffer_holds_less_than_the_bytes_that_one_write_timeout_covers` in `tests/service/test_http_protocol.py`.
