# Collections failed if the first storage group became unreachable soon after a second was added

**Found by** the fix of [collections on a full disk](collection-on-a-full-disk.md), as its remainder.

**Cause.** A collection must read every manifest. Those of earlier results got their mirror only in the next collection, by default up to six hours later.

**Fix.** `add-storage-group` mirrors them before it returns. If etcd or a group is unavailable then, it warns, and the next collection does it.

**Cost.** The command reads every unexpired result's manifest, as a collection does.

**Test.** `test_first_collection_after_a_groups_addition_continues_without_the_earlier_group` in `tests/cluster/collection/test_unreachable_group.py`.
