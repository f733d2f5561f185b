# A cold forecast's plan differs between two clusters

**Open.** A [run at full size](../measurements/secure-day-limits.md) of 808a3c9c found it, once.

**Symptom.** The secure day's cold 19:15 was solved on 32 workers and on 128, with equal model and forecast digests, and on one CPU type. Neither solve was cut short, and both had their plans.
The results should be bit-identical, but cost 9,707,422 and 9,688,538 $/h with penalties, which is 0.19% apart. Both passed the release check.

**What is known.**

- The calibration's 52 rounds of steps have the same boundary digests, and the plan's runs have the same iteration counts.
- The plans' terms differ: the offers of 2,399 batteries by up to 0.004 $/MWh, and nine generators' opportunity costs by up to 5e-5. The N-1 passes then take different paths.
- The division of a screening is probably not the cause. On that network without feeders, fine and coarse findings, margins and gradients were bit-identical with the shards of 5, 32 and 64 workers.

**Cause.** Not traced. Besides the worker count, the timing differed: on 32 workers, a solve without the plan made eight rounds of steps before the plan ended it, and on 128 none.
The feeders' reductions and the plan's inputs were not compared.

**Test.** None, because it has not been reproduced at a small size.
