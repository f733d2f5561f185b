# A client read the connection probe as a successful response

Found by an independent test of the gateway, in unreleased code. The [probe](late-write-after-partition.md) sent the `H` of
`HTTP/1.1` before the write. If the gateway died then, Perl's LWP read that byte as an HTTP/0.9 response with status 200, so
a write that was never applied looked acknowledged.

## Options

Each ran on a mock server against Debian 12's LWP, HTTP::Tiny, curl, wget, Ruby, PHP, nginx and HAProxy, and against Python's
`urllib` and Node's `fetch`. The server then completed the response, sent FIN, sent RST or stayed silent.

| Probe | Outcome |
|---|---|
| `H`, with `SO_LINGER` 0 so that the gateway's death sends RST | LWP still reports 200 over plain HTTP: it parses what it has read before the error |
| `HTTP/1.1 ` | LWP reports 200 for any line without a status code |
| `100 Continue` | Node's `fetch` and nginx fail on a complete response |
| One byte of TCP urgent data | curl fails on a complete response |
| The first byte of the next TLS record | Every client reads a complete response, and none reports success for an incomplete one |

## Fix

No byte of an HTTP response precedes its status. Over HTTPS the probe is the content type of the next TLS record, which the
client's TLS library keeps until the record is complete.

An independent test of this fix found that socat, when it terminates TLS, blocks on the incomplete record and forwards no more of
an upload. The probe therefore follows the end of the request's body. It still precedes validation.

Plain HTTP has no such byte, but is served only on loopback. There the gateway asks the kernel for the state of the client's
socket (`sock_diag`), in about 0.3 ms instead of a delayed acknowledgement.

A real gateway was then checked with the same clients over both protocols: tables of under 100 bytes and of 2 MB, SIGKILL during
the write, and a pause beyond the clients' timeouts. Only the completed writes were reported as successes. HTTP::Tiny ignores its
timeout over HTTPS, with or without a probe.

## Costs

The TLS probe uses two private attributes of asyncio; the tests fail if they change. If the kernel lacks `sock_diag`, or
address translation forwards a connection to a plain HTTP gateway, only the FIN shows that the client has closed it.

Tests: `tests/service/test_closed_connections.py`. Its simulated network delay now runs against HTTPS, since it keeps the
client's socket open while the request is handled. Over plain HTTP the socket is really closed, with the FIN queued behind unread data.

The mechanism described here has since been [replaced by `If-Match`](late-writes.md), and deleted with its tests.
