# A surviving gateway discarded the mark of a grid without a `latest` in etcd

**Found by** an independent test of [the previous fix](survivor-discards-needed-mark.md).

**Symptom.** Two replica hosts lost their disks, and the cluster resumed from the third, which had missed a grid's first publications, or its
addition. A surviving gateway gave 404, accepted an older forecast, and served it as a fresh `latest`. 09ab128 answered 503.

**Cause.** Only a grid's own `latest` counted as evidence that the hosts had not been [rebuilt](survivors-refuse-restored-grid.md).

**Fix.** Any grid's `latest` or model that precedes the loss, and is not restored, is evidence for the whole cluster. The process then stores the marks
of every grid again. It omits a grid that was since restored, or added under a name whose deletion is lost, which `acknowledge-loss` would delete.
A grid that is restored without cases now has a `restored_until` too, so that its model is no such evidence.

**Limit.** An etcd without such a grid still looked rebuilt, so [an ID of etcd's history](survivor-guesses-rebuild.md) has replaced this rule.
Keeping the marks of absent grids was rejected: after a rebuild, each grid that is not restored would get 503 and stop collections.

**Tests.** `test_loss_of_the_first_publication_and_of_its_mark_is_detected` and the next five, in `tests/cluster/catalog/test_metadata_loss.py`.
The last of them now adds its grid again, as a rebuilt cluster must; it used to keep the earlier record.
