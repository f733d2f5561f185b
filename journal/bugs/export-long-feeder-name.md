# `export opendss` failed for a long feeder name

**Found by** an independent test of the clients.

**Symptom.** A name of 42 Cyrillic letters stopped the command with `File name too long`, and the later feeders had no scripts.

**Cause.** The file name is percent-encoded, which takes up to 12 bytes for a character.

**Fix.** A file name beyond 255 bytes is truncated, and ends with a digest of the feeder's name. Other names are unchanged.

**Test.** `test_feeders_with_long_encoded_names_get_separate_scripts` in `tests/service/test_command_outputs.py`.
