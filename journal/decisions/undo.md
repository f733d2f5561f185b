# Corrections, withdrawals, deletion and token rotation

A wrong table could not be replaced, one time typed 55 minutes ahead blocked 11 intervals and was served as fresh, a grid
could not be removed, and changing a token needed a restart with no overlap. Built in 887f4f2.

## What a bare forecast time means after a correction

Two promises collide: a result file always has the same bytes, and no client sees the order reversed.

| Option | Outcome |
|---|---|
| The bare time stays the first result | The documented client reads `latest`, then its feeder by time. It would dispatch the very setpoints that were corrected |
| The bare time is the newest revision everywhere | A `failed` status would turn into `published`, and a final status must never change |
| **Results follow corrections, cases do not, and `-r0` names the first result** | Chosen. A program that reads several files by bare time can mix two revisions if a correction lands between its requests; `Result` pins the revision |

The client names the revision that it creates (`PUT …-r2`). A flag such as `?correct=true` could not tell a retry from a
second correction with the same bytes, which is how a case that missed its deadline is solved again.

## Ordering

A revision sorts as its forecast time plus as many microseconds. Case keys, the archive, `newest_accepted_time` and the
storage nodes' high-water marks keep their formats, and a restored etcd that lacks a correction is detected like any
other loss. The cost: a forecast within a few microseconds after a corrected one gets 409.

A correction starts from the initial state of the result that it replaces. From that result itself, its ramp window
would be zero minutes long.

## Withdrawal

A mistyped forecast has often failed before anyone notices, and it then still blocks earlier times and makes `latest`
stale. Its status must stay, so the grid record lists the withdrawn times until `latest` passes them. When the mistyped
time really comes, the scheduler's ordinary submission must not get 409, so it becomes the next revision. The same bytes
still give the withdrawn case, or a delayed retry would undo the withdrawal.

## Deletion

High-water marks only rise, so an absent grid with a mark looks like lost metadata, and garbage collection stops.
Lowering a mark would need agreement between storage nodes that they do not have. Keeping it would make a new grid of
that name refuse every time before the old one's last, which defeats deleting a grid to undo a published wrong time. A
tombstone holds the next incarnation number instead, and each incarnation has its own mark.

## Tokens

| Option | Outcome |
|---|---|
| Digests in `cluster.toml` | Its revisions are not agreed by consensus, so two concurrent changes could lose a revocation |
| etcd alone | A gateway that starts without a quorum would accept the revoked token of `tokens.json` for saved results |
| **etcd, with a copy on each gateway's disk** | Chosen. An unknown token triggers one linearizable read, so a new token works everywhere at once |

The client chooses the new token, which makes the request repeatable. A rotation records the digest of the file's token
that it overrides. One digest of the whole file was the first design; editing the read token would then have revived a
leaked admin token.
