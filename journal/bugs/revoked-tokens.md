# A revoked token kept working

| Found by | How it showed | Cause |
|---|---|---|
| An independent test of the clients | A request that withheld its body until after `token rotate admin --no-overlap` replaced the admin token | The token was checked once, before the body |
| The second fault audit | A gateway that was cut off during a revocation accepted the token until after the heal | The check failed open when etcd did not answer |
| An independent test of the operator's tools | A host that was added after an edit of `tokens.json` accepted the first, revoked token | Any file token other than the recorded one counted as a newer edit |

## Fix

- **Evidence.** A gateway accepts a token only if, within the last 1.5 s, it began a linearizable read of the rotations, or
  found on a majority of every storage group no generation above its own. A revocation commits, stores its generation on the
  storage nodes, and waits 1.5 s.
- **Requests in progress.** The token is checked again for each chunk of a body or a download, before a reply to a read, and
  before each etcd write. That write also requires unchanged token records, so a pause after the check changes nothing.
- **No clock.** An independent fault test suspended a host with its monotonic clock, which made old evidence look recent.
  A reply to a read therefore needs evidence that was requested after its data was read.
- **Files.** A record keeps the digest of every earlier token. Only a file token that it has never known is an edit, and never at
  a gateway's first start. Gateways write the first tokens, an edit, and any rotation that etcd has lost, to etcd.

| Evidence without an etcd quorum | Outcome |
|---|---|
| None: answer 503 | Ends all reads of saved results, and health, whenever etcd has no quorum |
| A majority of the members' copies | A paused member cannot answer, and a revocation would have to confirm that a majority has applied it |
| **The storage nodes' marks** | Chosen. They are durable, and a node with a lost disk answers only after catching up |

## Costs

- Each read waits for one more etcd read, which concurrent requests share. On a busy machine, a read of `latest` took 4.3-5.2 ms
  instead of 2.5-3.4, and 100 clients got 4,000-4,600 replies a second instead of 4,400-6,100 (two runs of each).
- A gateway that reaches neither etcd nor a majority of every storage group answers 503 to everything that needs a token, health included.
- Without a majority of any storage group, a rotation takes effect but answers 503.
- Gateways of 09ab128 still fail open. A host whose `tokens.json` differs from the others' at its upgrade counts as an edit.

Tests: `tests/service/test_token_propagation.py`, and the last three of `tests/service/test_delayed_requests.py`.
