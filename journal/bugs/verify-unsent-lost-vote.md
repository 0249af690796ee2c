# `verify` passed a lost vote that never reached the log

**Found by** a fault planted in a review: a gateway records a lost vote, never sends it, and the log stalls one round later.

**Symptom.** The vote was listed as pending, and P3 as kept.

**Cause.** The open round's entry may precede the gateway's message, so the check allowed one more round. The review concluded that the two cases
cannot be told apart.

**Fix.** They can. A gateway sends an uncounted vote at once, on the session that later carries its report. If it recorded the vote before it was
asked for a report that a committed round used, that round's entry must list the vote. The exception is a gateway that still awaited the receipt of
an earlier batch, which the history also shows.

**Cost.** None.

**Test.** `test_lost_vote_must_be_in_the_entry_that_uses_its_gateways_next_report`. The review's fault was also planted again on real processes:
the old rule passed it, the new one reports two votes, and the same run without the fault passes both.
