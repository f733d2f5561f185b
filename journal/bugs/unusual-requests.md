# Unusual names, times and malformed requests

An independent test of the clients and a review found these. The tests are in `tests/service/test_http_protocol.py`.

| How it showed | Cause | Fix |
|---|---|---|
| Any text became part of an etcd key or a mark's name | A grid's name was only checked for `/`, and a study's ID for its prefix | A name that nothing can have gets 404 first |
| `9999-12-31T23:59:59.999999Z-r1` gave 500 | A revision adds microseconds | 422 |
| A leap second was called "not an RFC 3339 time" | Python has no such time | It still gets 422, which now says why |
| `progress?case=latest` gave 422 | It was parsed as a time | It is resolved |
| A study's ID as `before` in the list of forecasts, or the reverse, gave a wrong page | Its kind was not checked | 422 |
| A data frame lost a `feeder` index, and mixed cells raised an Arrow error | It was written without its index | A named index is a column; `InvalidRequestError` |
| A `--ca-file` without a certificate exited with 1 | The TLS error was not converted | Bad input (`tests/api/test_gateways.py`) |
| An overlong URL or header, or an unknown `Expect`, got plain text | aiohttp answers these before any middleware | The connection's handler converts them to JSON |
| `cluster apply` accepted a gateway limit of 0, -1 or NaN | The settings had no bounds | They have |
