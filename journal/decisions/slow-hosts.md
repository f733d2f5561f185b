# Finding a slow host, and moving the leaders away

**Problem.** At 7d6e674d, only silence or errors ended a leadership. With 1 Mbit/s on the host that led both etcd and the grid, a forecast of 0.7 s missed its
deadline. With fsyncs of 350 ms on etcd's leader, each took 8-11 s instead of 0.4 s. Health reported nothing. Killing either host cost 2 s.

**Decision.** Supervisors measure disks and links, and a majority's vote moves the leaders. [Another entry](cluster-rules.md#slow-hosts) has the rules.

**Rejected without a measurement:** replacing a leader whose forecast exceeds a multiple of its recent latency. A hard forecast takes ten times as long on a healthy
host, and that rule finds nothing while the cluster is idle, nor does it say which host is at fault.

## Busy is not slow

| This would look slow | So |
|---|---|
| A process that waits for the CPU | An echo is timed from the reply to a concurrent ping, which waits as long |
| A distant host | The round trips of TCP's slow start are subtracted. At 80 ms, only links below about 20 Mbit/s can then show |
| A returning host, which fetches its models at full rate. It would be dropped, return and be dropped again | A ping returns the interface's byte counts, and a link is at least as fast as its traffic |
| Every host, on a shared disk or network | Evidence must be four times the typical other host's worst recent sample |
| One end of a bad path | A majority must vote |

The supervisor's own fsync misses a fault of etcd's files alone, so etcd's histogram is read too. An idle member makes no fsync. Writing to make one was rejected:
with a host down and a slow disk, each write delays the reads.

## What failed

- **The slow host moved etcd's leadership itself.** It read the votes and its peers' statuses over its congested link, which took over 2 s after the verdict. Its coordinator
  kept that link full meanwhile, and once deposed its successor, whose host it found silent. Forecasts at 1 Mbit/s took 5.5-14 s (5 runs). Now a fast host asks for the leadership in one
  message, and the slow coordinator resigns and deposes nobody: 3.3-3.4 s. These changes, and a lower threshold for two samples, were not measured apart.
- **Hosts that became slow together were all named,** on the virtual clock: the first to answer was compared with the others' earlier samples. The references must now
  follow the first slow sample. The same then happened when they recovered together, so a host is judged only just after its own sample.
- **An intermittent fault lost its vote,** because a host with a vote was sampled too rarely to show a new run.

## Measurements

Three hosts in network namespaces, 60 feeders, four cores of a busy machine. The fault is on the host of both leaders, and starts just before a forecast that otherwise takes 0.5-1 s.

| Fault | That forecast, s | The next, s | Named while idle, s |
|---|---|---|---|
| 1 Mbit/s | 3.3, 3.4 | 0.6-0.8 | 9 |
| 2 Mbit/s | 2.4, 3.1; once 9.6, beside two other clusters and before the last fixes | 0.5-0.8; 3.5 | |
| 3; 10 Mbit/s | 3.2; 2.6 | 0.5-0.8 | |
| 100 Mbit/s | | | 6 |
| Fsyncs of 100; 350; 480; 2,000 ms | 1.2; 2.3; 3.7; 2.8 | 0.4-1.0 | 7 at 100 ms, 12 at 2,000 ms |

With one host down and fsyncs of 400 ms on a second, the longest pause of reads is 2.9 s.

## Idle CPU

Three hosts and one small grid; 60 s, scaled to five minutes. Both versions ran at once on four saturated cores, which inflates every figure.

| Core-seconds | etcd | Gateways | Supervisors | Coordinators | Storage | Total |
|---|---|---|---|---|---|---|
| 7d6e674d | 26.5 | 15.1 | 9.2 | 9.2 | 4.9 | 65 |
| With the samples | 27.6 | 15.7 | 11.6 | 9.7 | 4.9 | 70 |

The target of 20 is missed under these conditions, with or without the samples. [Later changes](../measurements/idle-cost.md#three-hosts) removed a quarter.

## Open

- **With one host down, fsyncs of 1 s or more on a second stop the reads:** for 17-35 s of 35, on saturated cores. Such an fsync exceeds etcd's election timeout.
  The guess that a slow leader would be stable, and should therefore keep the leadership, did not help: 29 s.
  Nor did a longer election timeout, which the other member's supervisor set by a restart once it saw the slow fsyncs. In five runs with 1 or 2 s, the
  reads still stopped for 26-38 s of 40. A leader then stays, but while writes keep the disk busy, a linearizable read at the slow member waits for about five fsyncs,
  which exceeds every timeout, and each expired lease or repeated write causes more. Every read needs that member, since one alone may be corrupt. Not tried: a
  serializable read there, once it has reached the other member's applied index. That would take three to four fsyncs, and so miss 5 s at 2 s too.
- A client that knows only the slow host's gateway is served over the slow link. Others fail over, because that gateway's `/readyz` fails.
- A link is compared only with others, so with two hosts left of three, no link is named.
- A sudden rise of one host's round trip counts as a slow link for about 20 s.
