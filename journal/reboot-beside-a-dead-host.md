# With three replicas, a reboot stops the service while another host is down (open)

**Found by** the design of [restarts with a majority](etcd-majority.md).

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

**No fix is possible** among three hosts. A rule that serves in the first history serves in the second, without the write. Only refusing
step 3 avoids that, and there a majority with intact disks would stop, for a single fault.

| Option | Why it fails |
|---|---|
| C's supervisor vouches that its own log is current | It is current in both histories. The write never reached it |
| B records a clean stop, on its disk or in C's memory | The image can be taken during such a stop. B would have to wait for C at every start |
| Remove A from the membership while it is down | This refuses step 3, and A could not replace C even on the operator's word |
| B's boot ID or uptime | Both histories end with a boot. Without one, a file system snapshot can be rolled back while the supervisor is stopped |

It needs state that an image does not restore, such as a hardware counter, or more hosts: with five replicas, four resume by themselves.

**Test.** `test_one_of_three_hosts_reboots_while_another_is_down` in `tests/cluster/etcd/test_etcd_lost_logs.py`, an expected failure.
`test_old_copy_under_a_living_supervisor_is_no_evidence` shows the write that the wait protects.
