# A lost worker changed a verdict

**Found by** an independent review of the solver's diagnosis, and reproduced by losing the feeders' state at the start of each search.

**Symptom.** An infeasible case ended as `did not converge`, omitted an independent deficit, or understated one.

**Cause.** The stages of a solve are repeated after a loss of feeder state, but the searches after the last stage treated it like a search that had not converged.

**Fix.** `repeat_after_state_loss` repeats those searches. A solve without such a loss is unchanged.

**Cost.** The verdict comes later, by the repeated searches. The pool's limit on restarts still applies.

**Tests.** `tests/solver/test_state_loss_in_verdicts.py`.
