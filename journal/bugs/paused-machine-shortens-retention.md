# A resumed machine's stopped clocks shortened retention periods

**Found by** an independent test of the storage fixes. One host was paused with its wall and monotonic clocks stopped, and
resumed while another was down. The results that it then published were deleted early, by the length of the pause.

**Cause.** A host took its own wall clock as the witness of its remembered time, although both clocks had stopped. That time
became the upper bound from which a retention period runs.

**Failed attempt.** Taking the latest time that any answering host remembers still deleted results early if the only other host had rebooted. The
resumed host then has the same readings as a correct one beside a fast clock, so no rule can tell them apart.

**Fix.** The upper bound is again the time that a majority of clocks has not passed, without any remembered time.

**Cost.** A case that ends while one host is down and another's clock is ahead is kept too long: its period starts at the first collection
after a majority agrees. That is the lesser fault, and `test_upper_bound_stays_close_with_one_host_down_and_another_wrong` is its expected failure.

**Tests.** The two `test_upper_bound_of_a_resumed_host` tests in `tests/cluster/runtime/test_clock.py`.
