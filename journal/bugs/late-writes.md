# A late write undid a later one

Found by the second fault audit. A resumed gateway deleted a grid that had been added again, restored a retention period or a revoked
token, and gave a forecast to a grid's successor. A handler read the present state, so its compare-and-swap could not tell that the request was
older than that state.

## What failed: dating a request at the gateway

The first fix, up to 7f6e97a7, required that no conflicting write had followed the request's arrival by more than 0.3 s. It needed a stall detector for the event
loop, the [cluster's time](suspended-gateway-applies-late-write.md), and a [probe](late-write-after-partition.md) of the client's socket through netlink and
[two private attributes of asyncio](probe-read-as-success.md). It still [refused a sole writer](sole-writer-conflict.md).

It could not be complete. HAProxy 2.6 with `maxconn 1` queued a change of policy, and delivered it after its client had timed out and made another change. That undid the later change in
3 of 3 runs. Had the client waited instead, the gateway would have received the same packets at the same times, and would have had to apply
the write. Only the client knows what its request is based on.

## Fix: the client dates it

The table of conflicts remains, but the revision comes from `If-Match` (`service/preconditions.py`). Each write stores its request's ID under keys of its
grid or token. A tag holds their newest revision, and a checksum of the resource and of etcd's history ID. Each transaction of the write requires that the keys of conflicting
writes are no newer than the tag, or than a key with its own ID. The latter makes a repetition after a lost response succeed.

| Option | Why not |
|---|---|
| The revision of the grid's record as the tag | Every start and publication of a case changes it, and a write that changes nothing does not |
| An exact match with the grid's one tag | A batch's upload would refuse every forecast and change of policy |
| Require the header for every write | It breaks every plain HTTP submitter. The three required writes are those that lose data or access |
| Send it only for those three | The client's forecasts and models would be safe only once cancelled, which a killed command never does |
| The client repeats every 412 with the new tag | A deletion that a proxy holds while its client waits would remove the next grid, and a rotation would restore a revoked token |
| Buckets that all grids share, as before | Another grid's write could be newer than this grid's tag, which would then never match |

## Costs

- A client reads the tag before each write that is no submission, and before its first submission to a grid. So `tdopf submit` makes one more request.
- A submission without `If-Match` saves the etcd read that every write made. It has lost the protection by timing, except that a gateway drops it
  if the connection is already closed.
- A deletion gets 412 if any write to its grid falls between the read of its tag and its commit. The client tries 100 times.
- The keys of 7f6e97a7 under `last-writes/` stay in etcd, unused.

## During an upgrade

A gateway of an earlier release ignores `If-Match`, records no write, and keeps its own bugs. So a rotation, deletion, withdrawal or change of retention gets 409 until every host is
upgraded, and the client sends none of them to a gateway that has no tags. An earlier client can still make them through an earlier gateway: no
upgraded host takes part in that request, and etcd accepts any host's certificate. The price is that a leaked token stays valid until the upgrade is finished.

Tests: `tests/service/test_delayed_requests.py` and `test_writes_during_upgrade.py`. The history campaign resends each cycle's deletion, rotation and change of retention.
