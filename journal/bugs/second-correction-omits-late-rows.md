# A repeated correction omitted late rows

**Found by** an independent test of contributions.

**Symptom.** A second `--correct` with the same table returned the first correction, which lacked a reported outage.

**Cause.** The client compared only the region's bytes.

**Fix.** The list of contributions has `needs_correction`, which also covers withdrawn and revoked rows.

**Test.** `test_unchanged_correction_is_solved_whenever_the_contributions_have_changed`.

**Cost.** One more request for a repeated correction.
