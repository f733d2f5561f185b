# A deficit behind a large branch was understated

**Found by** an independent test of the solver: 1,100 MW behind 1,000 MVA was reported as a deficit of 8.5 MW, where 102 MW are missing.

**Cause.** The diagnosis penalizes a balance in per unit, a flow relative to its rating, and an angle in radians. The deficit's part of
a shortage therefore fell with the square of `rating / baseMVA`. Behind an angle limit it was smaller still.

**Fix.** Once the verdict is final and the branch limits have more than a tenth of the balances' penalty, the search is repeated with limits that
are stiff enough to leave them about 1%. It only replaces the description, so no iterate of a published case changes. If the limits keep their
part, as with a circulating flow, the first description stays. A binding limit is listed by its multiplier, since the barrier can hide its excess.

| Rejected | Why |
|---|---|
| Rescaling the rows in the first search | It changes the feasible point from which later runs start |
| Multiplying all deficits by one factor | It mixes independent causes, and diverges for a circulating flow |
| Taking the two parts from the constraints' values | They hold the residual of the last step: the ratio was 50 times too large on 1 MVA. The multipliers do not |

**Check** against 09ab128. Of 210 PGLib cases of up to 1,000 buses at ten new load scales, 114 are solved with the same objective and path, and 96 are
infeasible in both; 29 of those reasons changed. `benchmarks.infeasible --buses 300 --feeders 60` at seeds 6607 and 6619 has every cause and no bystander
in all 20 scenarios, with the same iteration counts. `benchmarks.verdicts --max-buses 300 --scales 0.23 0.44 1.21 1.52` has the same 35 solutions and 37
verdicts, none of which Ipopt refutes. Nothing was run at full scale.

**Cost.** One more search before such a verdict. **Test.** `tests/solver/test_verdicts.py`.
