# `add-storage-group` ignored a manifest that it had failed to mirror

**Found by** reading the code; reproduced by failing each first write of a mirror.

**Symptom.** The command succeeded silently, and collections then failed while the first group was down.

**Cause.** A failed mirror is only logged, and the command made [one pass](group-addition-left-manifests-unmirrored.md).

**Fix.** It repeats the pass until one finds every mirror. After five passes it warns, and leaves the rest to the next collection.

**Cost.** One more lookup of the manifests, and 15 s if a group stays unavailable.

**Test.** `test_addition_of_a_group_repeats_a_failed_mirror` in `tests/cluster/collection/test_unreachable_group.py`.
