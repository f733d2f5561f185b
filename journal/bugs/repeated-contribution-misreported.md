# A repeated contribution got 412 or 409, or was called late

**Found by** an independent test of contributions and of the clients.

**Symptom.** After a lost response, the second attempt conflicted with the first, even if the forecast had merged its rows.

**Cause.** A repetition was stored as a new contribution.

**Fix.** A contribution records a digest of its request's ID. Its repetition writes nothing, and the reply reads the case's record.

**Test.** `test_repeated_request_reports_its_first_attempt`.

**Cost.** 16 characters in each record.
