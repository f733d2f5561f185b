# `Open` without a terminal switched another one than the engine

**Found by** an independent test of the importer. 09ab128 and 7f6e97a7 have it.

**Symptom.** After `Select Transformer.u 2`, `Open Transformer.u` opened winding 2 in the engine and winding 3 in the import, which verified.
After `Open Line.a 1` and `Export Powers`, `Close Line.a` left the line open only in the engine.

**Cause.** Without a valid terminal, the engine uses the element's active one. Its source shows what changes that: `Select`, `Set Terminal`,
every rebuild of the bus list (to the last terminal), controls, meters, most reports, and the C function that reads a conductor's state.
The import dropped some of these and added others, such as its reads of capacitor states around a `Solve`.

| Option | Outcome |
|---|---|
| Refuse every such command | Refuses `Open Line.tie`, which is ordinary |
| Forward `Select` and nothing else | Misses the reports, and the import's own operations |
| Read the states before and after a trial `Open` | The first attempt. The read itself changes the active terminal, so it gave winding 3 again |
| **Find the terminals in a second engine that runs only the model's commands** | Chosen. It runs `Close` in place of `Open`, so that a trial `Open` leaves exactly one terminal open |

The second engine runs only for a model with such a command; none of the 16 public feeders has one. Reports write files and must not run, so a
command that follows one is refused with both lines, unless the element was defined, selected or switched since.
The first version refused after every report, which an independent test showed to be too wide. A trial of 40 reports in the engine found that only
those of powers, `Show Losses` and `?` change a terminal, so the common others are exempt. So is a line without charging that nothing recloses.

The search for other dropped state found two more cases. `Action=Allocate` of a meter changes loads and now runs, and `Action=Reduce` is refused.
`Set ZoneLock`, which `Remove` and `AllocateLoads` depend on, is forwarded.

**Test.** `tests/formats/opendss/test_terminals.py` compares with the engine on the original file.

That test's reference was nondeterministic for a bus that is added after a `Solve` and then isolated. The engine starts new nodes from uninitialised
memory, and left up to 1e71 V there in 14 of 150 runs that followed other models. With `Init` before its last solve, all of 500 runs gave 0 V.
The import gave the same nodes in all 650. `MALLOC_PERTURB_` did not reproduce it.
