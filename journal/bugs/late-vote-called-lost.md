# A sensor was told that a late vote was lost

**Found by** an independent test with its own firmware, which compared each outcome with `maskvote votes`.

**Symptom.** After a gateway was wiped or replaced, it answered `lost` for saved votes that its partner had already logged as late. 0.2.0 did the same.

**Cause.** A gateway reports a declared vote that it lacks as lost, and the leader's receipt corrected that only to counted or unknown.

**Fix.** The receipt says late if the log or the receipt's own entry does, and the gateway adopts that. The leader reads the entries since that round in
bounded steps, and keeps their late votes, so it reads each entry once per term. A vote that its holder reports later is still lost until then.

**Cost.** 8 bytes of the leader's memory per late vote in those entries. A gateway's batch with an old lost vote waits one step per 256 kB of entries.

**Test.** `test_gateway_that_lacks_a_late_vote_does_not_call_it_lost`, `test_vote_that_is_late_and_lost_in_one_entry`.
