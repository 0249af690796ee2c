# Abstentions froze the threshold

**Found by** an independent test of the fixes to learning.

**Symptom.** With 59% of the sensors abstaining and no attacker, a release lost 3 to 6 points against 0.4.0. With 45%, a tenth that stayed offline cost 5.

**Cause.** The [fix of the threshold's capture](threshold-capture.md) left the offset unchanged whenever attackers could have half of a round's statistics.

**Fix.** Such a round still lowers the offset, toward a quantile that attackers cannot forge ([design](../threshold.md#abstentions)). A loss of 0.3 to 0.4 points remains.

**Tests.** `test_abstentions_do_not_freeze_the_threshold` and `test_attackers_among_few_statistics_cannot_forge_the_safe_value`.
