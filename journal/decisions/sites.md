# Two sites and a witness

**Problem.** At 80 ms between two sites, a forecast of 60 feeders took 5.5 s instead of 0.55 s. Losing a site started 10-33 of them cold, and a third location
needed a full storage replica.

## What a witness stores

| Option | Result |
|---|---|
| An etcd vote only; storage needs a majority of the two sites | No publication after the loss of the site with more replicas |
| The witness acknowledges a blob without storing it while a site is silent | A result of that time is in one site. If the link fails first and that site next, the other has a quorum and a `latest` without files, and cannot derive the next initial state |
| A storage group per site, with a synchronous mirror | The same window, three hosts per site, and one site alone cannot restart, because the marks need more than half of all nodes |
| A replica that receives every blob and deletes it later | Safe, but 68 MB per result cross the narrowest link |
| A replica that receives a blob only if the others are no majority, and deletes it once all hold it | Chosen. Every majority stays what it was, so marks, tokens, clocks, the machine registry and the configuration's votes are unchanged. The witness needs disk space for an outage |

The simulation of the writer and the handoff fails in 7 of 15 runs if the witness trusts `LOCATE_BLOBS` without `RETAIN_BLOBS`, and in all if the writer takes a majority of the other
replicas for one of the group. It does not model tombstones, and missed a bug there: with three nodes, one that returned with an old disk saw a single holder of a blob that had been saved again, and
took it for garbage. Repair now counts the witness as a holder.

Not sampling the witness's link at all was a wrong guess: its vote is the third that names another host's slow link while one host is down. Only verdicts on its own link are dropped.

## Where to solve

`python -m benchmarks.sites --seed 4421`: four hosts with one worker each and a witness, on four cores of a machine at a load of 50-90. Seconds from the submission to the read of `latest`, as the
median (range) of the runs through both sites' gateways.

| Feeders | Round trip | `auto` | `leader` | `all` |
|---|---|---|---|---|
| 60 | 0 ms | 0.62 (0.47-0.83) | 0.69 (0.47-0.86) | 0.70 (0.61-0.99) |
| 60 | 20 ms | 1.57 (1.37-2.57) | 1.72 (1.32-1.81) | 1.88 (1.57-2.49) |
| 60 | 80 ms | 2.52 (2.08-2.94) | 2.51 (2.26-2.81) | 4.06 (3.37-4.28) |
| 480 | 20 ms | 6.58 (5.48-10.61) | 5.27 (4.69-5.87) | 6.30 (4.82-14.67) |
| 480 | 80 ms | 6.46 (5.76-7.05) | 5.34 (4.57-6.52) | 7.15 (6.37-7.94) |

There are six runs of 60 feeders and four of 480. All nodes share the four cores, so the second site's workers add less than they would on machines of their own.
`auto` assumed 0.5 µs per node and round in these runs, and so used both sites for 480 feeders at 80 ms, which was slower. The rounds of `leader` took about half of that, and it now assumes 0.25 µs.
With that, four runs took 3.8-7.2 s, against 6.5-21 s for `all`. No run here showed a gain from the second site, so that half of the rule rests on its model.

`auto` gives a site the capacity at which its replies arrive with the local ones, through the capacities that slow machines already had. It estimates a round's work from the node count, because
a measured value would be unknown to a new leader and would move feeders with every hard case. Full scale is not measured.

## The other round trips

The first guess was that the rounds are most of the 5.5 s. With them in one site, a forecast still took 3.8-4.8 s. A trace of one showed about 3 s in etcd and storage calls.
These changes were measured only together, and gave the figures above:

| Call | Before, in the trace | Change |
|---|---|---|
| Confirming a write, three times per forecast | 0.28-0.45 s | After 30 ms, a serializable read at the write's revision |
| Checking `If-Match` | 0.29-0.41 s | The unanimous read of `latest` |
| The write itself | 0.1-0.38 s | Sent to a member of the caller's site; the witness does not lead |

The benchmark also began to reuse its clients, which removed a request for the `ETag` of about 0.5 s. A command line that submits once still pays one round trip for that and one for its token.
About 20 round trips remain in sequence: 0.8-1.0 s until the 202, and 0.7-0.9 s from the manifest to `latest`. Confirming the time during the grid's read removed one more, which the noise hid:
a second run with it, under other load, took 2.5-3.5 s. So 2.5 s is met only in about half of the runs.

A later trace showed that most reads also started a linearizable one, which took 0.2-0.6 s and was hedged after 0.1 s. The hedges opened connections, each of which makes a
process read the marks again, and they moved watches to another member during a publication.

| Change | Effect in the traces |
|---|---|
| The round trip to a majority is measured. While it exceeds 30 ms, the unanimous read always goes first, in place of the majority's turn every second | 30 ms less in about six reads |
| No hedge or probe starts within five of those round trips | No read of the marks during a submission |
| A write reads the tokens once | One round trip |
| A unanimous read restores the rank of the site's own members | Without it, the longer hedges left one leader writing through the other site: 0.28 s per write instead of 0.1 s |

Together, in 18 forecasts each on a quiet machine, the medians of a run and site fell from 2.0-2.2 s to 1.8-2.0 s. The slowest took 2.38 s before and 2.47 s after. At a load average of 45-50,
six forecasts took 2.6-4.3 s before and 1.7-2.4 s after. So the earlier miss was mostly the machine's load. About 18 round trips remain in sequence.

One forecast of the earlier run took 7.5 s, because both sites found each other silent and the leader changed. The limit of unanswered probes did not allow for the first round trip; it does now.

## Losing a site

At 80 ms, a third into the rounds, one run each:

| Site | Cut off | Killed, without closing a connection |
|---|---|---|
| The leader's | 8.8 s | 9.8 s |
| The other | 5.4 s | 5.7 s |

No feeder started cold. While a site is down, a forecast takes 5.7-6.2 s and a read 0.37 s (at most 0.64 s), because no read is unanimous.
