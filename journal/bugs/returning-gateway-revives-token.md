# A returning gateway reinstated a revoked token after a rebuild

**Found by** an independent test of the operator's tools. Three of six hosts were rebuilt and restored while the others were down. A gateway that then returned put the revoked admin token
into effect everywhere, and locked out the new one.

**Causes.**

1. Without a majority of all clocks, the lower bound of the time is -1e11, which passed `math.isfinite`. The replacement got generation 1. So did the named tokens' record, and a restored grid's `created_at` was -1e11,
   which let a surviving gateway store that grid's lost marks again.
2. A gateway chose between two records by generation alone, although etcd listed its token as retired.

**Fix.** `measure_timestamp` gives a command a time that is always a reading: the majority's or, without one, the latest answering clock's. The other users of the bounds were read, and use them only as bounds.
`select_newer_rotation` follows no rotation whose token the other has retired, unless it reinstated that token knowingly. A gateway's named tokens take the revocations of a record of any generation.

The winner does not take the loser's higher generation. That would cover a storage node's counter that shows another lost revocation.

**Cost.** None.

**Tests.** The last two of `tests/cluster/catalog/test_tokens.py`, `test_commands_date_their_records_without_a_majority_of_clocks`, and
`test_token_that_etcd_lists_as_revoked_is_refused_by_a_gateway_with_a_higher_generation`.
