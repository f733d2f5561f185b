# One token's voltage profiles delayed all others

**Found by** an independent test of contributions.

**Symptom.** Beside 1,000 pending requests of one token, another's took 28 s.

**Cause.** Each request decoded its feeder on the event loop and queued work in the default executor, before a quota that all tokens shared.

**Fix.** Each token has its own bounded queue of views and of comparisons, with two turns. A feeder is loaded within the turn, on the views' threads.

**Test.** `tests/service/test_token_queues.py`.

**Cost.** A token computes at most two views at a time.
