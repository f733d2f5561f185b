# A repeated request for a study or a replay got another answer

**Found by** independent tests of the request history and of the clients, as leads.

**Symptom.** A replay of `latest`, repeated with its `request_id` after a publication, got 409. The same ID for another original
with equal table bytes returned the first replay. A repeated study was refused once the model had changed.

**Cause.** The gateway resolved and validated a request before it looked for its ID, and then compared only the table.

**Fix.** It looks for the ID first, and compares the original too.

**Cost.** One more catalog read for each study or replay with a `request_id`.

**Tests.** The last two in `tests/service/test_replays.py`.
