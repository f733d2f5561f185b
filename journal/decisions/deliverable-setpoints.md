# Setpoints that the equipment can deliver

## Problem

The import read a DER's ratings and nothing else. Small models showed published values that the engine's own devices do
not deliver: 500 kW from a PV system with an open terminal, 500 kW where the curves allow 408.5, 75 kW below cut-in,
500 kvar at night with `VarFollowInverter`, 584 kVA from a 520 kVA generator, a moved tap with `MaxTapChange=0`, and a
draw 1.3% too high under `Set LoadModel=admittance`. No test could notice: the replay replaced every DER with generators.

## Options

| Option | Outcome |
|---|---|
| Ask the engine for the bounds in each interval | Not built. Workers would need the engine and the model's scripts, and a compilation costs far more than a feeder's solve |
| Put the rules into the barrier problem | Not built. Cut-in, night-time vars and stored energy depend only on the forecast, so they are constants of an interval |
| Store the rules (`DerRules`) and compute a box for P and Q per interval | Chosen. The kernels did not change: they already fix a control whose range is a point |

Three rules make the deliverable set non-convex.

| Rule | Choice | What it gives up |
|---|---|---|
| PV `%PminNoVars`, `%PminkvarMax` | A lower bound on P, with the Q that is available there | Curtailment below the threshold. The alternative, Q = 0, would give up all vars for the whole day |
| The same for storage | Q = 0, with a warning | All vars. Any range of P that includes both directions passes through zero |
| Storage `%CutIn`, `%CutOut` | Refused | Nothing convex contains charging and discharging. The default is 0 |

PV hysteresis needs a state that no forecast gives. The larger threshold is right in either state.

A DER's `Vminpu`, `Vmaxpu` and `Model` are treated as replaced by the setpoint, not as limits. The PowerModelsITD cases
rate their generators at 58% of the bus voltage, so a limit would make published reference cases infeasible.

## What the engine does (DSS C-API 0.14.5)

The oracle drives the original devices with seeded random properties. It and a few probes found:

- A load or DER with an open terminal still exchanges its full power, and gives wrong voltages or NaN once that power is
  set to zero. The import closes the terminal and zeroes the power before the reference solution.
- A generator's switch flag is inverted. After a `Close`, or with a fuse or relay on it, it is a constant impedance and
  reports uninitialized currents (up to 1e280 A), so the import refused such a model at random. The import resets the
  flag by opening a conductor that does not exist. The export replaces the generator instead, because that command would
  switch it off in an engine without the bug.
- `XYCurve Points=` ends the process with a segmentation fault. The script reader writes it as two arrays.
- A curve's shift and scale do not apply when a DER evaluates it.
- Below the start of the `%PminkvarMax` ramp the inverter keeps its previous Q: 19 kvar after a request for 0. The export
  replaces such a PV system with generators.
- `kW=0` makes storage idle and draw its loss. `State=discharging %Discharge=0` delivers 0 kW.
- `%kWRated=0` is unlimited. The import takes it as 0 kW.
- With a one-point `EffCurve`, storage loses only its idling loss at any power. The import applies the constant efficiency.
- With `%CutOut` above `%CutIn`, an inverter between the two switches at every evaluation.

## The setpoint script at 12b0ed2e

A setpoint script runs after the feeder's own model. It returns to snapshot mode, turns the controls off, and sets the source
voltage, taps, capacitor steps (also under a disabled control), switch states and forecast loads. In a switched feeder it disables what is de-energised, and the meters. It disables the protection, and restores the switches, fuel and CVR exponents that the model's own solutions change. Each DER gets its forecast irradiance or stored energy and its
setpoint, at constant power. Where the engine's device would not follow (an open terminal, `%PminkvarMax`, a
switched generator, a generator in a model with a `UseActual` shape, or an inverter in one with an `InvControl` or `ExpControl`), one generator per phase replaces it, named like `generator.pvsystem_pv3_phase1`.
`tdopf export opendss` percent-encodes the feeder's name as the file name. Beyond 255 bytes, that is truncated and ends with a digest.

Load models 3, 4 and 6 jump at `vminpu` and `vmaxpu`, so a feeder with such loads near an edge can have several power flows
for the same setpoints. The script starts the engine at the published one; a replay from another starting point may find
a different one. A jump can also leave no power flow, so that the engine cycles. The solver moves the voltage out of that range; if the limits prevent it, the release check fails with `load_jump`.

A floating neutral can also have several power flows. A temporary `vsource.tdopf_neutral_N` starts the engine at the published one.
`load.tdopf_neutral_N` draws no current, and only damps the engine's iteration; disable it before a fault study or a direct solution.

The script spells each name with the model's own bytes, so that of a Windows-1252 model need not be UTF-8. In Python, write it
with `errors="surrogateescape"`.
