# Of two CGMES steady states, one was used without a warning

**Found by** an independent test of the transmission formats. An archive with SSH profiles for two hours was solved for one of them.

**Cause.** A later file's property replaced an earlier one, in our reader and in pypowsybl.

**Fix.** A property with different values in two files is refused, with both file names. Names, headers, diagrams and state
variables are not compared, and a limit's value in SSH replaces that in EQ. A difference model is refused. An `SvInjection`, which
pypowsybl turned into load, is the mismatch of a stored solution and now has no effect.

**Test.** `tests/formats/powsybl/test_cgmes_states.py`.
