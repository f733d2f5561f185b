# A repeated correction replaced a later one

An independent test of the clients lost the reply to `submit --correct`, published another correction, and repeated the command.
The replaced table became `latest` again, because `correct_forecast` always took the next free revision.

It now returns the correction that already has the table, with a warning that names the revision under which to solve it again.
The newest correction is solved again if it failed, was late or superseded, or was for an earlier model: that undoes nothing.
The cost is a download of each earlier correction's table.

Test: `test_repeated_correction_applies_once_but_can_be_solved_again` in `tests/service/test_client_identity.py`.
