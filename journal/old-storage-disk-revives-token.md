# A storage node with an old directory confirmed outdated marks

**Found by** an independent test of request histories.

**Symptom.** Host c missed a revocation, a deletion and a correction. Then a was down, and b returned with an old copy of its directory. etcd
waited, but a gateway accepted the revoked token, and served the deleted grid and the replaced result.

**Cause.** Any valid marks file counted as the node's own, so b and c were a majority for reads without a quorum.

**Fix.** A storage node recognizes a copied directory as an etcd member does, and then needs as many peers as with an empty one. An etcd
quorum ends that wait, because etcd is then the authority, and `cluster resume` must restore the service.

**Limit.** A disk image [looks like a reboot](reboot-beside-a-dead-host.md), as do a restore that skips unchanged files, such as `rsync` in place, and a
copy from before the upgrade. The first two have strict expected failures. Untried for the second: recording the marks file's own change time.
Distrusting every restarted node would close it, but two restarted hosts of three would then serve no saved result.

**Cost.** After a `chown` of its directory, a node gives no such evidence until the missing peer or etcd is back.

**Tests.** The last three in `tests/cluster/storage/test_missed_marks.py`.
