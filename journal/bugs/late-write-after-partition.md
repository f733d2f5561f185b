# After a partition, TCP delivered a write whose client had closed, and it undid later writes

Found by an independent test of request histories. A client sent a forecast into a partition, timed out and closed its socket.
On another gateway it withdrew that forecast, or deleted the grid and added it again. After the partition, its kernel
retransmitted the request, and the forecast was published: in 10 of 11 trials with tables of 20 kB to 1 MB.

The request arrived after the conflicting write, so only the [fence's](late-writes.md) check of the connection could stop it.
That check raced with the FIN, which follows the body in the stream and can be lost or delayed.

## Fix

The fence reads the keys of conflicting writes on arrival. If one exists, `service/connection_probe.py` sends the first byte
of the response's [TLS record](probe-read-as-success.md), and waits until the client's kernel has acknowledged it. A kernel answers new data for a closed socket with
RST, so an acknowledgement proves that the client had not closed it after that conflicting write. A conflicting write that
the transaction finds later, and that counts as concurrent, requires the same proof. A connection remembers its last proof.

The probe precedes validation, so a submission whose client times out during a slow validation still counts.

| Option | Why not |
|---|---|
| Check for the FIN again after the body and a delay | It remains a race, which one lost segment decides |
| Probe with `100 Continue` | HTTP/1.0 has no interim responses, and a client or proxy may take an unexpected one as final |
| A TCP keepalive | A closed socket acknowledges it too |
| Refuse a write if a conflicting one has followed the connection's last response | Programs with two connections would get 503 without any fault. The accept of a new connection can itself be late |

A request whose connection is still open remains indistinguishable from a new one, so the test of a proxy that holds a
request remains an expected failure.

## Costs

One more etcd read for each write, concurrent with the existing one. A probe takes one round trip and the client's delayed
acknowledgement, typically 40 ms on Linux. Most writes that are no submissions need one. A submission needs one once for each
connection, and only after a deletion of its grid's name or a withdrawal that shares its bucket. The probe
uses part of the 0.3 s within which writes count as concurrent, so more simultaneous writes to one path get 503.

Tests: `tests/service/test_closed_connections.py`.

The mechanism described here has since been [replaced by `If-Match`](late-writes.md), and deleted with its tests.
