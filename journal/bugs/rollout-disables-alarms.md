# A rollout disabled the alarm rule

**Found by** the independent checker, which was then taught to excuse it, and by a study of the alarms' root causes.

**Symptom.** After any release in a large fleet, no leak alarm started until 80% of the sensors had reported with it, however long that took.

**Cause.** The rule of a rollout had the highest possible threshold.

**Fix.** A [provisional rule](../rollout-rule.md) starts the alarms of loud leaks, and the wait of fainter ones ends within two longest sleeps. The checker no longer excuses a missing leak during a rollout.

**Tests.** `test_a_loud_leak_alarms_on_its_third_night_during_a_rollout` and `test_a_faint_leak_alarms_within_two_longest_sleeps`.
