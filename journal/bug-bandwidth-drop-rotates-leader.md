# After most lines drop to 20 kbit/s, the leader changes repeatedly

**Found by** an independent test of the sensors and gateways, four times on real processes behind a rate-limiting proxy.

**Symptom.** With 40 sensors and a period of 30 s, the lines of 3 or 5 of 5 gateways dropped to 20 kbit/s. Each of the next two rounds had 1 to 4 changes of the leader,
took 45 to 64 s, and was `stalled` for a part of that. All 40 votes counted in each.
With a period of 180 s, three rounds had 11 changes, and the fourth none. One slow gateway caused no ballot, nor did 3 that were slow from the start.

**Cause.** From reading: the watchdog's timeout follows the last update, which was fast. The leader's ping queues behind the round's messages and the followers' pings do not,
so it resigns. Its successors do the same.

**Fix.** None yet.

**Test.** `test_bandwidth_drop_replaces_the_leader_at_most_once` is expected to fail.
