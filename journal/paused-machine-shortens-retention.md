# A resumed machine's stopped clocks shortened retention periods

**Found by** an independent test of the storage fixes. One host was paused with its wall and monotonic clocks stopped, and
resumed while another was down. The results that it then published were deleted early, by the length of the pause.

**Cause.** A host took its own wall clock as the witness of its remembered time, although both clocks had stopped. That time
became the upper bound from which a retention period runs.

**Fix.** The upper bound is the latest time that any answering host remembers from an agreement.

**Remaining.** If the only other answering host has rebooted too, it remembers nothing. The resumed host then looks like a
correct one beside a fast clock, and its bound is still early. An expected failure in the same file shows this.

**Test.** `test_upper_bound_of_a_resumed_host_whose_clocks_both_stopped_follows_a_later_confirmed_time` in
`tests/cluster/runtime/test_clock.py`.
