# A member that had skipped a transaction served stale reads

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** With one bit flipped in a key's `mod_revision` on one member, `latest` went back for about 2 s, and an accepted forecast
gave 404.

**Cause.** The [check before a write](flipped-revision-loses-published-result.md) let the majority apply a transaction that the corrupt
member skipped. Only the writer then left that member. Other processes read its older records, whose checksums are valid. The check also
left out comparisons with an absent key and inequalities, so the member could still acknowledge a write that it had applied alone.

**Fix.** A read needs equal responses from a majority. A conditional write is confirmed afterwards by such a read, whatever it compares,
and is sent to another member if it is contradicted. The check before a write is gone. These options were rejected:

| Option | Why |
|---|---|
| Stop the dissenting member before the write | It needs every member's vote, and damage can arise after the check |
| Compare the databases more often | It only shortens the time of wrong answers |
| Confirm a read at the first member's revision | A member that has skipped a transaction reports too low a revision |

**Cost.** A read goes to a majority of the members at once instead of to one, and is repeated if a write separates the responses. A
conditional write is followed by one such read. A node that reaches a bare majority with a corrupt member gets 503. One that
[reaches a minority](cut-link-refuses-requests.md) accepts its answers after about a second. With three members on one overloaded machine, the median read took 4.4 ms instead of 3.3 ms, and a write
of 2 kB about 13 ms as before.

**Tests.** The two `test_*_falsifies_no_read_or_write` in `tests/cluster/etcd/test_etcd_corruption.py`.
