# Continuous priority forecasts starved all other cases

**Found by** a fault audit: other grids had gaps of 56 s, and a batch of 64 studies took four minutes.

**Cause.** Each pause was limited to 6 s, but their sum only to half of the deadline, so a case made one iteration per priority forecast.
Meanwhile it kept one of its coordinator's four slots. A worker likewise paused each round of a batch anew.

**Fix.** A process's cases share a budget of 6 s, and each second without a pause earns two more, as for background transfers. After a full
pause, a worker does not pause batches for 3 s. It still runs a priority forecast's requests first.

**Cost.** Priority forecasts that follow each other for over 6 s share their coordinator with other cases for a third of the time.

**Tests.** `test_case_gets_a_third_of_the_time_under_continuous_priority_forecasts` and
`test_batch_is_paused_once_and_not_in_each_round_under_continuous_forecasts`.
