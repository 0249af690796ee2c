# Attackers in small districts set the threshold

**Found by** an independent test of learning.

**Symptom.** A tenth of the sensors, all in four districts of 10 beside two of 170, cost 4.5 and 6.7 points. The gate passed the release.

**Cause.** The median capped each district at the third largest, so the small ones had most of the weight. One round could move the offset by 19 logits.

**Fix.** Each statistic weighs as many sensors as it stands for, with limits against gateways, and the offset is bounded ([design](../threshold.md#attackers-in-small-districts)). Thresholds of uneven fleets change slightly, so `verify` refuses a history of 0.4.0.

**Test.** `tests/aggregation/test_threshold_median.py`, and `test_last_rounds_undo_a_forged_round_and_any_stored_offset`.
