# A long step on the event loop deposed each leader in turn

**Found by** a review of earlier faults, whose single instances had been fixed. Reproduced with a step of 6 s in every coordinator: the forecast
missed its deadline.

**Cause.** The event loop renewed the lease of 2 s.

**Fix.** A thread with its own etcd connection renews a leader's or a study coordinator's lease while the event loop runs, or uses CPU time in a
step of up to 30 s. A blocked loop or a paused process loses its lease as before. A single native call that holds the GIL for longer than
the lease still stops that thread.

**Cost.** One thread and one etcd connection per coordinator. An endless loop keeps the grid for 30 s instead of 2 s.

**Tests.** `test_step_on_the_event_loop_that_outlasts_the_lease_ends_no_term` and `test_leader_whose_event_loop_is_blocked_is_replaced`.
