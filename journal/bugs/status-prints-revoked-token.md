# `cluster status` printed revoked tokens during an election

**Found by** an independent test of the operator's commands.

**Symptom.** With one etcd member paused for 1.8 s, 5 of 12 calls printed the tokens of `tokens.json`, which got 401.

**Cause.** Those were the fallback after a read timeout of 1 s.

**First fix.** The command read each member's own copy, and took the newest. With fewer than a majority it warned, and printed tokens that could be revoked, because
printing none breaks scripts that read a stopped cluster's.

**Fix.** It needs the evidence that a gateway needs: an etcd quorum, or a member's copy whose generation a majority of every storage group confirms. A majority of copies is not
enough, since one may come from an old disk. It also prints none while a replacement is pending, or if etcd is behind the storage nodes. A token that it cannot confirm would get 503
from every gateway anyway.

**Cost.** `token` and `tokens` are null for a stopped cluster. Without a quorum, the command takes up to 4 s longer.

**Test.** `tests/cluster/supervisor/test_status_tokens.py`.
