# `cluster status` printed revoked tokens during an election

**Found by** an independent test of the operator's commands.

**Symptom.** With one etcd member paused for 1.8 s, 5 of 12 calls printed the tokens of `tokens.json`, which got 401.

**Cause.** Those were the fallback after a read timeout of 1 s.

**Fix.** The command then reads each member's own copy, which needs no quorum, and takes the newest. Any majority has every completed rotation.

**Limit.** With fewer members it prints the newest tokens that it knows, and warns. Printing none would break scripts that read a stopped or starting cluster's.

**Cost.** Without a quorum, the command takes up to 3 s longer, and starts a temporary etcd on a copy of each stopped member.

**Test.** `tests/cluster/supervisor/test_status_tokens.py`.
