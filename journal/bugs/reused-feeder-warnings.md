# A repeated `grid add` omitted the warnings of unchanged feeders

**Found by** a review of the fix for a repeated upload's warnings.

**Cause.** An unchanged feeder is not imported again, and only an import gave its warnings.

**Fix.** The model's manifest stores each feeder's warnings, which makes it larger by their text.

**Test.** `test_upload_repeats_the_import_warnings_of_its_unchanged_feeders` in `tests/service/test_gateway_resources.py`.
