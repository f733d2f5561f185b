# A truncated gzip table was solved

An independent test of the clients sent a forecast with `Content-Encoding: gzip` and a stream that ended early. 14 of 24
truncation points got 202, and the decoded rows were published. aiohttp's decoder reports no error for a gzip stream without its end.

The gateway now decodes gzip and deflate itself, for every body, and answers 400 unless the stream ends. Another encoding gets
415. `Content-Range`, with which a resumed upload would have been stored as the whole table, gets 400.

Test: `test_compressed_table_is_accepted_only_whole` in `tests/service/test_http_protocol.py`.
