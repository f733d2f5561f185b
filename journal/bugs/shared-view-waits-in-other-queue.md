# A result's branches waited in another token's queue

**Found by** an independent test of the [queues for each token](operator-views-delay-other-tokens.md).

**Symptom.** A request for a new result's branches took 0.7-1.2 s instead of 0.1 s, if a token with 120 pending views had requested them first.

**Cause.** The cached computation is shared, and waited in the queue of the token that started it.

**Fix.** A request takes a turn of its own token to start the computation, which waits in no queue, and none to share it. The request takes 0.09 s.

**Test.** `test_shared_derived_file_does_not_wait_in_another_tokens_queue`.

**Failed attempt.** At first every request took a turn. An independent test then got 429 for up to 72 of one token's 200 readers (`test_readers_of_one_derived_file_are_not_refused`).
