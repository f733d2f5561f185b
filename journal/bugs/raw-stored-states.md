# Public RAW files that do not balance at their stored state

**Found by** the independent check of the model: 40 files of NREL-Sienna/PowerSystemsTestData, and `N44_BC`, had not been traced.

**Result: no fault of the importer was found.** Each unbalanced file of that repository and of ANDES with at most 3,000 buses was
read by pypowsybl too, and our network was evaluated at its power flow (`testbed/oracle/powsybl.py`).

| Files | Outcome |
|---|---|
| 36 | Balance within 2e-3 MVA, so their stored states are not solutions |
| `N44_BC` | Balances within 0.014 MVA. Its stored state lacks 342 MW and 0.1 Mvar in all, and the 12 largest errors are at generator buses: the stored `PG` is not that of the solution |
| `frankenstein_20` | Within 0.085 MVA; not traced further |
| `isolated_bus_test`, `psse_v35_dgen`, `vsc-hvdc_test` | Differ by 20 to 170 MVA. They test bus type 4, `DGENP` and a negative `DCSET`; pypowsybl [ignores the first two](../decisions/raw-and-cgmes.md) |
| 9 | pypowsybl cannot read or solve them, or its buses could not be matched |

Still, no solved public file checks `WMOD` or VSC losses. The magnetizing admittance of a three-winding transformer agrees with
pypowsybl within 2e-6 MVA on `three_winding_mag_test`.
