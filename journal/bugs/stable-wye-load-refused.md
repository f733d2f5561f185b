# The import refused wye loads whose floating neutral is stable

**Found by** an independent test of the [refusal of floating wye loads](floating-wye-load-does-not-converge.md), as a regression.

**Symptom.** A load of 0 kW behind a delta winding, or one of 5 kW behind 5 km of cable, failed the import of an unbalanced feeder.
09ab128 published both.

**Cause.** The check took any difference between the load's phase voltages for a displaced neutral.

**Fix.** The engine moves an unstable neutral until a phase leaves the constant-power band, however wide that is. If only some of
a load's phases are within its band, the import solves again with a band of 0.7 to 1.3 pu, and refuses the load if a phase leaves that too
or oscillates.

**Measured.** Of 200 random feeders with 1 to 630 kW behind 0.1 to 15 km of cable, 124 import without any such check. The 56 that still
import replay in the engine within 1e-5 pu under voltage limits of 0.85 to 1.15 pu. Of the 68 that are refused, 40 do not. The other 28 replay
only because the result takes two phases above `vmaxpu`; under the default limits, none does.

Two of the 56 have all phases below `vminpu` at the import, and did not replay under the default limits until
[the export held their neutral](floating-neutral-not-reproduced.md).

**Test.** `test_wye_load_whose_neutral_a_cable_holds_replays_in_the_engine` and the test after it in
`tests/formats/opendss/test_floating_neutrals.py`.
