# A fuse that blew during the import removed its load

**Found by** an independent test of the importer, on 7f6e97a7.

**Symptom.** A fuse with the default `RatedCurrent` of 1 A protected 900 kW. The feeder was published at 1,203 kW instead of 2,109 kW, with only a warning.

**Cause.** The import kept the switch states of the engine's first solution, in which protection acts like any other control.

| Option | Outcome |
|---|---|
| Refuse the model | Trip settings are often defaults, or meant for a fault study |
| Close what tripped, and solve again | Taps and capacitors have already moved for the wrong topology, and a `Solve` in the model hides which device was stated open |
| `Disable` or `Edit` each device | An edit recomputes the device, which recloses a terminal that `Open` had opened |
| **Clear the enabled flag through the C interface, around each solution** | Chosen. `Set Mode` and `Reset` still reach the devices |

A solution also copies each terminal's state into its device, so that a later edit does not reclose it. The import does that by reading `State`.
A voltage relay used to reclose a line that the model had opened, which this fixes too.

An export runs after the model's own files, in which the device does trip. It disables the protection and restores every protected terminal,
also those of devices that the model disabled after its `Solve`.

**Test.** `tests/formats/opendss/test_protection.py`.
