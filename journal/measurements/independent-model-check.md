# An independent check of the model and the importers

The fixes to the model and to the RAW and CGMES importers were tested by their authors. This check built new examples from
the user docs, without reading those tests or the importers, and compared the published values with outside references.

## Faults found

| Example | Before | Fix |
|---|---|---|
| Two unnamed units at one bus: one is uprated to the other's previous limits, and the other is derated | Their ramp origins were exchanged without a warning: 300 to 110 MW against a 10 MW ramp | 9e1a94b |
| A model that ends with `Set Mode=daily` | The exported script solved a time series, 0.012 pu from the result | f5906c3 |
| A line under a recloser, opened before `Set Mode=snap` | The engine closes it, because setting a mode resets the controls. The import kept it open: 0.024 pu | f5906c3 |
| A capacitor's `DeadTime` with another interval (known beforehand) | Compared with five minutes at import | 8d68eeb |

**Generators.** Offers of 20 and 25 that become 25 and 30 are two edits, or a removal and an insertion. Preferring either
reading forces a wrong move under the other, so such units get no origin, and a warning. Two units of equal limits that
exactly exchange their costs still count as reordered; only names can distinguish that.

**Modes.** Starting every script with `set mode=snapshot` would reset the switches of models that never set a mode, so the
model records whether it needs that line.

## What agreed

| Kind | Examples | Reference | Result |
|---|---|---|---|
| Grounding, load voltages, delta coils, `Balanced=yes` | 32 feeders: zigzag, neutral transformer, capacitor and resistor, corner ground, high leg, thin neutral, buried tertiary; balanced units in delta, on a neutral and under `InvControl` | The unscreened OpenDSS engine | 28 agree within 2e-8 pu, and binding coils carry 1.0000 of their rating. Two are refused as documented, and two because the engine does not converge |
| Exported scripts | 15 further models: solution modes, switches, allocated and fixed loads | The same | Within 1e-10 pu, except the faults here and the fuel below |
| Public feeders | Six of GRIDAPPSD/Powergrid-Models, up to IEEE 9500, with `Balanced=yes` added to every inverter, limits of 0.85-1.1 pu and no ratings | The same | Within 1e-8 pu |
| Storage and fuel | 60, 420 and 3,600 s, charging and discharging; five readings out of range | One time step of the engine | The energy ends at its bound, within 1e-7 kWh, where that binds |
| State and secondary costs | 14 edits of the generators; reordered regulators; ramps and measured origins | Calculation | As documented, except the fault above |
| N-1 | 1,116 outages of 93 random stressed seven-bus grids, drawn alternately with and without a DC line | A separate complementarity power flow in SciPy, from eight starts | Equal status, and violations within 0.003 pu, with 233 collapses and 121 islandings. One exception was the reference's root at 3.3 pu |
| DC-grid tables | The cases of PowerModelsACDC.jl | The files | 32 refused by name. Tables of candidates (`busdc_ne`) are ignored with a warning |
| RAW fields | 579 files: versions 32-35, two and three windings, every `CW`, `CZ` and `CM`, `NOMV`, two bases, winding outages | Calculation from the field definitions | Within 1e-6 MVA |
| RAW syntax | 25 variants | The clean file | 19 equal; 6 malformed ones refused |
| Public RAW | 84 files of NREL-Sienna/PowerSystemsTestData | Their stored state | No crash. 31 refused with the cause; 13 balance within 1 MVA, ACTIVSg2000 within 0.08 |
| CGMES | MicroGrid, SmallGrid and Svedala, with changed taps, sections, terminals, switches, conductances and rated voltages | PowSyBl's load flow, where it converges, at buses without generators | Within 1e-3 MVA |

Svedala first differed by 0.2 MW at one bus. That was PowSyBl's default slack tolerance.

## Not established, or left

- 40 public RAW files do not balance at their stored state. Most are small parser fixtures, and not each was traced. RTS-GMLC's
  equations equal those of its MATPOWER case within 0.01 MVA, and another file lists a generator twice.
- The CGMES reference shares its parser with the importer. The four models of sogno-platform/cimpy were refused, for an incomplete SSH
  profile or no generator.
- No public model that itself states `Balanced=yes` was found.
- Impedance correction tables refuse ACTIVSg10k, and constant-current loads the 240-bus WECC case.
- A neutral that is grounded through a `Load` of model 2 solves correctly, but is reported as floating.
- A model's own time series can use up a generator's fuel before the exported script runs.
