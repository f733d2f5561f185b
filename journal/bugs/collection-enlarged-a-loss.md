# Garbage collection enlarged a loss

**Found by** reading the code; reproduced by deleting every copy of a manifest.

**Symptom.** The next collection deleted the intact node voltages or feeders that only the lost manifest named. After the
loss of an archive blob it deleted nothing for seven days, whatever the disks held, and then those cases' intact files.

**Cause.** A blob that a lost one names looks like garbage.

**Fix.** The first collection that finds a loss lists every stored blob that no record names, not even an expired one.
This *quarantine* is a blob, named by an etcd key. Collections keep it and delete all later garbage, so retention still
frees a full disk. It ends when no lost blob is referenced, or when the grid's retention period has passed since an archive
blob was found lost, by which time all of its cases have expired. It is listed again after a further loss, and for a
storage node that did not answer.

**Rejected.** Deleting nothing during a loss: a model's manifest never expires, so the disks would never be freed.

**Costs.** One collection interval's garbage stays for as long as the loss does. Blobs that a lost manifest
[shares with another record](lost-manifest-shares-a-blob.md) needed a further fix.

**Tests.** `test_lost_blob_is_reported_and_does_not_stop_the_collection` and the two after it, in
`tests/cluster/collection/test_collector.py`.
