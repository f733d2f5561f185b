# A deflate body without a zlib header was refused

**Found by** an independent test of the clients.

**Symptom.** `Content-Encoding: deflate` with a raw stream, as .NET and PHP write it, got 400. The previous release answered 202.

**Cause.** The gateway's [own decoder](truncated-compressed-upload.md) always expected the header.

**Fix.** The first byte selects the form. A raw stream has no trailer, so its input can end while the decoder still holds
output; the decoder is now drained before the check for truncation. A raw stream has no checksum.

**Tests.** `test_compressed_table_is_accepted_only_whole` and `test_deflate_body_that_ends_just_after_an_output_chunk_is_whole`
in `tests/service/test_http_protocol.py`.
