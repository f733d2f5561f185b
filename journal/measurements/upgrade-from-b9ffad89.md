# A rolling upgrade from b9ffad89

Three hosts of the installed release, in network namespaces on four cores, with 20 feeders and 301 named tokens. They were upgraded in turn, the second from a copy of its directory. Meanwhile one client submitted forecasts
and another read `latest` from each gateway with a named token. After each host, every gateway rotated a token, revoked and created a named one, and took a contribution.

| Check | Result |
|---|---|
| Forecasts | 177 of 177 published; the slowest took 1.1 s |
| Reads | 723 answered, and 165 found the restarting host down. `latest` never moved back |
| Revoked tokens | None was accepted |
| Health, on each gateway after each host | No problem |
| The files of three earlier results | Identical on every gateway, and after the restoration of b9ffad89's backup |
| b9ffad89's `backup` afterwards | Refused |

One run. No secure forecast of full size was part of it.
