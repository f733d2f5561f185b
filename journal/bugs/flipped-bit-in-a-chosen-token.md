# A flipped bit in a token that the operator chose replaced it everywhere

**Found by** the fault audit that led to [the same fix for generated tokens](resumed-log-revives-token.md).

**Cause.** Only a generated token was compared with its one-bit variants, because `secret-1` to `secret-3` is an edit of one bit too.

**Fix.** Every token is compared. An ignored edit shows at once, as a 401 for its author, whereas damage locked out every client at some later restart. A token one bit from a leaked one is no replacement anyway.
The file's modification time could tell the two apart, but a copy of the directory changes it.

**Cost.** An edit of `tokens.json` must change more than one bit.

**Test.** `test_flipped_bit_in_a_chosen_file_token_is_no_edit`.
