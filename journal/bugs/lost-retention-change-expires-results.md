# Results expired early after etcd had lost a longer retention period

**Found by** reading the code, in an independent test of the operator's commands; reproduced by rolling back the grid's keys.

**Symptom.** After `resume --accept-data-loss`, a grid had its earlier, shorter period again, and a collection applied it. If no publication
was lost too, nothing showed the loss.

**Cause.** The storage nodes recorded the change, but only reads without a quorum used that. Their record was an etcd revision, which
means nothing once the revision has gone back.

**Fix.** The grid's record counts its changes of retention, and the storage nodes hold that count. A record that is behind it gets 503 and stops
collections, like one that lacks a publication. `acknowledge-loss` removes both periods, since the lost values are unknown. Reads without a quorum
compare the same count.

**Cost.** A lost change stops the grid until it is acknowledged. A change during an upgrade is not counted, because an earlier release drops the count.

**Test.** `test_lost_change_of_retention_expires_no_result` in `tests/cluster/catalog/test_metadata_loss.py`.
