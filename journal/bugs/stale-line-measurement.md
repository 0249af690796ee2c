# After a latency spike, a silent link failure cost 12 s

**Found by** an independent test of the core, from reading, and reproduced by a second one. 0.2.0 has it too.

**Symptom.** One version was published while the round trip to the gateways was 2 s. When the leader silently lost its gateways 15 s after the spike, it was replaced after 12 to 13 s, against 1.5 s without a spike.
If most gateways stopped after such a spike, `status` said `healthy` for 11 s.

**Cause.** The watchdog waits 6 times the measured update's duration, and only the next version measured the lines again.

**Fix.** While the quorum's duration is over 0.2 s, an idle leader [probes](../../src/maskvote/cloud/gateways/line_prober.py) the slow lines. A probe of an update's size that returns quickly replaces the duration, for the watchdog only.
The gateway syncs its store before it answers, so a slow disk does not pass for a fast line.

**Cost.** Two messages in revision 5. A line that stays slow carries 1 kB every 15 s, which is 2.7% of a 20 kbit/s downlink, and its gateway syncs once for each.
The old duration applies until the next probe: for about as long as the spike lasted, and at most 15 s.
A silent link failure in that interval still costs over 3 s. This part is open: `test_failover_takes_3_s_before_the_next_probe` is expected to fail.

| Rejected by reasoning | Why |
|---|---|
| A shorter wait | On lines that are really slow, the leader's ping queues behind its own messages and the followers' pings do not, so it would resign without a fault |
| Repeating the update | It sends the whole model over each slow line, and an unrelated `GatewayState` can confirm it early |
| An empty probe | It returns quickly at 20 kbit/s too |
| Using the result for the rounds' timeouts too | A probe omits the gateway's computation, and a wrong verdict would omit a district |

**Tests.** `test_failover_takes_3_s_after_a_latency_spike`, and the four tests after it in `tests/cloud/test_slow_lines.py`.

**Failed attempt at the open part.** With no update or collection outstanding, nothing of the leader's should precede its ping, so it waited only one election timeout then. The open test passed, and 7 of 108 tests of slow lines failed:
lines that really are slow got 36 pings instead of none, `test_ping_fails_no_read_after_the_latency_has_risen` failed, and `status` named missing gateways that were only slow. It would not have covered a failure during a round either.
