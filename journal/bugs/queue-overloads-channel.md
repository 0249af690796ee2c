# The download queue took the busiest channel over its limit

**Found by** a rerun of `scenarios/full_size.toml` after [the fix for late rollbacks](late-rollback.md).

**Symptom.** The busiest period of the rollout was 54% occupied, against a limit of 50%. 0.2.0 had 43 to 48%.

**Cause.** Since that fix, the queue started at once unless the longest sleep left time for all sensors again, which it never does in the largest
districts. A deferred sensor thus returned within seconds, and was then admitted whatever the load. Deferring shed nothing, and each refused poll added
load that deferred further sensors. The peaks came where sensors that had missed their slots returned together.

**Fix.** The time from two periods after the poll interval to half a period before the end of the longest sleep is free, and holds about 450 downloads at
full size. Deferred sensors fill it first. Only then does the immediate queue start, and it skips that time. The deadline now runs from the
release's arrival at the gateway, not from the first request. A gateway that starts with a release does not know its age, and uses only the immediate queue.

**Result.** The same scenario and seed: 46%. Seed 902: 43%, was 49%. `scenarios/load/channel_failover.toml`, seed 901: 49.9%, was 52%.

**Rejected.** Deferring a sensor again at its slot: a tampered neighbor could repeat that. Slots for less than 36% of the channel: every rollout would be
longer. A slower immediate queue: polls during training share a quarter of the period, so a rollback then needs nearly its full rate.

**Cost.** 99% of the 200,000 sensors hold the release after 8.4 h, where they did after 8.2 h. After the failover, the last sensor has it
after 9.1 h, was 8.6 h.

**Tests.** `test_a_burst_in_a_full_rollout_stays_within_the_admission_limit_and_the_longest_sleep` and
`test_a_restarted_gateway_does_not_defer_a_download_to_a_deadline_of_its_own`.
