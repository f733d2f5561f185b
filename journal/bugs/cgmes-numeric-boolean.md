# A CGMES Boolean that is written as 1 was read as false

**Found by** an independent test of the importers.

**Symptom.** With `Switch.open` = `1`, the line behind the breaker was in service, so 301.6 MW were dispatched over the only closed line, of 200 MVA.

**Cause.** `xsd:boolean` allows `1` and `0`. pypowsybl reads `1` as false, and the import compared with `false`.

**Fix.** Both get `true` for each such spelling of the Boolean properties that have an effect, and the import reads `0` as false.

**Cost.** One more pass over the XML text. A stored model does not show the misreading, and needs `grid add`.

**Test.** `tests/formats/powsybl/test_cgmes_numeric_booleans.py`.
