# The client took a redirect for success

An independent test of the clients put a proxy that answers 308 before the gateway. `token rotate --no-overlap` and `grid delete`
exited with 0 and changed nothing. The client raised only for a status of 400 or above.

It now accepts only 2xx, and 304 for a conditional request. A write without a reply body needs exactly 204, so a proxy's sign-in
page confirms nothing either. Redirects are not followed, because that would send the token to another address.

The same test noticed that a rotation whose responses were all lost printed no token, although it might have revoked the only
known one. The error now names the new token.

Tests: `test_response_of_a_proxy_is_no_success` and the one after it, in `tests/api/test_gateways.py`.
