# Grounding, load voltages and balanced DERs

**Problem.** Limits were chosen per section, from a list of element classes that may ground it. A neutral that a `Line`
grounded counted as floating, so only line-to-line voltages were limited, and a load was published at 0.937 pu. Wye loads
behind a delta were published at 0.759 and 1.110 pu. Fixed in e0d5955 and 2a86f00.

## Finding the grounding

| Option | Verdict |
|---|---|
| Add `Line` to the list | Rejected on paper. A reactor that grounds only the loads' star point, or a wye-wye transformer behind a delta, would still count as a ground |
| Threshold the zero-sequence admittance | Rejected on paper. A grounding resistor and the magnetizing branches of a feeder overlap in size |
| **The null space of the ideal network** | Chosen. Conductors are contracted exactly, and each pair of coils on a core is one linear equation. Inverse iteration from a random vector gives a mode that is nonzero wherever any mode is |

The same mode tells whether a load's or a DER's own voltage is determined, which replaces the separate search for floating
neutrals. The count of limits to ground is unchanged on all 20 public models that were compared.

The engine's no-load solution omits shunt reactors, so it would put both ends of a reactor-grounded single-phase winding
near 0.5 pu, where neither is a phase. Lines stand in for those reactors during that solution.

## Which voltages are limited

Every distinct port of a load or DER gets a limit, besides those of the buses. Its nominal value comes from the no-load
geometry. The load's own `kV` was rejected, because models often give a line-to-line value to a single-phase load.

Limiting only the ports with a floating neutral would have been cheaper, but a line-to-line voltage can leave the band
while both phases stay inside: IEEE 34's lowest limited voltage falls from 0.9231 to 0.9223 pu. On 30 generated feeders (seed 88123,
8 forecasts), the limits rose from 53,115 to 55,453, the iterations from 71 to 72 in all, and the last objective by 3.4e-6.

A first version exempted ports on a floating node if the load was rated line to line, taking them for open conductors. It
left a star of loads with such a `kV` unlimited, and was dropped.

## A stiff bond to ground

With the right limits, a neutral bond of 1e-10 Ω still did not converge in 435 iterations. The neutral's voltage is a rounded
difference, and the bond's admittance multiplied it. It now gets a [current node](stiff-branches.md). The first version
omitted that current where the bond is a transformer's own terminal (`Rneut=0`), and the release check refused the result.

## Balanced=yes

Such a DER is one port whose voltage is the positive-sequence component, so its derivatives are those of one holomorphic
function. Accepting it with a warning and equal powers was rejected, since the published voltages would not be the engine's.
EPRI J1 with four balanced plants takes 13 iterations, as it does without; the engine reproduces its voltages within 4e-10 pu.

## The definitions at 12b0ed2e

A phase is a node above 0.7 pu at no load, which excludes neutrals and open conductors. A node is grounded if the
connections and turns ratios fix its voltage to ground, through any element and any impedance. Line charging, magnetizing
branches and the default `ppm_antifloat` do not count, and a wye-wye transformer only passes on the grounding of its other side.
The no-load voltages omit shunt capacitors, except those that alone ground a section. Those of an ungrounded section are centred on ground.
