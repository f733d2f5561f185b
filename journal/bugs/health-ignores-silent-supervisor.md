# Health ignored a supervisor that did not answer

**Found by** an independent test of the operator's tools.

**Symptom.** With one supervisor paused, `tdopf health` allowed the restart of a second host. Every forecast then got 503, while `/readyz` gave 200.

**Cause.** Submissions had come to need a majority of the supervisors, which confirm the time, but both checks probed only nodes.

**Fix.** Health probes each supervisor, and `/readyz` confirms the time as a submission does.

**Cost.** One more round trip for `/readyz`, at most four times a second.

**Test.** `tests/service/test_supervisor_health.py`.
