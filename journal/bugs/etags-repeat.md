# Entity tags repeated for another result

**Found by** an independent test of the cluster and of the operator's tools.

**Symptom.** A long poll got 304 after a correction with equal setpoints, and a feeder's after a restoration with other setpoints.

**Cause.** The tag of `latest` lacked the revision, and a feeder's lacked the result's digest.

**Fix.** Each has that as a suffix. The earlier release's client computes tags without one, so such a tag still matches if the request has no other. Otherwise that client would poll without pause.

**Test.** `test_etags_tell_equal_corrections_and_repeated_case_ids_apart`.

**Cost.** A feeder's setpoints have `result_digest`.
