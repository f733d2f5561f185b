# `grid add` during an upgrade could store a model that other hosts cannot read

A review of the documents found that an upgraded gateway wrote the newest model format at once. A leader or worker of an earlier
release refuses a newer format, so the grid would have stopped. Only a sentence in the documents prevented it.

An upgraded gateway now answers 409 to `grid add` until every host is upgraded. It cannot tell which earlier release the other
hosts run, so it also refuses when their format is the same. Writing the earlier format instead would store a model without the
newer limits.

Test: `test_grid_is_not_imported_while_a_host_runs_an_earlier_release` in `tests/service/test_http_protocol.py`.
