# A candidate that reaches no gateway stalls the log

**Found by** the independent checker, in its first runs with partitions.

**Symptom.** The leader exited just after the next cloud node had been silently cut off from the gateways. The two others had a quorum, but committed nothing
for 13 s, until the partition healed. In the simulator it lasts `link_timeout_s`, 10 s, where a silent link failure should cost under 3 s. Nothing is lost.

**Cause.** The cut-off node still has its sessions, so it campaigns, and its ballot has no timeout. The watchdog that pings silent gateways ran only on a leader.

**Fix.** It also runs on a candidate, after one election timeout of silence. The candidate then resigns if only a peer reaches a quorum. That costs one ping per gateway.

**Test.** `test_candidate_that_reaches_no_gateway_gives_way`.
