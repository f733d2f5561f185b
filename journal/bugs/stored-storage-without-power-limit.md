# A stored model kept storage with `%kWRated=0` at no power

**Found by** an independent test of the feeder fixes.

**Symptom.** `tdopf verify` refused new results of a model of version 3, because an empty unit did not draw its idling loss.

**Cause.** The fix of the importer had no migration.

**Fix.** `storage_migration.py` restores the limit when the feeder is loaded.

**Cost.** A unit without reactive power and idling loss looks like one with an open terminal, and needs `tdopf grid add`.

**Test.** `test_version_3_storage_without_a_power_limit_has_the_bounds_of_a_new_import`.
