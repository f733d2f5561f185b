# A large circulating flow was understated

**Found by** an independent test of [an earlier fix](circulating-flow-reported-as-deficit.md). 09ab128 has it too.

**Symptom.** A phase shifter of 30 degrees overloads two branches by 211 MVA. The reason gave 0.56 MVA, after deficits of 0.5 MW and Mvar at a bus outside the loop.

**Cause.** A reason's amounts follow from the multipliers. Under a gross violation the certificate was valid after three short steps, when the multipliers
explained a thousandth of the penalty. The deficit was the barrier's effect on that bus's own branch limit.

**Fix.** The search continues until the multipliers explain nine tenths of the penalty. Beside exceeded limits, imbalances are omitted if their whole penalty is
below the barrier parameter.

**Failed attempt.** With the whole complementarity gap as that threshold, real imbalances of up to 135 MW were omitted.

**Check.** Of 600 PGLib networks with random shifts, ratings, loads and bases, the same 294 are solved and the same 306 have a verdict. Three reasons change:
each loses imbalances below 0.03 MW or Mvar.

**Cost.** Those networks take 1.5% more iterations in total.

**Test.** `test_large_circulating_flow_is_listed_with_its_size_and_without_another_bus` in `tests/solver/test_verdicts.py`.
