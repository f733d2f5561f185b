# RAW records that were imported with only a warning

**Found by** a review of the documented warnings, and an independent test of the transmission formats.

| Input | Was | Is |
|---|---|---|
| A generator at a bus of type 1 | Dispatched | Decided by the stored state, or refused |
| A repeated load, generator or shunt | Added up | Refused if both are in service |
| An identifier with a leading blank | `B10-G 1` | A generator also has the name `B10-G1`. A branch's identifier omits the blank |
| An unsupported load at an isolated bus | Refused the file | Imported. A forecast cannot energise that bus, nor one with an induction machine, which it used to omit |

**Type 1.** Neither fixed rule is right. PSS/E gives such a bus no generation, but the stored states of three public files
(`240_bus_new_2`, `IsolatedSlackBus`, `remoteControl_updated_exported`) count it. So `raw/stored_state.py` computes the power that
the bus needs at the stored voltages. Those three are imported as before. `IEEE_24_bus_updated_exported`, whose state is not solved,
is now refused.

**Refuted.**

- Repeated branches stay, since the solved states of the IEEE 57 and 118 files balance with both circuits.
- A zero impedance stays 1e-5 pu. At 1,000 MVA that is 1e-4 pu of voltage and 0.1 Mvar, and no active power. Joining the two
  buses would be exact, but would lose the branch's rating.

**Test.** `tests/formats/raw/test_raw_statuses.py`.
