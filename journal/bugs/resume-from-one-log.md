# Resuming etcd from one log, or from none, did not finish

**Found by** independent tests of the operator's procedures.

| Symptom | Cause | Fix |
|---|---|---|
| With five or seven replicas, `resume --accept-data-loss` from one log never ended | A member without a log asks each peer for its version, with no timeout, before it answers that request itself | Such members claim their turn through the supervisors |
| After a `move-node`, a resume from an older directory hung in some runs | The empty members were chosen at random, and the surviving log knew no vote at the new address | The survivors start first, and the choice follows their member list. `resume` names the missing addresses |
| Hosts that were rebuilt from their saved files could not start etcd | Only a new cluster's marker allowed a bootstrap | `resume --accept-data-loss` founds an empty cluster if every member is reachable and none has a log |

**A failed attempt.** Restarting a joining member after a random timeout ended the wait of two, but three blocked each
other for minutes. Without a quorum, a join takes 6 s for each running peer, so short timeouts also hit healthy joins.

**Tests.** `test_several_members_with_empty_disks_start_together`,
`test_directory_from_before_a_move_is_resumed_with_the_members_that_it_knows` and
`test_cluster_without_any_log_is_founded_again_only_with_all_members_and_accepted_loss`, in `tests/cluster/etcd/`.
