# The refusal of a stored model ended with its gateway, or lasted an hour after a timeout

**Found by** two independent tests of the upgrade.

**Symptom.** 15 s after a gateway's crash, forecasts were published again on a model that the new importer refuses. And one
timeout of the OpenDSS engine made a sound grid refuse forecasts for an hour.

**Cause.** The refusal was a field of the gateway's claim, which expires with its lease. A refused import was repeated only
hourly.

**Fix.** The refusal has a key of its own without a lease, which holds for that manifest. The import is repeated after 60 s, then
at doubling intervals.

**Limits.** Forecasts are solved on the earlier model until the first import after the upgrade has ended. A timeout still refuses
the forecasts of about a minute, plus the time of an import.

**Test.** `test_refusal_outlasts_the_lease_of_its_gateway` and `test_refused_import_is_repeated_at_doubling_intervals`.
