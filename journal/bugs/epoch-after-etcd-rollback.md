# Workers refused every leader after etcd's revision went back

**Found by** reading, in an independent test of the coordinators. In simulation, a leader of epoch 7 never routed a case on workers that had seen epoch 100.

**Cause.** An epoch is an etcd revision, and a worker refuses any below the highest that it has seen. `cluster resume --accept-data-loss` can lower the
revision while workers keep running. A coordinator likewise refused to serve a term below its previous one.

**Fix.** Workers report their epochs to [the unloading loop](deleted-grid-stays-loaded.md). An epoch above that of the present leader, read afterwards,
can only come from lost history, so that grid's state is dropped. Its feeders start cold.

**Test.** `test_workers_accept_a_lower_epoch_after_the_revision_of_etcd_went_back`.
