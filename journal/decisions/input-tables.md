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

## The rules for damaged tables at 12b0ed2e

- Title rows above the header and blank rows are ignored, and a short row is filled with empty cells. A data row above the header,
  as after sorting the file, is an error. A title that differs from a row only by its unknown name, as `Version,2` can, gets a warning.
- A row may end in surplus empty cells, unless an unquoted `1,5` or `1,000` could be their cause. A quotation that is
  not closed or that includes later rows is an error, and so is a table whose line breaks were removed. A note may have several
  lines, unless one of them reads like a row, with a number or a name between delimiters.
- An extra column is an error if its name usually means one of the table's, as `status`, `Pd`, `p_kw` and `soc` do, or resembles an
  absent one. Any other is ignored with a warning, which the commands print. It is in the `warnings` of the reply to the upload or
  submission, and of the result's summary. A table without rows gets a warning too.
- A CSV column that has values but no name gets such a warning too, unless it is the integer index that pandas writes first. It is an
  error if an unquoted `1,5` in the previous column could be its cause.
