# A new leader withheld labels, and the attackers' share rose

**Found by** the table of `scenarios/metro_storm.toml` at full size, on seed 302.

**Symptom.** After each change of leader, five to eight labelled rounds had as few as a fifth of their honest votes, and attackers cast up to 62% of a round's votes in place of 20%. No check failed.

**Cause.** A gateway dropped the former leader's label pages at once, and the new leader needs about a minute to sign those of 20,000 sensors. A voter gets its first labels in the wake of its vote, so it abstained meanwhile.
Attackers need no labels. The simulator runs a round in seconds, which magnified the gap, but 200,000 labelled sensors would lose several real rounds. The gateway's code was as in 0.4.0, whose simulation delivered all labels before round 1.

**Fix.** Until the leader says that its pages are complete, a gateway serves each sensor's latest pages from any leader. A sensor already refuses pages older than those that it holds.
A restarted gateway has no former pages, so its sensors still wait for the leader.

**A first fix was wrong.** It merged each former leader's pages into one fallback. When a node led again, the pages of its first leadership then replaced its successor's corrections, and an independent test
got a withdrawn `leak` in 55 of 75 fetches, for 14.5 s. The second kept the latest pages for ever, so a later failover revived a page that a leader had withdrawn by omitting it, in 21 of 80 fetches. The third let a leader's complete set replace them, but
made that copy only when the gateway heard of the next leader. A successor's pages that came before its first update were then overwritten by its predecessor's.

**The design that stays.** All three fixes guessed the order of the leaders from the gateway's view of who leads, with a set of pages for each cloud node. Each message now carries the sender's commit index and ballot,
and the gateway keeps one set and ignores a lower pair. The ballot alone would not do, since a restore with wiped witnesses can lower it. The store lost three of its five fields, and a message grew by about 15 bytes.

**Cost.** Labels that are withdrawn just after a failover can still be delivered until the new leader reaches that sensor, which took 5.5 s with 8,000 labelled sensors. The sensor's next wake corrects them.

**Test.** `tests/field/test_label_failover.py`.
