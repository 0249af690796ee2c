# Attackers in rarely online districts lower one material's recall (open)

**Found by** the attack suite.

**Symptom**, with 0.2.0. Accuracy stays within its 3 points, but the recall on one pipe material falls by up to 11.

**Cause.** Rarely online sensors get a larger weight, so that their districts are not underrepresented. Attackers there get it too.

**Attempts.** Caps on that weight and several floors reduced the loss without removing it; see [the attack results](../attack-results.md) and
[the availability weights](../availability-weights.md). [A perfect filter would lose nearly as much](../defenses-beyond-the-rule.md#rarely-online-districts).

**Test**, expected to fail: `test_attackers_in_rarely_online_districts_hide_no_materials_leaks` in `tests/model/test_known_limits.py`.
