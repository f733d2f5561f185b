# A collection could not free a full disk

**Found by** an independent test of the storage nodes, and by reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| With half of the reserve used, every collection failed before it deleted anything | It must write archive pages, could use only half of the reserve, and ended at the first error | Its writes may use all free space. If a page still cannot be written, the cases in etcd expire there, the sweep runs, and the collection is reported as failed and repeated |
| A new retention period freed a full disk up to six hours later | Collections ran only by the interval | While a node is full, one starts within a minute of a new period or a grid's deletion, and every ten minutes |
| A node that restarted on a full disk stayed `not_ready` | It had filled before its peers, and could not copy their last blobs | A starting node copies into half of the reserve, if that lets it catch up completely |
| With one group unreachable, a collection failed on any manifest that had no mirror | Only the latest result was mirrored | Each collection mirrors the manifests and archive blobs that it reads |
| `tdopf_lost_blobs` fell to 0 while a storage node was down | An incomplete search counted as an empty one | The last complete search's counts are kept |

A new period starts no collection while the disks have space, so that a mistyped one can still be corrected.

A group that becomes unreachable [before its manifests are mirrored](group-addition-left-manifests-unmirrored.md) stops collections. An
unreadable manifest may name any blob, also one that it shares with an expired case, so no deletion is safe.

**Tests.** `tests/service/test_disk_space.py`, `tests/cluster/collection/test_unreachable_group.py`, and
`test_results_are_deleted_although_no_archive_page_can_be_written` and
`test_lost_blob_stays_reported_while_a_storage_node_is_down` in `tests/cluster/collection/test_collector.py`.
