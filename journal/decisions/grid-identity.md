# A grid is its name and its incarnation

## The problem

At 2ed56e9 the incarnation only selected a high-water mark, and every operation looked its grid up by name at each step.
Fault tests found four consequences:

- A forecast whose upload spanned a deletion and an addition was solved on the deleted model, and became the new grid's
  `latest`: 9,101 $/h against 4,745.
- A sweep archived a deleted grid's cases into its successor.
- A restored grid kept its old incarnation, which was behind the mark, and its error failed the list of all grids.
- Without a quorum, a replica that had missed a deletion served the deleted result under the new grid's name.

Reading the code for the same cause found more. A retransmitted deletion could delete the successor, and a retransmitted
creation could bring a deleted grid back. A deadline or an N-1 report could pass to the successor's case of the same time.
A new grid inherited the keys of an interrupted restoration. `acknowledge-loss` turned a deleted grid into its successor.

## Options

Only the chosen option of each table was built.

| Identity | Verdict |
|---|---|
| The incarnation in every etcd key | No extra read, but a new key layout, which two releases cannot share during a rolling upgrade |
| The incarnation in every case record | An older release drops the field, and a restoration would have to rewrite the archive |
| **Resolve the name once, and continue with a `GridId`** (8015bdd) | No format changes. A read of a case costs one more batched etcd read; `latest` costs none |

| Reading without a quorum | Verdict |
|---|---|
| Require a storage majority to confirm the incarnation | Never a deleted result, but the last surviving host would serve nothing, which it is documented to do |
| Refuse a name until every host knows of its deletion | One absent host would block `grid add` and `restore` |
| **Record a deletion on a storage majority too, and ask every reachable node** | One informed node suffices. A host that reaches none cannot tell a partition from the loss of its peers, and still serves the deleted grid |

| Damaged backup files | Verdict |
|---|---|
| Verify in a separate command | A backup could still report success and be unrestorable |
| **Verify at each backup, repair from the cluster, and omit at restoration** | Each backup reads all of its snapshot's files. Files that name other files are stored twice, since omitting one would lose the others |
