# `latest --follow` exited when the cluster restarted

**Found by** an independent test of the clients.

**Symptom.** A restart of 7 s ended the command, which then missed every later result.

**Cause.** `wait_for_latest` did not wait out an outage, unlike `wait_for_case`, and neither did the download.

**Fix.** It tries again until its timeout. The command repeats a failed download too, and warns every 30 s.

**Test.** `test_follow_continues_after_an_outage` in `tests/service/test_command_outputs.py`.
