# Gateways that were only standbys could not help reach 60%

## Found

Two independent tests, of the clients' history and of votes, gave districts dedicated standbys or swapped a district's gateways.
Rounds stopped with 60% of the gateways up, or even with all.

## Cause

The 60% were of all enrolled gateways, but only those whose reports were used could count, and a standby is not asked while its
primary answers. `init` refuses such a layout; `nodes add` and `districts assign` do not.

## Fix

A gateway that is no district's primary is asked after the primary, and counts if it reports votes or is excused. The round's record lists it.
One without any district reports by confirming the version, and the 60% must hold both with and without those.

The first fix only counted them as reporters, and an independent test showed that three of them let 2 of 5 districts publish a round.
The second left them out, so that a round could be published with reports from 3 of 7 gateways, which is less than the promise.

Counting every standby's report would be simpler, but in a ring two districts of five would then make a quorum. Asking it together
with the primary would let a lying standby win by answering first.

## Cost

One more round trip per pass, only when the quorum needs such a gateway.

## Test

The tests of standbys and added gateways in `tests/cloud/test_round_closing.py`.
