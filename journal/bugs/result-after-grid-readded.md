# A `Result` read its successor's data

An independent test of the clients held a `Result` while its grid was deleted and added again. The object then returned the new
grid's tables, because it was bound only to the grid's name and the case's ID.

A `Result` now sends its case's ID and time of arrival in `Tdopf-Expected-Case`, and the gateway answers 404 for another case of
that ID. Unlike a grid's incarnation, that time survives a restoration, and every release reports it. `wait_for_case` and
`wait_for_batch` compare it themselves. A gateway of 09ab128 ignores the header.

Test: `test_objects_of_a_deleted_grid_return_nothing_of_its_successor` in `tests/service/test_client_identity.py`.
