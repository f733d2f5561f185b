# A coordinator that could not start an Arrow thread failed every forecast

**Found by** an independent test of the coordinator, which limited a new leader's address space. Each forecast failed with
`initial_state.parquet: not a valid UTF-8 CSV or Parquet table`, and the leader kept the grid.

**Cause.** The table reader turned every Arrow exception into an `InputError`, which is final. The result decoder did so even for
`ArrowMemoryError`, and a parser process blamed the table for each `MemoryError` or failed thread start.

**Fix.** Both decoders raise `MemoryError` or `OSError` for a lack of memory or threads, so the coordinator exits and the case stays pending.
A parser process blames the table only if the table's own memory limit applied, and a thread can be started once that is lifted.
An import likewise blames its tables only for its own limit.

**Cost.** Under an address-space limit below a table's own, a table that needs too much memory counts as the host's fault.

**Tests.** `test_only_errors_of_the_data_become_input_errors` and `test_limit_of_the_host_is_no_input_error`.
