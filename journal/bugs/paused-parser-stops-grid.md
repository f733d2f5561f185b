# A leader waited for ever for a paused parser process

**Found by** an independent test of request histories.

**Symptom.** A feasible forecast missed its deadline while another coordinator was idle.

**Cause.** The only timeout was an alarm inside the parser, and the leader kept its lease.

**Fix.** A transfer ends once the parser has been neither runnable nor used CPU time for 15 s, or has not been launched by then. The node kills it.
A coordinator then exits as for any fault of its process, and a gateway answers 503. A plain timeout would have had to exceed the 60 s that a table may take.

**Cost.** The affected forecast was published after 17 s.

**Test.** `test_paused_parser_costs_no_forecast` in `tests/cluster/coordinator/test_coordinator_faults.py`.
