# Late rows were pending for a fractional forecast time

**Found by** an independent test of the clients.

**Symptom.** They were not merged, and had no warning. A series also included a case after its end.

**Cause.** Both removed the revision from a sequence time by dropping all microseconds.

**Fix.** They compare the cases' own times.

**Test.** `test_fractional_times_are_compared_exactly`.
