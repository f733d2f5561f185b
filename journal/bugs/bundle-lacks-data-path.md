# A bundle lacked the directory of `Set DataPath`

**Found by** an independent test of feeder models.

**Symptom.** `Set DataPath=results` and then `Redirect ..\more.dss` ran locally, but `grid add` refused it.

**Cause.** A bundle holds only files, so a directory without a packed file did not exist in the cluster, and the change to it was
ignored.

**Fix.** The bundle has an empty marker file in each such directory.

**Cost.** None.

**Test.** `test_directory_without_a_packed_file_still_resolves_relative_paths`.
