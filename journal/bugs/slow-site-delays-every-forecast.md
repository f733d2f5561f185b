# Beside a witness, one slow disk delayed every forecast

**Found by** an independent fault campaign: with fsyncs of 0.8 s in one of two sites, each forecast took 3 s instead of 0.4 s.

**Cause.** Each write waited up to a second for both sites before it asked the witness, and every late acknowledgement renewed that wait.

**Fix.** A write that has taken 50 ms asks for the observers' verdict, which it shares for 5 s. If one of its hosts is slow, it goes to the witness at once. A threshold on the writer's own durations was not built:
it cannot tell a slow disk from a distant site, whose every blob would then cross the witness's narrow link.

**Cost.** Beside a slow site, 50 ms for each write. With distant sites, a writer queries the observers at most once in 5 s.

**Test.** `test_no_write_waits_for_a_site_that_is_known_to_be_slow`.
