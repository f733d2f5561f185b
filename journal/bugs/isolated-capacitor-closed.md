# A capacitor was closed behind an open fuse

**Found by** an independent test of feeder models.

**Symptom.** Setting 1 and a lowest voltage of 0.975 pu were published; with the fuse open the engine gives 0.933 pu. With
terminal 2 open the solve did not converge.

**Cause.** A `CapControl` and protective devices operate the same terminal, and any open terminal was read as the control's
setting 0.

**Fix.** Such a capacitor has only the setting 0, with a warning. A device's `State` cannot identify it, because the engine reads
that from the terminal. `switches.py` uses the state that the script states, and that a `CapControl` opens the steps with the
terminal. The bank stays open also where the engine's control would close it past the open device.

**Cost.** A forecast that gives it another `setting` is refused. A stored model must be added again.

**Test.** `test_isolated_capacitor_stays_open` and `test_open_capacitor_behind_a_closed_fuse_is_optimized`.
