# A faint leak stayed hidden after a failed repair

**Found by** an independent test of daily dispatch.

**Symptom.** With a threshold of −2, a leak that scored between it and 0 was still closed 11 nights after its repair, and one night had `no_leak`.
With clips from 23:00 and `--repaired yesterday`, a loud night counted as before the repair, and got `no_leak` too.

**Cause.** Closures compared a night with 0, while alarms start above the rule's threshold. They dated a night by its first clip.

**Fix.** A night is loud above the lower of 0 and the threshold, and follows a repair if any of its clips does ([design](../closure-rules.md)).

A rollout's provisional rule is stricter, so the nights that had raised an alarm could seem quiet again. Closures therefore use the derived rule during a rollout.

**Test.** `tests/dispatch/test_closure_rules.py`; for the rollout, `test_a_leak_above_a_negative_threshold_reopens_and_gets_no_no_leak_label`.
