# A paused engine made a reimport refuse forecasts

**Found by** an independent test of upgrades, which stopped one engine process for 125 s.

**Symptom.** A valid grid of an earlier format got 409 until the next import, about a minute later.

**Cause.** The engine's timeout is in elapsed time, and always counted as a fault of the model. An import has the lowest priority, so a busy host can starve it too.

**Fix.** A task that times out with less than half of that time on the CPU is repeated once. `grid delete` now also removes the grid's key under `reimport-refusals/`, which nothing deleted.

**Cost.** A model that blocks, as on a named pipe, is refused after 240 s instead of 120 s. Two such pauses of one task still give the refusal.

**Tests.** `test_task_that_times_out_without_using_the_cpu_is_repeated` and `test_refusal_outlasts_the_lease_of_its_gateway`.
