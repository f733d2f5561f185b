# `tdopf verify` passed infinite prices and false figures

**Found by** an independent review of the release check.

**Symptom.** An infinite DER price, a false `status`, `held_device_count` or `max_*_pu`, and an absent `max_kkt_residual` all passed.

**Cause.** Nothing read those values. The release check ran before the prices were added.

**Fix.** `verification/summary.py` checks them, and the release check uses its test of the prices too. Only a result of an earlier release
may lack a figure. A finite price is still not recomputed; it rests on the solver's `kkt_residual`.

**Tests.** The first four in `tests/verification/test_stored_result.py`.
