# A paused import, collector or parser launcher was not replaced

**Found by** an independent test of [the fix for a paused parser](paused-parser-stops-grid.md).

**Symptom.** After SIGSTOP on one of them, `grid add` did not end, no coordinator collected, or a gateway answered 503 to each table.

**Cause.** The parent waited for an exit only.

**Fix.** It kills a child that has been stopped for 15 s, and handles that exit as before. The parser's test of CPU time does not
apply, because these processes may rightly wait for the network. One that hangs in another way is therefore not detected.

**Cost.** None.

**Test.** The two tests of paused processes in `tests/service/test_gateway_resources.py`. The collector has none.
