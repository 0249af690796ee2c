# A CoAP and OSCORE path of our own

## Problem

The servers may spend about 245 µs of CPU per vote in all, half of what Flower spends. A vote takes two exchanges
on top of replication, fsync and both filter passes, which leaves about 25 µs per exchange. The starting design
used aiocoap's codec and security context.

## Options

`python -m experiments.radio.aiocoap_exchange` times the server's side of one exchange with a 400-byte reply, after
checking that both produce the same bytes. Medians of 5 alternating runs; the machine was shared, so both a quiet
and the busiest run are shown.

| | Exchange, quiet | Exchange, busy | Key derivation, quiet | Key derivation, busy |
|---|---|---|---|---|
| aiocoap | 71.8 µs | 112.1 µs | 26.5 µs | 47.3 µs |
| `protocol/coap.py` and `protocol/oscore.py` | 9.7 µs | 11.3 µs | 14.9 µs | 17.0 µs |
| The two AES-CCM calls alone (roofline) | 2.6 µs | 3.1 µs | | |

Two exchanges on aiocoap take 59 to 91% of the whole allowance before any of our logic runs. A native extension
could gain at most another 7 µs, and installation must not need a compiler.

## Choice

About 280 lines of our own, on cryptography's AES-CCM and HKDF. aiocoap stays as the reference in the tests:
random messages must encode to the same bytes, its context must talk to ours, and its stock client runs the example
in docs/reference/protocol.md. The vectors of RFC 8613 C.4 to C.7 pass too. With the service around it, a fetch took 19.5 µs
and a vote 21.2 µs on the quiet machine (with 74-byte votes), and 29 and 33 µs on the busy one.

## Wrong guesses and mismatches

- The cryptography was not the largest cost. The range coder, in pure Python, took 5.3 ms for a snapshot and 1 ms
  per base at 2,353 weights, in every gateway and round. A cache per base does not help a gateway with 30 voters. The
  leader now encodes the recent deltas once.
- A reading against RFC 7959 and a late draft of RFC 8613 found two mismatches, both fixed: a final Block1 block
  longer than its stated size was refused, and so was an outer If-Match, which must be discarded. Two more follow
  RFC 7252, whose text was not at hand: a path of several segments got a Reset in place of 4.04, and a
  non-confirmable request with an unknown critical option got 4.02.
- Outer block transfer is not supported. aiocoap uses it if the block size is set before the request has an OSCORE
  remote, so the example sets the remote first.
- The sensor first used connected UDP sockets. One ICMP error from a stopped gateway made uvloop stop polling the
  socket for good. The in-memory tests could not see that; a rolling restart did.

## Why the protocol differs from the RFCs

| Rule | Here | Why |
|---|---|---|
| A replay window of 32 (RFC 8613, 3.2.2) | 1, and no error reply | one request is in flight; replies cost airtime |
| Block2 requests repeat the payload; the ETag covers the body (RFC 7959, 2.4) | they omit it; it covers the sections | the header differs between replies |
| 4.13 has Size1 (RFC 7959, 2.9.3) | none | the vote size is fixed |
| Non-confirmable replies match by token (RFC 7252, 5.3.2) | also by message ID | the token may be empty |
| 2.05 answers only GET (RFC 7252, 5.9.1.5) | also POST | these requests change no resource |
| PROBING_RATE (RFC 7252, 4.3) | the airtime budget | one retry exceeds that rate |
| 4.02 for a repeated critical option (RFC 7252, 5.4.5) | Reset, or a protected 4.00 | one parser pass |
| The server ignores an outer No-Response option (RFC 8613, "No-Response") | it obeys only the outer one, with value 26 | unprotected errors must be suppressed too; whoever can add the option can also drop the reply |
| Request-Tag separates uploads (RFC 9175, 3.3) | ignored; block 0 restarts the upload | one vote at a time |
| Echo verifies an endpoint (RFC 9175, 2.4) | the session's challenge verifies its IP address | an Echo client would repeat the request in the old session |
| An outer Block2 is processed (RFC 8613, 4.1.3.4.2) | 4.02 | blocks go inside the protection; there are no proxies |
| Proxy-Uri gets 5.05 (RFC 7252, 5.10.2) | 4.02 | the same |
| A failed If-Match gets 4.12 (RFC 7252, 5.10.8) | on a vote, 2.31 for block 0, and 4.08 for a later one | either way, the upload starts again |
| If-Match is repeatable (RFC 7252, 5.10.8.1) | 4.00 | one parser pass |
| A non-confirmable request with an unknown critical option is rejected (RFC 7252, 5.4.1) | if the option is inner, a protected 4.02 | the authenticated sender learns the cause |
| An unsupported method gets 4.05 (RFC 7252, 5.8) | 4.04 for an unprotected one, such as `GET /v2` | anything but the hello is another protocol |
| An option of a wrong length is unrecognized (RFC 7252, 5.4.3) | Uri-Host and Uri-Port of any length are accepted | they are not read |
