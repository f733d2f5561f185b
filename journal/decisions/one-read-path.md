# One read path, in one round trip

**Problem.** At 7f6e97a7, with 80 ms between three hosts, a read of `latest` took 825 ms. With one host down and fsyncs of 400 ms on a second,
no read succeeded for 11-52 s, although etcd committed in 0.5 s.

## What was deleted

| Mechanism | Why it could go |
|---|---|
| After one read of over 0.7 s, all reads of a process went through the Raft log for 7 s | It worked around etcd 3.4, which is refused. Each read became several fsyncs on the slow disk, so the next attempt was slow too. This was the 11-52 s |
| The same write in the probe of one member | Likewise |
| A second majority read on top of the first, for garbage collection and backups | The first has needed a majority since `etcd-majority.md`. It now records the members that it outvotes. It asks a further member only after a disagreement, so a collection no longer notices every corrupt one; the comparison of hashes does |
| A repeated read after a wrong checksum, or of an absent key | It went through the same path, and so returned the same bytes. A grid's record and its tombstone are now one read, at one revision |

## Round trips

A read of `latest` made three requests in sequence: the grid's record, the hosts' clocks, and the tokens. A linearizable read at a distant follower
takes three round trips: to the follower, from it to the leader, and the leader's heartbeat. A member has one such request in flight, so a read waits
for up to two more. A majority always includes a follower.

The three requests are now concurrent. Each had a reason to come last:

- **Tokens.** A request must not see what was written after its token's revocation. The summary follows from the grid's record, so evidence at a
  revision no lower than that record's suffices. Otherwise, and for every other route, the tokens are read afterwards as before.
- **Clocks.** The read showed that a majority was reachable. A concurrent comparison that reaches no majority is now repeated after it.

That leaves three to five round trips. Key reads therefore have a second way to finish: every member returns the same records from what it has
applied. Whatever a client has seen was applied by some member, so that answer is linearizable. It starts if a majority has not answered in 30 ms,
and goes first while [the round trip to a majority](sites.md#the-other-round-trips) is longer than that. Within one site, nothing changes.

| Three hosts, 80 ms between each two; ms | One reader: p50 by gateway | Its maximum | 12 readers: p50 | Their maximum |
|---|---|---|---|---|
| 7f6e97a7 | 825 | | | |
| Concurrent requests, with one host down, so that only a majority can answer | 360, 547 | 642 | | |
| All members, always after 30 ms | 141-151 | 315 | 231 | 560 |
| All members first, while they are distant (chosen) | 99-107 | 273 | 164 | 238 |

Each row is one run of 10-15 reads per gateway, or 300 in all. When the majority went first, its abandoned requests filled each member's
limit of attempts, and the other read could not start.

**Rejected without a measurement:** one linearizable answer, confirmed by the applied state of a majority. It would also be fast with a site down.
But a corrupt member and a lagging one could then agree on an old record, which today's guarantee excludes.

**Open.** While a site is down, a read at 80 ms takes 0.36-0.55 s.
