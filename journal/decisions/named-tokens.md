# Named tokens

## The problem

In a control-room trial, the narrowest token read every feeder and every offer, and sending one battery's energy needed the token that replaces the region's forecast.
No case named its sender. The three tokens already had a protocol for revocation: a generation in etcd, a counter on the storage nodes, evidence that expires, and a condition
on every write. The task was to extend that to 2,400 tokens without a second protocol.

## Where the tokens are stored

| Option | For | Against |
|---|---|---|
| A record and a counter for each token | A loss of data revokes only the tokens that it affects | Every check without etcd reads 2,400 more marks, and each storage node rewrites all marks for each creation |
| Signed tokens, with a list of revocations | Nothing to store at creation | The list needs the same protocol, tokens cannot be listed, and the signing key is one more secret to rotate |
| A field of the three rotation records | No new key | Those are read for every request, and an earlier release would drop the field |
| **One record with one generation** | One more counter, and one more small key in the existing read | Each change rewrites the record, about 0.4 MB at 2,400 tokens. A lost change revokes all |

Only the chosen one was built. A second key repeats the generation, and a gateway reads the record only when that value changes. Comparing the record's etcd revision
instead looked simpler, but is wrong: after `cluster resume`, the write that revokes everything can get the very revision of the write that was lost.

The keys are outside `tokens/`, which the earlier release decodes whole. `resume` can therefore write an empty record of a new generation even if it cannot tell whether
every host is upgraded, and that record outranks what an absent gateway remembers.

A creation or revocation is refused while etcd is behind the counter. Otherwise its new generation would cover the loss, and revive the token whose revocation was lost.

Gateways keep no copy on disk. One that restarts without a quorum gets the record from any etcd member, and if it finds none, only named tokens get 503.

## Restoration

A backup holds digests and grants. Restoring them by default would revive a token that was revoked after the backup, so it takes `--keep-tokens`, as `resume` does.

## Permissions

A route has actions and a reach. The default reach follows from the path, and is never that of a feeder's token, so a new route is closed until it says otherwise.
The check uses only the token and the path, so a refusal reveals nothing. Two leaks were in shared code, not in a route: `stale_reason` quotes the reason for a failure, which names
other feeders, and a 503 names hosts.

Rates and queues are by token name. With one queue for all operators, one of them could have filled it.

## Who did what

A field on each record would have missed deletions, and every later kind of write. The write fence already adds its keys to each transaction of a request, so it adds the log's entry too.
