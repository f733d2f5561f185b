# A withdrawal by time confirmed the wrong revision

**Found by** an independent test of the clients.

**Symptom.** After `submit`, `withdraw` and another `submit` for one time, a second `withdraw` printed `withdrawn`, and the
resubmission was published.

**Cause.** A submission turns a bare time into the next revision, and a withdrawal into the first.

**Fix.** A withdrawal by a bare time gives 409, naming the revision, if the first case has ended and a later one is pending
or published. Withdrawing that revision instead would let the repetition of an old request end a new forecast.

**Test.** `test_withdrawal_by_time_does_not_confirm_while_a_resubmission_is_pending` in `tests/service/test_resubmission.py`.

An independent test of this fix found that it passed over a resubmission that had failed, which kept `latest` stale. That one is named in the
refusal too; `tests/service/test_resubmission.py` has both cases.
