# N-1 screening reported a lost pump as negative generation

**Found by** an independent test of the clients.

**Symptom.** An outage that disconnected a pump of 80 MW had `lost_load_mw` 0 and `lost_generation_mw` -80. So did a dispatchable load.

**Cause.** Only a source with fixed P and Q counted as load.

**Fix.** Every generator row that consumes does.

**Test.** `tests/formats/powsybl/test_cgmes_lost_load.py`.
