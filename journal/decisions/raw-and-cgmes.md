# Reading RAW and CGMES

**Problem.** Operators hold their networks as PSS/E RAW or CGMES, and neither format has generator costs.

## First design: pypowsybl reads both (2ed56e9)

Its element tables were converted to MATPOWER matrices. The library is a 183 MB native image with threads of its own, and
the local solver forks, so it runs in the child process that also bounds the OpenDSS engine's time and memory. It imports no
`NVHI`, `NVLO`, bus type 4 or switching devices, so a second, partial RAW parser supplied those.

The check compared our network with the library's own power flow, and agreed to 1.8e-3 MVA. It could not see what the
library had already lost, and that was a lot:

- A line between different base voltages got a ratio. Public IEEE files became infeasible.
- Records at an undefined bus, with a negative metered end, with a repeated identifier or after a NUL character vanished.
  `IEEE 118 Bus.RAW` lost seven of its 186 branches.
- `DGENP`, `WMOD` and the sign of `SETVL` were ignored; `BINIT` and the converters' quantities came out wrong.

## Second design: our own RAW reader (1dcd616)

Patching each loss in the second parser would have meant parsing every record anyway. The reader now produces plain
elements, which the CGMES reader produces too, and one module validates them and builds the network. It bypasses MATPOWER's
matrices, which cannot name a line of the file, hold no line shunts, and read a negative `Pmin` as a dispatchable load.

A table declares every field. A test converts a file with every kind of record, and requires that the fields that were
never read are exactly those declared to have no effect.

- **Line shunts** became part of the branch (624a45b). As bus shunts they stayed when a forecast opened the line, which put
  a generator at -60 Mvar instead of -10.8.
- **Repeated identifiers** are all imported. The stored states of the public IEEE 57 and 118 files balance with both circuits.
- **Impedance correction** stays refused: we had no solved case to check an implementation against.
- **A VSC line with two converters of TYPE 2**, which PowSyBl's exporter writes, is refused. It states no DC voltage.

**Check.** A reference that reads fields by position gives the counts, totals and stored state of public files from ANDES,
PowerModels.jl and PowSyBl. Counts and totals agree on all 41 in the test. For the 26 of them that store a solved state, each bus's
imbalance over the short-circuit power of its branches is at most 8.7e-5 pu, in files with five decimals.
MATPOWER's one export in version 33 has a winding ratio of 0, and is refused until that is corrected.

Other files are consistent in part, and still test one feature each:

| File | What balances | What does not |
|---|---|---|
| `IEEE300Bus` | The DC converters, to 0.01 MW and 0.24 Mvar of 40 | Ten buses, all at transformers with `MAG2`, by about half of it: the state was solved with that value as line charging |
| `N44_BC` | Line shunts of 974 Mvar | Active power at 12 buses |
| `twoSubstations_rev35` | The three-winding transformer | The swing bus, whose generator is out of service |

Of the 26 files, `IEEE300Bus` and `N44_BC`, 24 solve, within 4e-9 of Ipopt's cost. The other four are infeasible, and their
stored states violate their own limits too. No solved public file checks `WMOD`, VSC losses or the magnetizing
admittance of a three-winding transformer.

## CGMES

It stays on pypowsybl, which solves a model without its SSH profile as if it had no load. So we also read the XML ourselves,
and compare. CGMES has no bus numbers. Numbering by position would move a feeder to another bus when the model gains one, so the
buses that matter get their numbers from a table, and all others lie above 1,000,000.

- A missing profile is found from the objects: a terminal without a node, a load without power, an undefined reference.
  The headers would not show that one of several models in an archive lacks its SSH.
- Connected equipment that is absent from the library's network is refused, whatever its class.
- Applying `Equipment.inService` removed all 10,995 MW of Svedala's load: that export has it false for every line and load. Ignoring
  it class by class was wrong too, because it is also false for two machines that are scheduled at 400 MW together.
- A 10,192-bus archive crashed the child process in one of three imports at 2ed56e9. The library sizes its heap for the machine, and
  committed up to 16.7 GB against the process's limit of 8 GiB. With a heap of 4 GiB the peak was 5.2 GB.

Of 17 archives of the CGMES test models in PowSyBl's repository, ten are imported. Eight of those balance to 2e-4 MVA at the library's power
flow, which fails on the other two. Six are refused for the micro grid's voltage-dependent load, and one for its missing boundary set.

## Time

CPU seconds of `read_grid_definition` on a busy machine, three alternating runs each. The files are PGLib's `epigrids` cases.

| | 2ed56e9 | 1dcd616 |
|---|---|---|
| RAW, 10,192 buses | 4.8 to 5.9 | 1.0 to 1.4 |
| RAW, 78,484 buses | 40, and two crashes | 11.7 to 12.6 |
| CGMES, 10,192 buses | 12.0 to 12.6, and one crash | 18.5 to 19.3, and one crash before the heap limit |

The second reading of the XML is what CGMES pays for its checks.

**An earlier wrong guess.** `wscc9_3wxfr` could not be solved by this solver or by Ipopt. One winding of its star equivalent cancels
to 2.8e-17 pu, and only an exact zero was being replaced. The threshold is 1e-7 pu.

## The CGMES rules at 12b0ed2e

| In the model | Treatment |
|---|---|
| Permanent limits (PATL) | The lowest of all limit sets is the branch's rating; a limit in MW counts as MVA. That of a closed switch goes to the equipment in series with it, and that of an open one to the equipment that would return across it. That of a voltage-source converter narrows its reactive range. That of a generator, load, shunt or converter goes to a branch in series if the range or schedule in the model exceeds it |
| Such a limit of a generator, if the model meets it | A forecast's available power ends where the limit still allows the whole reactive range, with a warning. A forecast that fixes a higher output is refused |
| Such a limit of a load, if the model meets it | A forecast is refused if its `scale` takes any load of the bus above its limit, or its `p_mw` and `q_mvar` exceed the sum of the loads' limits |
| Such a limit in amperes | It holds at any voltage. The bus's `voltage_min_pu` rises, with a warning, to what its loads and its generators' whole ranges need. If that is above `voltage_max_pu`, a generator's available power falls instead, and a load is refused. A compensator's susceptance is bounded by it |
| Such a limit of a shunt | The bus's `voltage_max_pu` falls to where the shunt reaches it, with a warning |
| A permanent limit of a `GeneratingUnit` or `BatteryUnit` | With one machine or converter, it is that equipment's limit. With several machines, it bounds the sum of their active power, with a warning; a limit in MVA or A leaves room for the reactive ranges that they have at their shares, and a curve's further Q applies as far as the unit's maximum leaves room. A model or forecast that cannot meet it so is refused |
| A shunt compensator on a branch's side of its switches, in a node-breaker model | A shunt of the bus that ends with the branch's outage, in a forecast or in N-1 screening. It does not count in the branch's flow |
| A load there, if a `BusbarSection` is beyond those switches | Part of the bus's load, which ends likewise, with a warning or as `lost_load_mw`. A forecast's `p_mw` and `q_mvar` state what the bus serves after that forecast's outages; screening divides them as the model does |
| A generator or compensator there | Stops likewise, with a warning or as `lost_generation_mw` |
| Equipment at any other node of the branch's bus | Stays in service. That includes a node that has a `BusbarSection` or is in `bus_numbers`, and every node of a bus-branch model |

`in_service=true` connects a branch or generator to the bus beyond its open switches. The forecast is refused if there is no
such bus or there are several, if a branch's admittance is a shunt at its connected end, or if the model runs only other machines of the
generator's unit. It is also refused if a reactor or station supply is on the element's side of the open switches,
if the element could exceed the limit of a closed switch together with the other equipment
behind it, or if a generator could exceed a limit that no branch in series can take. Connect it in the model instead, and run `grid add`.

The elements that can return behind a closed switch with a limit stay within their ranges and ratings in the model. While any of them is in
service, the limit of the generator or load that the switch already feeds is lower by the sum of those ranges.

Of parallel open switches, such as a breaker and its bypass, the path with the highest stated limit counts as closed.
