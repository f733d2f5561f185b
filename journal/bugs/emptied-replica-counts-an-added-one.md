# An emptied storage node became ready on the word of an added one

**Found by** a review of the design for adding replicas.

**Symptom.** A blob is on two of three replicas, and a fourth is added. One holder loses its disk while the other is down. It was then `ready` without the blob.

**Cause.** An empty node needs a peer from every majority, which is two of three. It counted the added node, which had not yet copied anything.

**Fix.** A node reports whether it is *filling*: it started with an empty or a copied disk, and has not completed its copy. Such a peer counts only if every peer answers.
The first configuration is exempt, because every node of a new cluster is filling, and one absent host would keep all of them unready.

**Cost.** An optional field in `storage.locate_blobs`. A node of an earlier release is never taken to be filling. A new storage group is ready only once all of its nodes run.

**Test.** `test_empty_replica_of_four_counts_no_filling_peer_beside_a_silent_one` in `tests/cluster/storage/test_catch_up.py`.
