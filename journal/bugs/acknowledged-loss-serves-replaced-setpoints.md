# A forecast time named the revision that a lost correction had replaced

**Found by** an independent test of the operator's commands.

**Symptom.** A majority's etcd logs were lost together with a published correction. After `acknowledge-loss`, the bare forecast time gave the
replaced setpoints with 200. For a grid whose deletion was lost, the command worked and then exited with 2.

**Cause.** The choice of the current revision ignored `lost_until`, which holds the lost revision. The command printed the grid that it had deleted.

**Fix.** That forecast time gives 404, with or without a quorum; `TIME-r0` stays readable. The command reports the deletion and exits with 0.

A correction that [precedes a later lost publication](lost-correction-before-a-later-loss.md) needed further evidence.

**Test.** `test_forecast_time_does_not_name_the_revision_that_a_lost_correction_replaced` in `tests/cluster/catalog/test_catalog.py`.
