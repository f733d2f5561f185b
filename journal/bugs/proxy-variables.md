# A proxy variable crashed the client

An independent test of the clients set `all_proxy=socks://...`, or an IPv6 network in `no_proxy`. Every command then ended in a
traceback, even for a loopback gateway, because httpx parses all proxy variables when a client is created.

The client now reads them only for HTTPS to another host, and reports an unusable proxy as bad input.

Tests: `test_proxy_variable_that_does_not_apply_is_ignored` and the one after it, in `tests/api/test_gateways.py`.
