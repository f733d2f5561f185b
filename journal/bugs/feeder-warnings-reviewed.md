# Feeder warnings and limits that were reviewed and kept

A review of the known limits suspected each of these of a wrong value. The open ones have a test in
`tests/formats/opendss/test_known_issues.py`.

| Suspicion | Outcome |
|---|---|
| The controls do not settle; a fuse trips in the first solution | Right. The result states its taps, and the engine reproduces it on the original files (`test_script_reproduces_the_state_of_the_controls_in_the_unscreened_engine`) |
| A load's `Rneut` is ignored; a load without voltage has no limit | Right. The import's power flow equals the engine's, which ignores `Rneut` too |
| Storage with `%PminNoVars` has no Q; a PV system is not curtailed below it | Open. Every setpoint is deliverable, but the bounds are a convex subset, and choosing the other part needs a discrete decision |
| `stored_kwh` is clamped by up to 5% | Right. A unit cannot hold such an amount, so the nearest possible one is used, and named |
| A one-point storage `EffCurve` is applied | Kept. The engine then loses no energy but the idling loss at any power, which no unit can do |
| A DER's `Vminpu` and `Vmaxpu` are ignored | Kept. They switch the engine's model to an impedance, and are documented as replaced by the setpoint |
| A load of model 3, 4 or 6 rests on a jump | Open. Neither side has a power flow there, so the engine has none to reproduce; its replay was 6.5e-3 pu off |
| Parallel tap changers are held | No false `infeasible`: the case ends `did not converge` and names them. The lost interval is open |
| A switch of 1e-12 ohm is refused | Not reproduced: one such switch imports and solves. The engine's replay differs by 2e-5 pu, within its rounding error at that admittance |
| A tap through 0, and several sources | Open. Reading them needs new element models; the refusal names the element |
| The engine runs without kernel isolation | Open. No escape was tried, and uploading needs the admin token |
| A model's references may leave its directory | Open. Documented grids rely on it, so restricting it needs a new option |
