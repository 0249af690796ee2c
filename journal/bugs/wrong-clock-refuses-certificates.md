# A node with a wrong date could not connect

## Found

An independent design review and an independent fault test both restarted three of five gateways with their clocks two days
behind, as after a power cut without a real-time clock. None connected, and the log lost its quorum.

## Cause

OpenSSL compared each certificate's validity period with the local wall clock. The simulated transport has no TLS, so no simulated
clock fault showed it.

## Fix

A node's TLS contexts skip that comparison. Backdating new certificates would have left the issued ones, and a clock far ahead,
unfixed. The log already lists every current key. The operator API checks a credential's expiry itself, and ignores the start of
its period, so a leader whose clock steps back still serves operators.

## Cost

An expired node certificate still opens backhaul sessions; `nodes replace` is what ends a key. API clients still refuse a cloud
node's expired certificate. A cloud node whose clock is past a credential's expiry refuses that operator, and names its own date.

## Test

`test_session_opens_whatever_the_wall_clock_says` in `tests/runtime/test_links.py`, and
`test_api_refuses_an_expired_credential_but_not_one_from_its_future` in `tests/cli/test_certificate_dates.py`.
