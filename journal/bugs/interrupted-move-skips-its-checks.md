# `--accept-data-loss` carried out another command's interrupted move

**Found by** reading the code, in an independent test of the operator's commands; reproduced with the vote of an interrupted `move-node`.

**Symptom.** One voter had accepted the move of `storage-0`. After the loss of the other two replicas, `move-node storage-1 --accept-data-loss`
moved `storage-0`, which held the last copy.

**Cause.** A proposer continues with an accepted proposal, and the option waived the checks of whichever proposal that was.

**Fix.** The option waives only the checks of the command's own change. If an earlier proposal fails its checks, the command's own replaces it;
otherwise nothing but that move could ever be done. A host that has adopted the earlier one and is unreachable then has another content for that revision, a risk
that the option already takes by voting with a minority.

**Test.** `test_accepting_data_loss_does_not_carry_out_another_interrupted_move` in `tests/cluster/supervisor/test_replica_moves.py`.
