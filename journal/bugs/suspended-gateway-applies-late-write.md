# A suspended gateway applied a late write

**Found by** an independent test of the cluster's clocks, in [the conditions against late writes](late-writes.md).

**Symptom.** A `DELETE` reached a gateway as its virtual machine was suspended. The client timed out, repeated it elsewhere, added the grid
again and published. On resuming, the gateway deleted the new grid.

**Cause.** Writes within 0.3 s of a request's arrival count as concurrent with it. Only the monotonic clock measured that, and it had stopped.

**Fix.** The 0.3 s must also hold on the cluster time of a majority of the etcd members' hosts, read after the revision that it excuses.
Without their answers, no later write counts as concurrent.

**Cost.** With several hosts, a write makes one more round trip if etcd has changed since the gateway's last read.

**Test.** `tests/service/test_suspended_host.py`.

`If-Match` has since replaced the timing. The test remains.
