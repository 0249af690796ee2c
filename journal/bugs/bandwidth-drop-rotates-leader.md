# After most lines drop to 20 kbit/s, the leader changes repeatedly

**Found by** an independent test of the sensors and gateways, four times on real processes behind a rate-limiting proxy.

**Symptom.** With 40 sensors and a period of 30 s, the lines of 3 or 5 of 5 gateways dropped to 20 kbit/s. Each of the next two rounds had 1 to 4 changes of the leader,
took 45 to 64 s, and was `stalled` for a part of that. All 40 votes counted in each.
With a period of 180 s, three rounds had 11 changes, and the fourth none. One slow gateway caused no ballot, nor did 3 that were slow from the start.

**Cause.** The watchdog's timeout follows the last update, which was fast. The leader's ping queues behind the round's messages and the followers' pings do not,
so it resigns. In the test's trace, each successor has measured only a small update, at 0.42 s, which does not show the line's rate.
It collects the overdue round at once, checks after 6 times that duration, and resigns too.

**Fix.** The leader lacked a fact, not a better timeout: whether its bytes still arrive. A gateway that has waited 0.2 s for the rest of a message, and has received bytes meanwhile, sends
`DownloadProgress`. That, and any part of a gateway's own message, ends the watchdog's silence and counts as the reply to a ping. A part of a TLS record counts too, since one takes 1.6 s at 20 kbit/s.
A failed link carries no bytes, so its failover takes as long as before.

**Cost.** At most one notice of 6 bytes, plus headers, per packet of a slow download.

| Rejected by reasoning | Why |
|---|---|
| Scaling a small update's duration to the size of a whole one | Latency is then taken for a low rate, so a new leader that loses its gateways after a spike is replaced several times later |
| No check before a whole update is measured | The same delay for every new leader, also on fast lines |
| A longer timeout after a check whose answers came late | Each of the three nodes first resigns once, and a short cut lengthens the next failover |

**Tests.** `tests/cloud/test_bandwidth_drop.py`: no change of the leader with 3 or 5 slow lines of 5, with and without relaying.
