# A feeder's setpoints were never flagged stale

**Found by** an independent test as a control-room user. After a forecast had failed during a deficit of 886 MW,
`GET …/results/latest/feeders/F` told a battery to charge, with neither a time nor a flag.

**Cause.** Only `GET …/latest` computed the flag. Every other route resolved the name to a case record and dropped the rest of that read.

## Fix

The dispatcher resolves `latest` once, before the handler, for each parameter that names a case (`service/latest.py`). It adds the
headers to every response, and the fields to every JSON object. A handler has no other way to resolve the name. A long poll resolves it again at its end.

| Option | Why not |
|---|---|
| Each handler adds the flag | 19 routes, and the next one can forget it |
| Replace the name by the case's ID before the handler | A second linearizable read for every request, and a repeated replay needs to know that it named `latest` |
| Flag reads by time too | They work without an etcd quorum, where staleness is unknown |
| Always write a marker beside downloaded files | Two downloads of one result would differ by how it was named. Only a stale one gets the marker |
| Add the fields to `summary.json` | A stored file has the same bytes every time |

A Python `Result` reads by time, so that it never mixes two results. It copies the staleness of its own request into its views.

**Limit.** A gateway of an earlier release sends no flag, until its host is upgraded.

**Test.** `tests/service/test_stale_flag.py` iterates over the route table, and treats a parameter that it does not know as a case name.
