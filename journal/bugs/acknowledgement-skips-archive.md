# `acknowledge-loss` succeeded without repairing the archive

**Found by** an independent test of the operator's tools.

**Symptom.** etcd resumed from a log over 32 collections behind, and a storage node was down. The command exited with 0, but lists of cases gave 503, also after that node's return.

**Cause.** An archive blob counts as lost only if every node answers. The error for an unanswered read was ignored.

**Fix.** The command acknowledges the loss, and then fails with a message that says to repeat it.

**Test.** `test_acknowledgement_fails_while_the_loss_of_the_archive_is_undecided` in `tests/cluster/catalog/test_metadata_loss.py`.
