# A damaged log entry blocked a recovery

**Found by** an independent test of the fixes to etcd's supervision.

**Symptom.** After a power loss, with one bit flipped in one member's last committed entry and a third member behind, the recovery
ended with "etcd-0 and etcd-1 have committed different entries".

**Cause.** The entries were compared without a check of their CRCs, so damage looked like another history.

**Fix.** A compared entry must have a valid CRC, and any other record with a wrong one is skipped. The damaged log is then ranked like
the others; etcd exits on it, and the next recovery leaves it out. If the longest log cannot be compared, all pairs are. Checking
every entry was rejected: the standard library has no CRC-32C, and a loop over 64 MB would add seconds to every start.

**Tests.** The two `test_flipped_bit_*` in `tests/cluster/etcd/test_etcd_log_reading.py`.
