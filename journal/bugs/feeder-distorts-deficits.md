# A feeder's violation distorted the transmission deficits

**Found by** an independent test of the solver. 09ab128 has it too.

**Symptom.** On a base of 10 MVA and beside an overloaded feeder, deficits of 200, 40 and 40 MW were listed as 190, 21 and 21 MW. Other verdicts omitted small deficits,
or blamed healthy buses for 4e-5 Mvar.

**Cause.** A search ends when it is accurate relative to its total penalty, and the feeder's limits also pull the bus voltages against the balances.
The penalties are in per unit, so their proportions depended on `baseMVA`.

**Fix.** A verdict on another base is repeated on 100 MVA. If a feeder is at fault, the transmission rows come only from searches without the feeders' limits.
If those find a feasible point, no bus voltage cures the feeders at fault, and no other feeder resists, the transmission rows are omitted.

**Check.** Random cases with planted causes on 10, 100 and 1,000 MVA:

| Cases | Wrong or missing verdicts before | After |
|---|---|---|
| 330, with those that showed the bug | 11 | 0 |
| 200 on unseen seeds | 6 | 0 |

Four of the 11 needed the [higher collapse threshold](collapsed-feeder-without-verdict.md).

**Cost.** The median of the 183 unseen verdicts takes 37 iterations instead of 28, and the slowest 265 instead of 243. A published case takes no further search.

**Tests.** The first two in `tests/solver/test_verdict_causes.py`.
