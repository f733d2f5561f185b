# Upgrading one host at a time, and a worker that raises

## Versions

**Problem.** Messages had no version, so an upgrade stopped every host. Two kinds of call differ. Storage and supervisor
calls must work between versions, or a majority is lost. A solve's rows must not: a standby with another solver would
replay the log to another state, and a changed column is read without any error.

| Option for the calls of a solve | Why not |
|---|---|
| A solver version number | Someone must remember it at every change of a kernel, a constant or a column |
| A build field in each request | The request is decoded first, and its types may have changed |
| **A digest of the source in each method's name** (58a4d12) | Chosen. A worker that restarts with another build between two heartbeats refuses the call unread |

The digest covers the whole package. A change of the CLI alone therefore costs one cold solve at the handover, which is
cheaper than a list of modules that can be wrong. It does not cover NumPy, Numba or the processor: hosts that differ in
those for good would split the cluster for good. There, the check at finalization and the release check still apply.

A leader uses only the workers of its build, and resigns between cases when a live coordinator's build has more. Without
that, dedicated coordinator hosts that were upgraded last would have no worker left. Passing feeder warm starts to the new
build would need a compatible call, to save one cold solve of about 6 s per upgrade.

The other calls have `PROTOCOL_VERSION`, by ALPN, which costs no round trip. A test compares their types with a recorded
copy. The upgrade test copies the package, and changes the protocol version, the order of the reply's columns and the tag
of the master's warm start. It then restarts three hosts in turn, and all seven forecasts must be published.

## Errors

**Problem.** Every exception in a feeder was taken as deterministic. With `MemoryError` on one worker of six, three of
three cases failed although the standbys were healthy.

Now (f2dfd89) the worker gets no more of the case's requests, and drops the feeder's state, which the exception may have
left half changed. The same message from a second worker fails the case. Two workers that both lack memory would give the
same message, so `MemoryError` and `OSError` fail it only when every worker has raised something. A demotion for errors
may take half of the workers, against a quarter for slowness: with a quarter, a cluster of three could demote none.

## Dropping protocol 1

7f6e97a7 speaks protocol 2, so eead0178 removed protocol 1 and the fallbacks for calls that only earlier hosts lack. Three hosts of 7f6e97a7 itself were then upgraded in turn, with a forecast after each.
The catalog's checks for directory version 4 stay: a forgotten host of version 3 can no longer call a node, but can still write to etcd.

Refusing the previous protocol whenever every host has the present directory version was a wrong simplification. A release may change the protocol without that version, and its first upgraded storage nodes then refused all other hosts.
