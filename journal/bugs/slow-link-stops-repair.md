# A storage node behind a slow link never caught up

**Found by** an independent test of the operator's tools.

**Symptom.** At 8 Mbit/s, a returning replica stored 18 of 30 MB and then nothing more, although it had received 259 MB after 270 s. With five replicas, 20 Mbit/s sufficed for that.

**Cause.** A read assumed 100 MB/s for its hedge delay, so it asked every peer for each of 64 blobs. A peer cannot recall a reply. The timeout assumed 2 MB/s without
duplicates, so the later reads expired, and the next pass queued its requests behind the discarded replies. Every reader of blobs had this fault.

**Fix.** Neither rule depends on an assumed rate for progress any more.

- A reader has at most 2 MiB of hedged requests outstanding at each replica, and counts them until the reply arrives, even if it is no longer needed.
- A read does not time out while a large frame is arriving on its connection.
- Repair uses the bulk connection, so that marks and listings do not queue behind it. Concurrent requests to copy a blob, which `move-node` repeats, read it once.

**Rejected on paper.** A measured rate: small blobs underestimate it, which would delay the hedge for a paused replica. Releasing a hedge's bytes when it is cancelled:
reads finish in the order in which they hedge, so each would still be duplicated.

With five replicas at 20 Mbit/s, the node is now ready with 60 MB within 46 s, where the link alone needs 24 s. It receives about 1.6 times what it stores (one run, sampled every 15 s).

**Cost.** The reads that wait for a paused replica move to each other replica 2 MiB at a time, instead of all at once. A read from a hung disk outlasts its timeout while the same node sends other large replies.

**Tests.** `tests/cluster/storage/test_catch_up.py`, and `test_only_a_large_reply_outlasts_its_timeout_and_only_while_it_arrives` in `tests/cluster/transport/test_transport.py`.
