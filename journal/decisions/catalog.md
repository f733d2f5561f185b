# Case status, deadlines and clocks

**Problem.** A case that a client was told had missed its deadline must never be published, although the publishing
transaction can be delayed without bound and clocks can disagree.

**One record per grid.** The pending cases and `latest` live in one etcd value, and every change is a compare-and-swap on
it. Whoever first finds a case overdue commits that before reporting it, which invalidates any publication in flight.
Safety then involves no clock, and `latest` with its stale flag is one read. A grid's writes are serialized, which at three
per case costs nothing.

| Option for deciding that a case is overdue | Outcome |
|---|---|
| Compare wall clocks | Rejected: one gateway that is 90 s fast would end every case |
| An etcd lease per case | Rejected: whole seconds only, and an etcd election restarts every lease |
| Monotonic time since the process first saw the case | Rejected: a restart grants the whole deadline again |
| The wall-clock age, clamped to the time since the last read that lacked the case | Chosen: skew moves a deadline by at most the 2 s between reads |

Case keys count down, because etcd serves a descending range by loading all of it. Each case record names its tables blob,
so that garbage collection reads manifests only for results that still have node voltages. A year of cases was not loaded
as a test.

## Checks

The simulation in `tests/coordinator/test_simulation.py` runs the real coordinator and worker code in virtual time. Besides
the 45 seeds of the test suite, 800 further seeds passed on an earlier revision. A planted bug, a standby that skips steps
of its replay, is caught by 196 of 200 seeds. That test once failed intermittently: iteration over sets made a run depend
on the hash seed. The order is now fixed, and two processes give identical runs.
