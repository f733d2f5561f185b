# Renaming the failure domains restarted every replica at once

**Found by** an independent test of the operator's commands.

**Symptom.** With one of three hosts down, `cluster apply` stopped etcd until `cluster resume`.

**Cause.** A supervisor took a node with any changed field for another node, and discarded its evidence that the etcd log is current.

**Fix.** It ignores `failure_domain`, which only other nodes read. Every other field of a replica changes for one node at a time.

**Cost.** None.

**Test.** `tests/cluster/supervisor/test_failure_domain_changes.py`.
