# One mechanism for leaving a gateway

**Problem.** Reads of a case or of `latest` had a short timeout, and other requests probed `/healthz`. The timeout had to
outlast a long poll, and repeated every read under overload. The probe missed a gateway that was cut off from the cluster.

**Decision** (4c6ab6a). While a response is pending, the client probes `/readyz?wait=0.25`. If that fails, it probes the
other gateways, and repeats the request only on one that is more ready. The first attempt may still win.

| Option, not built | Why not |
|---|---|
| The gateway sends `102 Processing` as a heartbeat | A proxy or an earlier release sends none, and an overloaded gateway is left although the others are no better |
| Leave after any failed probe | An etcd election would repeat every request on every gateway |

`benchmarks.gateway_failover` on a busy machine, with both clients against the same gateway code. The slowest of five calls, in seconds:

| | Before | After | Under overload: before | After |
|---|---|---|---|---|
| Paused gateway: `get_latest` | 0.52 | 0.76 | 0.68 | 0.92 |
| `submit_study` | 0.88 | 0.83 | 1.30 | 1.21 |
| `wait_for_latest` | 2.38 | 0.56 | 2.01 | 0.47 |
| Isolated gateway: `get_latest` | 0.52 | 0.81 | 0.89 | 0.90 |
| `submit_study` | 5.18 | 0.83 | 6.44 | 1.28 |
| `wait_for_latest` | 2.39 | 0.54 | 1.96 | 0.41 |

The overload is 9,000 reading connections on three gateways that share a core; a submission then takes 0.4 s without any fault.
An earlier run had an isolated submission of 1.74 s. Some reads from the overloaded, isolated gateway took only 0.1 s, for an unknown reason.

Twenty clients with the flood's own token waited over 3 s for each read. In two runs, the old client sent 2.0 and 2.0 attempts per call, and the
new one 1.0 and 1.19.

**Costs.** `get_latest` leaves a lost gateway 0.25 s later. A waiting client sends 2.5 probes a second, where
`wait_for_latest` used to send only its poll every 2 s; thousands of such clients were not measured. If one connection
is silently dropped while its gateway is healthy, the request waits for its whole timeout.
