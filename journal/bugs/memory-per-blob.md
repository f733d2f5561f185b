# Memory grows with the stored blobs

**Found by** reading earlier measurements. No exhaustion was reproduced, and nothing was changed.

A storage node holds 120 MB per million blobs, and a collection 536 MiB for 105,000 results of 100 blobs. Both are
proportional to what retention keeps, so a retention period bounds them as it bounds the disks. Without one, a year of such
results takes 7.2 TB of disk and about 1.3 GB of a node's memory. An index on disk would be a new storage format.
