# Reading MATPOWER cases and tables as people have them

## MATPOWER trailing code

Some cases convert ohms and kW in code after the matrices, and a reader that only collects matrices misreads them. The
options were to refuse all code, to match the known statements by text, or to evaluate a MATLAB subset. Matching text breaks
on a renamed variable. The evaluator is 170 lines and refuses everything outside its subset, so it was chosen. Literal
matrices go to `numpy.loadtxt`: the 78,484-bus PGLib cases take 1.0 to 1.6 s. All 198 PGLib cases are read, and those
under 3,000 buses were also written and read back bit for bit.

## Tables

Arrow's CSV reader handles a clean file. A short row or an unusual number sends the file through Python's `csv` module and
text converters, which accept or report each cell.

| Finding | Change |
|---|---|
| Mutated Parquet bytes made PyArrow 27 abort the process in `RowGroupMetaData.column()`. One bad submission would have killed a gateway. | The reader no longer reads column metadata. It had used it to choose dictionary decoding. |
| The decimal mark was decided per column, so `2.500` beside a column with `0,5` was read as 2.5. | It is decided per table, and such a cell is refused as ambiguous. |
| `1.250` alone in a semicolon table was read as 1.25, because Arrow's fast path parsed it before any rule saw it, and because no evidence meant the point. | Such a file takes the text path, and the cell is refused. Tabs have the same ambiguity. Refusing every `d.ddd` would refuse an ordinary `source_ratio` of `1.025`, so columns of ratios count as evidence. |
| `1,240.5`, `1.240,5`, `2 500` and the Unicode minus were refused, though unambiguous. | Accepted. |
| NaN in Parquet was refused, but tables built from NumPy arrays use it for an empty cell. | It is an empty cell. A forecast row with no other value is still refused. |

After the first change, 50-second mutation runs raised nothing but `InputError`: 59,928 MATPOWER cases, 48,208 CSV tables,
2,640 CSV forecasts and 2,838 Parquet forecasts. Parquet is still decoded by native code in the gateway's own process.

One of about 120 short processes aborted at exit after reading a CSV, on an overloaded machine. The likely cause is an Arrow
thread that releases a Python-owned buffer during finalization, so the input is now copied into Arrow's memory. The cause is
unconfirmed: 350 runs each with and without the copy did not abort. See [external assumptions](../measurements/external-assumptions.md).
