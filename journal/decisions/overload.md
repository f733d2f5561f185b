# Overload

At 234be93, 100 readers that fetched their feeder by forecast time, or 40 small grids submitting at once, stopped all
publication, and the outage outlived its cause. Raising the hedge delays to 5 s removed it, which pointed at a feedback:
a slow etcd request was hedged, the loser was cancelled, cancelling an HTTP/1.1 request closed its TLS connection, and the
new handshakes slowed etcd further. The figures are in [another entry](../measurements/earlier-figures.md#overload).

## etcd (246f054)

| Option | Outcome |
|---|---|
| Longer hedge delays | Only moves the threshold, and slows every failover |
| Cache finished cases in the gateway | Needs invalidation for retention, corrections and deletion, and does nothing for many grids |
| **Batch all concurrent key reads into one transaction** | Chosen. A read joins only a batch that starts after it, so it stays linearizable, and the request rate no longer depends on the count of readers. It replaces the batcher of `latest` alone |
| **Bounded concurrency and a hedge budget per traffic class** | Chosen. Leases, read batches, ranges, priority writes and other writes cannot delay each other in the client |
| **An abandoned attempt gets 2 s to finish** | Chosen. The connection survives, and a member that never answers holds a bounded number of them |
| **One lease per coordinator** | Chosen. 200 grids renewed 400 times a second. The lease now outlives a term, so resigning deletes the key, and a leftover key is never served twice in one epoch |

These landed together, and their separate gains were not measured. No run since has lost a lease: 201 grids had 201 terms.

## Untrusted tables (246f054)

The scan of Parquet page headers bounded the decoded table but not the work after it: 350 kB became 8 GB in both the
gateway and the coordinator. A child process with `RLIMIT_AS` bounds everything, and survives a crash in PyArrow.

- The limit grows with the grid, since a valid table has few rows per element. A small grid gets 512 MiB.
- Parsers are forked from a launcher that has the kernels loaded, and are reused, because [fresh pages are slow](../measurements/interval-cost.md).
- The table is still parsed twice, in the gateway and the coordinator at the same time. Parsing once would put the storing
  and fetching of the resolved forecast on the critical path, and add a stored format. It was not built.
- With 120 feeders, a parse took 21-29 ms in the process and 21-25 ms through a child. Full scale was not measured.
- Without page headers, a sample of 16,384 rows decides whether to decode text as a dictionary: 10 ms instead of 47 ms at
  full scale.
- Closing every inherited descriptor in the child made Arrow abort: its fork handler owns a pipe.

## The gateway (49086bd, b599ebf, 2f43027)

| Problem | Change | Effect |
|---|---|---|
| One iteration of the event loop served every ready connection, and a submission takes dozens of iterations | Four requests per iteration, round-robin by token | Not measured alone |
| At ten times the write rate, a priority submission took 0.7-0.9 s instead of 0.04 s, with no process saturated. Suspected: its write queued behind hundreds on the storage nodes | Two other tables are written at a time, and a backlog waits for priority forecasts | 0.1-0.5 s in one later run, but another run was slower overall than before. The machine was too noisy to settle it |
| Each long poll read and decoded its grid every second | Waiters for one path share the rechecks | With 20,000 polls per gateway, 2,000-2,700 refusals a second became 4,400-4,600 |

The first benchmark ran its 200 submitters in the process of the priority client, and reported a slowdown of 265% of which
most was outside the cluster. Its readers used aiohttp's client, which is slower than the gateway.

## Open

- **A coordinator solves about five small cases a second,** bound by its GIL, while two gateways admit 100. Supersession
  bounds the backlog at one case per grid, but 200 of those take 15 s, and their bookkeeping slows a priority solve.
- **A gateway answers about 5,000 requests a second,** refusals included, so it cannot refuse 20,000 a second quickly, and
  the default `reads_per_second` is never reached. That needs a proxy in front, or several processes per gateway.
- **Large uploads that start together** all pass the check of their declared size, and most are refused part of the way.
  Reserving the declared size would let slow uploads hold the whole buffer.
- **The figures are from a busy machine at a fifth of full scale.** The one run at full scale timed out before its report.
