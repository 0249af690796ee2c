# After the backhaul's latency rises, every read and command fails

**Found by** an independent test of the core, which held slow links for many rounds.

**Symptom.** The round trip to the gateways rose to 0.7 s in open sessions. `rounds`, `pause` and `rollback` then exited 3 with "0 of 5 gateways
answered", and `status` advised an override. Rounds still closed. With 0.7 s from the start, and in 0.2.0, the commands worked.

**Cause.** Since [a leadership check counts as waiting for gateways](silent-links-block-commands.md), one that is slower than the last measured update
starts a ping. A pinged gateway counts as unreachable at once, which gave the leader a wait reason, and the API gives up on a request when there is one. Each retry started
another check and another ping. An idle cluster sends no update, so it never measured the lines again.

**Fix.** A leader's wait reason counts sessions. An unanswered ping still decides whether it resigns, and is still the reason of a node without a leader.
A timeout on the ping was rejected by reasoning: it only moves the latency at which the fault starts.

**Cost.** If the gateways fall silent for all three nodes of an idle cluster, a read waits 5 s before it fails, and `status` says that its view is
unconfirmed instead of `stalled`, until the sessions time out after 10 s.

**Test.** `test_ping_fails_no_read_after_the_latency_has_risen`.
