# A record could name a blob that was already collected

**Found by** reading the code; reproduced by collecting between a blob's write and its record's commit.

**Cause.** Only `garbage_grace_seconds` protected a blob until its commit, and nothing checked that the commit came in
time. An edit of a comment also replaces a model's manifest, which then had no protection at all from the moment of the
edit, although a submission in flight still named it.

**Fix.** An import renews its blobs every quarter of the grace period, and once more at its end. Before the acceptance or
the publication of a case that is older than half the grace period, its new blobs are renewed. If one is gone, the upload
gets 503 or the solve is repeated. Replacing a manifest restarts its grace period.

**Cost.** Such a publication waits for the storage nodes to read and verify its blobs. At the default this concerns cases
that were received over 30 minutes earlier, as in a long batch.

**Tests.** `tests/cluster/collection/test_grace_period.py`.
