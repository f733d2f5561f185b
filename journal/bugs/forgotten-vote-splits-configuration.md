# A voter that had lost its vote gave one revision two contents

**Found by** a review of the design.

**Symptom.** Hosts a and b accepted a proposal. Host a adopted it and stopped, and b's `config-vote.json` was removed. After another change, all three ran
revision 2 with different settings, and nothing noticed.

**Cause.** A missing, damaged or old vote file counted as a voter that had not voted.

**Fix.** A voter [abstains until it has caught up](../../docs/design/etcd-safety.md#votes-on-the-configuration). Its evidence is the file's checksum in memory, as for a
storage node's marks, because an old disk would bring back any record on the disk. Hosts also compare digests, and `cluster status` names those that differ.

**Wrong guesses.**

- Reading the other voters' states is not enough. A running command may have counted the forgotten vote, and get its second one after the read. The catch-up
  therefore has them promise a higher ballot, and a promise now holds for later revisions too.
- `cluster resume` first trusted any vote file that existed. But an abstaining voter stores promises, which recreated a lost file. The file now records the loss.
- A vote on a later revision than the host's configuration was ignored, so an old `adopted-cluster.toml` alone let the host vote again. It now refuses.

**Rejected.** Adopting the majority's content when digests differ. They can differ only after `--accept-data-loss` or several lost disks, and the minority
may then hold what the operator chose.

**Cost.** After a reboot beside a dead host of three, a change needs `cluster resume`, [as etcd does](reboot-beside-a-dead-host.md). A restart of the supervisor
keeps the evidence. Each change takes one more round trip, which learns the ballot.

**Test.** `tests/cluster/supervisor/test_config_voter.py`.
