# A storage node with an old directory confirmed outdated marks

**Found by** an independent test of request histories.

**Symptom.** Host c missed a revocation, a deletion and a correction. Then a was down, and b returned with an old copy of its directory. etcd
waited, but a gateway accepted the revoked token, and served the deleted grid and the replaced result.

**Cause.** Any valid marks file counted as the node's own, so b and c were a majority for reads without a quorum.

**Fix.** Reads without a quorum use only verified nodes. A node is verified once it is current beside an etcd quorum, and from then on keeps
its marks' checksum in `/dev/shm`. An image needs a reboot, which clears that, and any other restoration changes the checksum. The condition on
etcd also excludes two empty nodes that have merged each other and a lagging third, and an empty node that one `ADVANCE_MARKS` gave a file.

**Failed attempt.** Recognizing a copy by a file's change time, as etcd does. It missed disk images and, as a second independent test showed, `rsync` in place.
The supervisor's memory, which holds etcd's evidence, would not survive a restart of the service.

**Cost.** Two hosts of three serve no saved result after one has rebooted or its container has restarted, until etcd resumes.
One empty file for each node's path stays in `/dev/shm` until a reboot.

**Tests.** The last three in `tests/cluster/storage/test_missed_marks.py`, and the one for empty nodes in `tests/service/test_tokens_after_loss.py`.
