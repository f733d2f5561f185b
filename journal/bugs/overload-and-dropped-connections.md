# Delays under overload, and after a dropped connection

A review of the documents listed both. Neither loses data or gives a wrong answer, and neither is changed.

**A connection that is dropped silently while its gateway stays ready** costs the client its `timeout`. Through a proxy that
swallowed the first connection, a call succeeded after 10.05 s. That is the documented rule for silence; the 0.7 s is for a gateway
that is lost or cut off. Probes cannot tell such a connection from a slow request, and repeating slow requests would add to an overload.

The kernel's detection was tried too: keepalives each second, and a `TCP_USER_TIMEOUT` of 2 s. One run each, against a mock server:

| Fault | Unchanged | With both options |
|---|---|---|
| The first connection's packets are dropped | 10.3 s | 2.3 s |
| Its data is acknowledged and discarded, as by a proxy | 10.3 s | 10.3 s |
| The server waits 5 s before it reads an upload of 8 MB, as a busy gateway may | 5.1 s | `UnavailableError` after three attempts |

Linux applies that timeout to a closed receive window too, so it turns backpressure into failures. A complete fix needs a new request,
by which the client asks whether the gateway has its attempt. `tests/service/test_dropped_connection.py` is an expected failure.

**Overload** was measured again, on 12 cores of a machine with a load of about 24:
`overload --buses 300 --feeders 60 --workers 2 --client-core-count 3 --grids 20`.

| Ten times the limit | Result |
|---|---|
| `reads_per_second` | 5,800 replies a second from two gateways, and no 429. The priority grid is 32% slower (one run) |
| `writes_per_second` | The priority grid is 157%, 202% and 263% slower; at 09ab128, 168% and 179% |
| `max_long_polls` | A 429 takes 4.3 s (median) to 6.0 s. The priority grid is 13% slower (one run) |

The target of 25% is still missed. The causes are those in [overload.md](../decisions/overload.md#open): a gateway and a coordinator are one process each.
