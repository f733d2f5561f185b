# Two disk images and a late host

**Found by** a fault test with copied directories, and by reading the code for images.

**Symptoms.** Of five replicas, two return from old disk images and a third is late. The other four resume without a
write that only those three had. The late host's log, the only one with it, was deleted after three more restarts.

**What cannot be fixed.** Three of five members are faulty. The four reachable disks are, byte for byte, those of a
cluster that lost its power when the images were taken, and that one must resume with a host dead. No rule can treat the
two differently. For the same reason, two of three hosts wait for `cluster resume` after one of them has rebooted: with
one image among them they would lose a write, so that case costs availability and gives no wrong answer.

**Fix of the rest.** A returning log is compared with the cluster's. If it has a committed entry that the cluster lacks, it
moves to `diverged/`, from which nothing is deleted, and the supervisor logs an error. `docs/recovery.md` has the steps
that set the cluster to it. An ordinary restart no longer adds to `replaced/`.

**Test.** `test_log_with_writes_that_two_disk_images_lost_is_never_resumed_or_deleted` in
`tests/cluster/etcd/test_etcd_lost_logs.py`. `test_write_survives_two_disk_images_and_a_late_host` is expected to fail.
