# Just after a suspension, a gateway called a stale result fresh

**Found by** an independent test of request histories.

**Symptom.** For up to 1.6 s after its resumption, it answered `stale: false` and served an expired result, unlike the other gateways.

**Cause.** A read had its time confirmed only if something had been published during the suspension.

**Fix.** A [jump of the wall clock](forecast-published-after-a-suspension.md) reveals most suspensions, but a virtual machine's pause can stop both clocks. So each
request about a grid, each new leader and each study also reads the clocks of the etcd members' hosts. If their majority is ahead, it waits for the correction.

**Failed attempt.** Reading the clocks before etcd timed out if the links returned late, as a second test showed. It now follows the read from etcd.

**Cost.** One more round trip in a cluster of several hosts, which concurrent requests share. Without an answer from a majority of those supervisors, a
request waits for up to 0.5 s, and then uses its host's time.

**Test.** `test_latest_that_became_stale_during_a_suspension_is_stale` in `tests/cluster/runtime/test_outdated_clock.py`.
The read without a majority is the expected failure `test_stale_result_is_not_fresh_on_a_resumed_host_that_reaches_no_other_supervisor`.
