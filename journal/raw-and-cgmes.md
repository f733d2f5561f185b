# Reading RAW and CGMES

**Problem.** Operators hold their networks as PSS/E RAW or CGMES, and neither format has generator costs.

**Design.** pypowsybl reads both. Its element tables are converted to MATPOWER matrices, so one validation serves every
format. The library is a 183 MB native image with threads of its own, and the local solver forks, so it runs in the child
process that also bounds the OpenDSS engine's time and memory. On a busy machine, single imports of up to 300
buses took 0.9 to 1.8 s, and 10,192 buses took 4.8 s as RAW and 10 s as CGMES.

**What the library does not give.**

- It imports no `NVHI` and `NVLO`, so every bus would silently get the default limits. They are read from the file's bus
  records, as is the bus type 4, which the library also drops.
- Probes with one added record each showed that it omits version 35's switching devices, series FACTS devices and
  impedance correction without an error. Switching devices become branches. The others are refused, with
  voltage-dependent loads, multi-terminal DC, GNE devices and induction machines.
- CGMES has no bus numbers. Numbering by position would move a feeder to another bus when the model gains one, so the
  buses that matter get their numbers from a table, and all others lie above 1,000,000.

**Check.** The library's AC power flow gives voltages and injections, and the release check's branch equations give the
imbalance of the converted network at that point. Over the nine RAW files of `andes` 2.0.0, eight were at most 7.9e-4 MVA,
which is what the library leaves at its slack bus.

`case10192_epigrids`, written as RAW and read back, has the optimum of its MATPOWER file to 1.1e-9.

**A wrong guess.** The ninth file, `wscc9_3wxfr`, was off by 17 MVA, and neither this solver nor Ipopt could solve it. One winding
of its star equivalent cancels to 2.8e-17 pu, and only an exact zero was being replaced. The threshold is now 1e-7 pu,
and the imbalance 1.8e-3 MVA.

**Not checked.** The library's own power flow diverges on its CGMES exports of IEEE 118 and 300. Its exports of the
ENTSO-E micro grids lack their boundary set, so those are checked from the library's built-in copies.
