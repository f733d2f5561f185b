# Behind a cut link, each lookup of an absent key got 503

**Found by** an independent test of request histories, which cut the link between a gateway's host and the etcd leader's.

**Symptom.** Corrections, repeated forecasts, studies with a `request_id`, and unknown grids or cases got 503 on that gateway. 09ab128 answered them.

**Cause.** The catalog confirmed an absent key with the reader of garbage collection, which the [fix for a cut link](cut-link-refuses-requests.md)
had left needing a direct answer from a majority.

**Fix.** It uses the client's ordinary read, which a majority confirms too, behind a cut link [through a supervisor](only-reachable-member-is-corrupt.md).

**Test.** `test_catalog_confirms_an_absent_key_and_a_value_without_a_checksum` in `tests/cluster/etcd/test_etcd_forwarded_reads.py`.
