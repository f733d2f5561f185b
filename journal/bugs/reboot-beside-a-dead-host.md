# A restart beside a dead host stopped the service (open for a power loss)

**Found by** the design of [restarts with a majority](../decisions/etcd-majority.md).

**Symptom.** Host A is down and B reboots. B and C are a majority with intact disks, but the recovery waits for A or for `cluster resume`.
An independent test of the cluster saw the same after a restart of `tdopf node` while A was cut off. The evidence for a resume is in the supervisor's
memory, so that restart loses it as a reboot does, as in 09ab128.

**Cause.** No write may be lost if one disk is an old image. These two histories leave B and C with the same disks, memory and messages:

| Step | A reboot | A restored image |
|---|---|---|
| 1 | A is down | A is down |
| 2 | B loses power | B's disk is imaged, and C is cut off |
| 3 | | A returns. A and B acknowledge a write |
| 4 | | A fails again. B is restored from the image, and C is reconnected |
| 5 | B starts | B starts |

**No fix is possible** for a power loss among three hosts. A rule that serves in the first history serves in the second, without the write. Only refusing
step 3 avoids that, and there a majority with intact disks would stop, for a single fault.

| Option | Why it fails |
|---|---|
| C's supervisor vouches that its own log is current | It is current in both histories. The write never reached it |
| B records a clean stop, on its disk or in C's memory | The image can be taken during such a stop. B would have to wait for C at every start |
| Remove A from the membership while it is down | This refuses step 3, and A could not replace C even on the operator's word |
| B's boot ID or uptime | Both histories end with a boot. Without one, a file system snapshot can be rolled back while the supervisor is stopped |

It needs state that an image does not restore, such as a hardware counter, or more hosts: with five replicas, four resume by themselves.

## An orderly stop

The second option above gave up too early. B need not wait for C at every start, only make sure that every start takes away C's record.
[Restart tokens](../../docs/design/etcd-safety.md#restart-tokens) do that.

| Question | Chosen | Rejected |
|---|---|---|
| How does a rejoin void a token? | Its barrier names the member, and the holder searches its own log. That needs no further message | Waiting for the expiry: a rejoin would wait ten minutes beside a quorum, if a holder died. A request to the holders: a paused supervisor would block every rejoin, since an old disk does not know whether tokens exist. The holder's commit index: a new leader can send the second barrier with an old one |
| Who holds one? | Exactly one member fewer than a majority, named on the disk | Any that many of all peers: an image could redeem the remaining ones |
| When are they left? | Only if the others have no quorum by themselves | Always: it would cover half of the cases in which a second host dies during a reboot, and make `resume` wait in the other half |
| What about `cluster resume` without a holder? | It waits for the expiry | No wait: that is the history in the table above, with an orderly stop in step 2 |
| A record in `/dev/shm` | | It covers a killed supervisor, but no reboot, and would be a second mechanism |

The simulation came first. In 5,000 seeds of 300 steps with three members, it lost a write in 19 without the search for the barrier,
85 without the single redemption, 31 if a recovery left the tokens, and 22 without the wait. With all rules it lost none in 50,000 seeds each of 3, 4 and
5 members. Its first version lost writes with all rules, which had nothing to do with tokens: a recovery of all members had started
an image, which was cut off before it caught up, and `resume` then started a lagging member beside it. The operator's statement
therefore covers every running host, and not only the reachable ones.

With hosts in network namespaces on three cores of a saturated machine, and the dead hosts dropping all packets, four reboots each gave:

| Replicas, dead hosts | Stop, s | From the start to a read of `latest`, s | To the next publication, s |
|---|---|---|---|
| 3, 1 | 2.5-2.7 | 10.1-10.2 | 11.4-12.0 |
| 5, 2 | 2.5-2.8 | 10.1-10.4 | 12.4-12.7 |

**Cost.** If the holder dies while the member is down and the dead host returns, `resume` waits for up to ten minutes.
Two hosts that restart at once beside a dead one still need it.

## Trusting the disks

`etcd.trust_disks` counts only recognized copies as old, so any majority resumes, as in etcd itself. It is off because a restored image then
loses writes silently, in the history above. A copied log still waits for the operator.

**Tests.** `tests/cluster/etcd/test_etcd_restart_tokens.py`. `test_one_of_three_hosts_loses_power_while_another_is_down` in
`test_etcd_lost_logs.py` is an expected failure, and `test_old_copy_under_a_living_supervisor_is_no_evidence` shows the write that the wait protects.
