# A gateway's helper processes and downloads

Independent tests of the clients and of clock faults found these. The tests are in `tests/service/test_gateway_resources.py`,
except where another file is named.

| How it showed | Cause | Fix |
|---|---|---|
| `grid add` on a host whose clock was 120 s ahead ended pending forecasts as `missed_deadline` | The import process has no cluster time, and its read of the grid committed deadlines | It reads the record directly (`tests/cluster/catalog/test_import_clock.py`) |
| A killed import process gave 500, and a killed parser launcher 400, so the client did not fail over | Every `ConnectionError` counted as the client's | Both give 503 |
| 30 slow downloads of a 40 MB table took 1,120 MiB, whatever `max_download_bytes` said | Only result files shared a copy and a reservation | Tables and initial states share them too; violations and MATPOWER cases are reserved |
| A repeated `grid add` reported no warnings | The gateway cached only the manifest | It caches the warnings. A feeder that is not imported again still repeats none |
