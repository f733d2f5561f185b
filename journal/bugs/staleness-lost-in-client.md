# The client lost the staleness of a `Case`, and of an export through a link

**Found by** an independent test of the clients.

**Symptom.** `get_result(grid, case)` had `stale` None, and could return a later grid's result. A linked output had no marker.

**Cause.** A `Case` was reduced to its ID, and every symbolic link was taken for a stream.

**Fix.** The case's freshness and identity are kept. Only devices and file descriptors are streams.

**Test.** `test_stale_result_is_marked_for_a_case_a_link_and_a_feeder_token`.
