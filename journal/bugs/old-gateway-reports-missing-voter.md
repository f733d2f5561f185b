# During an upgrade, a gateway of 7f6e97a7 reported a missing voter that was present

**Found by** an independent test of upgrades, which started one host from a copy of its directory. The procedure waits for health, and so could not continue.

**Cause.** A new machine put its generation into its voter's peer URL, and that release compares whole URLs. b9ffad89 parses them.

**Fix.** The voter has no tag while a host answers with directory version 4. It still replaces the former machine's identity. A host that merely lacks the record of the common version, as after a rebuild, tags it.
A second, plain URL beside the tagged one was not built: an earlier supervisor passes only the first to a member that rejoins.

**Cost.** That voter stays untagged, like a founder's, until the host's next machine. Only the supervisors' generations then keep the former machine from taking it.

**Test.** `test_new_machine_tags_its_voter_unless_a_host_cannot_read_that`.
