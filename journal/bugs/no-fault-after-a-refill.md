# After the split of the partition campaigns, no fault followed a disk's refill

**Found by** a review of the changed tests.

**Cause.** Each half shuffled its own faults, and seed 1 put the erasure last.

**Fix.** Each half begins with the erasure, whatever the seed, so every other fault follows a refill.

**Cost.** One half of each campaign has one more fault.

**Runs,** with seed 1 on four cores:

| Campaign | Result |
|---|---|
| Three hosts, first half, beside the second and while kernels compiled | **Two equal tables of one batch gave different results.** The history was not kept |
| The same, beside other load | No violation |
| Three hosts, second half; two sites, each half | No violation |

The cause of that difference is unknown. Forty batches of equal tables beside killed and paused workers did not show it, and separately compiled kernels gave equal digests.
So did two processes that compiled into one cache at the same time, allocations filled with a pattern, and a loss of the feeders' state in every round of eight solves, with kept and with new solvers.
A batch that spans two builds, as after an edit of the source during a campaign, would explain it; that could not be confirmed.

**Test.** `test_parts_of_a_campaign_inject_each_fault_after_an_erasure_and_each_has_an_outage`.
