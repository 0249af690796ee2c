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
