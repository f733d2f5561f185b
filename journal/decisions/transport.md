# Transport, blob transfer and idle cost

All figures are from one 32-core virtual machine over loopback, with one disk under all three replicas and other jobs
running (load average 15-30). `python -m benchmarks.infrastructure` repeats them.

## TLS without asyncio's TLS layer

A solve moves a 30 MB forecast and about 80 MB of results to three replicas. The prototype measured asyncio's TLS at
126-303 MB/s, which would cost 0.3-0.7 s for each. Options:

| Option | Assessment |
|---|---|
| asyncio or uvloop TLS | 126-388 MB/s in the prototype |
| Threads with blocking TLS sockets for bulk, asyncio for the rest | two transports to secure and test; not built |
| A non-blocking `SSLSocket` polled by the event loop | chosen: one transport, and OpenSSL decrypts into the frame's buffer |

One loop now sends 90 MB (30 MB to three replicas) within a put that takes 101-145 ms, fsync included. A call is a future
and a timer, with no task: three calls in parallel take 0.20-0.27 ms.

A request that is cancelled or times out leaves the send queue, so a stopped peer costs at most the pending calls, and
never more than 1 GiB. A connection that stays silent for 3 s takes no new calls, because TCP's retransmission backoff
would otherwise outlast a healed partition; its pending calls may still finish.

## Large blobs

The first version sent a blob as one frame. A 30 MB put then ran its stages one after another: hashing 8 ms, the
encoder's copy 28 ms, encryption, hashing again, and 100-150 ms to write and fsync. The copy and the write were dominated
by page faults: filling 30 MB of fresh memory took 28 ms (9 ms with huge pages), and a write *without* fsync 118-137 ms.

| Median of 7, three alternating runs, ms | Put | Get |
|---|---|---|
| one frame | 298, 205, 207 | 138, 141, 139 |
| 2 MiB parts, sent without a copy, written and read in parallel | 101, 145, 145 | 86, 105, 98 |

Parts and the removal of the copy were made in one change and not timed apart; the copy accounts for about 28 ms. A
replica verifies the assembled file against the digest before the rename, so it keeps no state per upload. `O_DIRECT`
wrote 30 MB in 38-50 ms but was rejected: not every file system has it, and the forecast is read again at once.

80 MB in 32 blobs from 8 processes took 238 ms (maximum 408), above the 150 ms aimed for; it is 240 MB onto one disk here.
Later runs beside the whole service and other jobs were worse: 411 ms for the 80 MB, and 216-275 ms for the 30 MB put.

The digest is a two-level BLAKE3 tree over 256 KiB chunks. The prototype hashed 100 MB in 18 ms with BLAKE3 and 82 ms
with SHA-256, and the tree lets a reader verify a 30 kB range (1.0-2.1 ms) without the rest.

## Idle CPU

The wrong guess was that idle Python processes would matter. Per five minutes the supervisor and fork server used 0.2
core-seconds and three storage nodes 1.3, but three idle etcd members used 27, a third of the whole budget.

| etcd setting (one 20 s run each) | Idle core-seconds per 5 minutes | Read p50, ms | etcd CPU per read, ms |
|---|---|---|---|
| `GOMAXPROCS=32` | 30.6 | 6.8 | 9.2 |
| `GOMAXPROCS=2` | 27.3 | 5.9 | 7.8 |
| `GOMAXPROCS=1` (chosen) | 18.8 | 7.3 | 7.3 |
| 1, and a timer slack of 1, 3, 10 ms | 18.2, 15.8, 14.3 | 6.3, 6.2, 7.2 | 6.4, 5.6, 5.8 |
| 1, slack of 3 ms, backend batch interval of 1 s | 16.5 | 6.3 | 5.6 |

Since each request per second costs 2 core-seconds per
interval, a watch probes its member only when the process has had no other reply from it for 2.5 s. The JSON gateway is
over half of a request's cost (2.8 ms of CPU for a local read, 0.4 ms for `/version`, 4.4 ms for a linearizable read, back
to back), so speaking gRPC directly is the next lever.

An idle service with one grid sends about four requests a second: two lease renewals, and a catalog refresh every 2 s from
each gateway and coordinator. They bound the failover time and the effect of clock skew, so they are unchanged. By thread,
30% of etcd's CPU time went to one that woke 200 times a second in each member, as the Go runtime's monitor thread does.
Five clusters with four workers each, side by side, one 10 s sample:

| Change | etcd's core-seconds per 5 minutes |
|---|---|
| None | 27.1 |
| Timer slack of 10 ms (chosen) | 20.0 |
| Backend batch interval of 5 s (chosen) | 21.7 |
| Slack of 25 ms and that interval (rejected: a quarter of the heartbeat interval) | 16.2 |
| Heartbeat interval of 200 ms, election timeout of 1 s (rejected: slower failover) | 21.8 |

In two later pairs, both chosen changes together took etcd from 22.0 and 19.2 to 15.0 and 15.5, and the whole cluster from
33 and 29 to 25.

## Forked workers

With the kernels cached, a cluster of 32 workers started in 5.4 s, and one of 1,000 in 34 s, at 7.9 MiB per idle worker.
A status call to all of them took 5.0 ms and 122 ms.

## Addresses on one machine

Probing for free ports races between clusters, and a crashed node's port can be taken before it restarts. Each cluster
instead takes a random address in 127.0.0.0/8. Only the gateways stay on 127.0.0.1, where proxy exclusions and port
forwarding expect them; a name in the abstract socket namespace reserves their ports.
