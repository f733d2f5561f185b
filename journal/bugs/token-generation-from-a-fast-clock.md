# A token's generation could come from a clock that was ahead

**Found by** an independent test of the cluster, by its reading of the code.

**Symptom.** After a loss of etcd's data, the replacement of a token got 503 until that clock's time had come.

**Cause.** `resume` and `restore` took the later of the hosts' time and their own machine's. A replacement ignored the storage nodes' counter.

**Fix.** The commands use their own clock only if no majority of hosts answers. A replacement or rotation exceeds the counter. The commands also advance
the counter themselves: until a gateway did, it confirmed the earlier token to gateways without etcd.

**Cost.** One read of the marks, and one write for each replaced token.

**Tests.** The last two in `tests/service/test_token_propagation.py`.
