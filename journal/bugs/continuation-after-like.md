# A continuation after `like` edited another element than in the engine

**Found by** an independent test of the feeder fixes.

**Symptom.** The export of a model with `~` after `like=` replayed 1.6e-2 pu off.

**Cause.** The engine's search for the source makes it the active element. `Set Year` activates the last PV system or storage
unit, and `Cleanup`, `FinishTimeStep` and `UpdateStorage` the last storage unit.

**Fix.** The script reader follows all of them.

**Cost.** A model whose author meant the copy changes, as it does in the engine. A positional `like` in an otherwise plain line is
not followed.

**Test.** `test_continuation_after_like_edits_the_source`.
