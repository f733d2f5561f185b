# The engine did not reproduce results with a floating neutral

**Found by** independent tests of the [import's refusal](floating-wye-load-does-not-converge.md), and then by random feeders.

**Symptom.** Of 372 published results of feeders with wye loads and DERs on a floating neutral, 61 differed from their replay by
over 1e-5 pu. Most were 0.03 to 0.4 pu off, and some replays diverged. The import had only warned.

**Cause.** The import sees one operating point, but the neutral's stability depends on the forecast and the setpoints. Displacing the
neutral by `d` draws the current `a d + b conj(d)`.

| Of the 61 | The published power flow |
|---|---|
| 24 | Is a saddle point, `abs(b) > abs(a)`, which loads that restore their power leave |
| 9 | Has a load between the sides of a jump |
| 28 | Is stable, but the engine starts nearer to another one, or its fixed-point iteration overshoots |

**Fix.** The import records each floating neutral. The release check gets `a` and `b` from its Jacobian, and refuses the first two kinds
by name. For the third, the export starts the neutral at its published voltage. It also adds a load that draws no current, whose
admittance in the engine's matrix damps the iteration.

**Measured.** None of the 311 results that had replayed is refused. Of 500 further random feeders, with switches, source angles and
several neutrals, 247 are published and all replay within 4e-7 pu; the release check refuses 33, none of which replays with 09ab128.
None of the eight public feeders has such a neutral.

**Rejected.** The new export alone also reproduces 22 of the saddle points, which would hide that they are unstable. The spectral
radius of the constant-power terms over all ports exceeded 1 for 18 balanced feeders that replay.

**Cost.** One unstable neutral fails the whole case. The check factorizes the Jacobian once more for each neutral.

**Open.** The solver does not search for another, stable power flow. Stability changes at the edges of each load, so that is a discrete choice for each port.
The import therefore keeps its refusal: of 128 random feeders that it refuses, 09ab128 publishes 65, of which 15 replay, 13 of them under limits
of 0.85 to 1.15 pu. Accepting such limits would bring back [the case that does not converge](floating-wye-load-does-not-converge.md), which has them.

A second attempt accepted the feeders whose own solution in the engine passes the release check's test of stability. All 98 refused
random feeders passed it, since a band's edge holds the neutral. Of them, 43 were then published and replayed, 54 lost the whole case, and one was
published although its replay differed. Only a solve of the forecast distinguishes them.

**Test.** The last five tests in `tests/formats/opendss/test_floating_neutrals.py`. The open cases are in `test_known_issues.py`.
