# No deadline passed after a power loss while half of the hosts were off

**Found by** an independent test of the operator's commands.

**Symptom.** The replica hosts returned before the hosts of workers. A forecast was published 21 s after its deadline, an overdue batch accepted a study, and an expired result was served.

**Cause.** The lower bound of cluster time needs a majority of all hosts, or a remembered agreement, but serving needs only a majority of the etcd members' hosts.

**Fix.** If those answer and no host remembers an agreement, the lower bound is the time that every answering host has reached. The deadlines of studies and batches also
count the monotonic time since a process first saw them. Deletion still needs a majority of all hosts.

**Failed attempt.** At first that bound was kept like a majority's. An independent test booted two fast clocks first, which then ended cases although a third host was right.
Without an etcd quorum they also gave 410 for an unexpired result. Such a read now uses only the bound of a majority of all hosts, and otherwise gives 503
(`test_fast_minority_that_boots_first_expires_no_result`).

**Cost.** If every running host's clock is ahead in that state, the cases that were pending before it end early.

**Tests.** `test_batch_deadline_ends_after_a_reboot_without_half_of_the_hosts` and the next, in `tests/cluster/runtime/test_clock.py`.
The cost is the expected failure `test_fast_minority_that_serves_alone_after_a_reboot_ends_no_batch_early`.
