# A candidate that reaches no gateway stalls the log

**Found by** the independent checker, in its first runs with partitions. **Open.**

**Symptom.** The leader exited just after the next cloud node had been silently cut off from the gateways. The two others had a quorum, but committed nothing
for 13 s, until the partition healed. In the simulator it lasts `link_timeout_s`, 10 s, where a silent link failure should cost under 3 s. Nothing is lost.

**Cause.** The cut-off node still has its sessions, so it campaigns, and its ballot has no timeout. The watchdog that pings silent gateways runs only on a leader.

**Test.** `test_candidate_that_reaches_no_gateway_gives_way`, expected to fail.
