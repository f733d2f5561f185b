# Two assumptions about etcd

**The meta page.** The reader of a stopped member's database took the meta page with the higher transaction ID without its checksum. After one flipped bit it read an applied index of 0, and a rejoin
uses that index. It now validates the magic number, the version and the FNV-1a checksum, and searches for the second page if the first is invalid, as bbolt does.
`tests/cluster/etcd/test_etcd_database.py` flips a bit in each byte of either page.

**The version.** etcd 3.6 and 3.7 were preferred on `PATH`, although no test runs them, and this project reads etcd's files. Only 3.5 is now taken from `PATH`. Taking 3.6 from there for data that
already needs it was rejected: an emptied member has no data, would start 3.5, and could not rejoin. Such a cluster sets `TDOPF_ETCD`.
