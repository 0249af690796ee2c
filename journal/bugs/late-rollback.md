# A rollback missed the longest sleep

**Found by** an independent test of the gateways and sensors.

**Symptom.** During training, 170 of 3,000 sensors lacked a rollback after the longest sleep, without any fault. In a long round, the sensors of a gateway
without backhaul took two longest sleeps.

**Cause.** Polls during training share a quarter of the period, so many downloads are deferred, and the queue began after the last slot, up to a poll
interval later. A gateway without a leader refused sensors only after the deadline.

**Fix.** The queue waits for the slots only if the longest sleep then leaves time for all sensors, and otherwise starts at once. Just before that
limit, a short queue is skipped. A gateway without a leader for one period answers 5.03.

**Cost.** If the whole cloud is down in a long round, votes are refused after one period and retried.

**Tests.** `test_a_rollback_during_training_is_in_time_in_a_district_that_sets_the_poll_interval` and `test_a_gateway_without_a_leader_is_stale_after_a_period_of_a_long_round`.

## After a failover

Two districts of 7,000 sensors on one channel need 2.9 h of airtime, so no queue fits their longest sleep of 4.3 h. Rollouts of
`scenarios/load/channel_failover.toml`, seed 901, from the release:

| Queue | 99% of the sensors | All | Busiest period |
|---|---|---|---|
| After the last slot, with repeated deferrals | 8.3 h | 9.5 h | 48% |
| At once, at the slots' rate | 7.1 h | 11.0 h | 53% |
| At once, with room for the refused polls | 7.6 h | 9.5 h | not recorded |
| **The same, once the queue is two periods long** | 7.6 h | 9.6 h | 52% |

The third queue fell behind the slots when handshakes pushed a plain rollout over the admission limit, which then ended 6% late. In this scenario
the fourth costs 1.9 s of radio per sensor in place of 1.7 s.

No queue can meet that longest sleep: 2.9 h of downloads in 4.3 h are 67% of the channel before any retry or poll, and the limit is 50%. The only
other way is to lengthen the sleep, to 8.8 h here and by 9 to 34% for five drawn fleets of 200,000. That was rejected, because no sensor would get any release
sooner, and without a failover every rollback would take that much longer. The queue was [changed again](queue-overloads-channel.md) later.
The sleep was [lengthened after all](../duty-cycle.md#rollouts-after-a-failover).
