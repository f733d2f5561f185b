# A grid that was added again was solved with its predecessor's settings

**Found by** an independent test of the coordinators. The leader was killed during a solve, and the grid was deleted and added again
without `[emergency_limits]`. The same forecast was then published with 1,078 violations.

**Cause.** Workers kept their state under the grid's name. A new session took over the previous one's feeders if the case ID and the model
number were equal, and both start again in a new grid. The comparison of the feeders' inputs omitted the grid's settings.

**Fix.** Every tag and assignment has the grid's incarnation, and a worker keeps models, warm starts, sessions and epochs under the
`GridId`. A feeder is taken over only if its settings are equal too, since a grid that etcd has lost keeps its ID when it is added again.
The audit log's tag has the new field `incarnation`.

**Test.** `tests/cluster/coordinator/test_unloading.py`.
