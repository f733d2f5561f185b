# A rejoin copied a corrupt database, and the copy outvoted the intact one

**Found by** an independent test of the storage nodes.

**Symptoms.** One bit flipped in the etcd leader's database while another host restarted. The intact member was then
replaced as corrupt, and garbage collection deleted a result.

**Cause.** Every host restart was a rejoin, which set an intact directory aside and took the leader's file unchecked. The
comparison counted that copy as a second opinion.

**Fix.** A rejoin keeps the directory; [the design](host-loss-during-rejoin.md) is shared with four other bugs. Where a
copy is unavoidable (an empty disk, or a lag of over 5,000 entries), the peers are compared first, and an intact one is
made the leader. Records' checksums decide a difference before any majority does, and a copy has no vote until it has
been verified. `docs/etcd-safety.md` has the rules.

| Option | Outcome |
|---|---|
| A copy yields to any witness | Rejected: a witness that is damaged just after the others were copied would replace both |
| A member rehashes an earlier revision, to convict itself | Not built: each compaction changes the hash |
| Keep a disputed copy running | Rejected: majority reads would count it. It stops, unless the quorum needs it |

**A wrong assumption.** A read does not always show the file. Until its next put, etcd answers for the newest keys from a
cache, so the hashes differed while the records seemed equal. The comparison now writes a key first.
Under load, two differing databases still passed as sources once. The code had two gaps that permit it: a timeout of that put was ignored, and a
member was scanned before it had applied the put. A timeout now fails the comparison, and a linearizable read of each member precedes its scan.

**Costs.** A member that needs a copy waits while two databases differ and nothing shows which is intact. Filling an empty
directory transfers the leadership once or twice.

**Tests.** `tests/cluster/etcd/test_etcd_corruption.py`.
