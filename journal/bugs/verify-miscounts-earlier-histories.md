# `verify` would have called the rounds of 0.4.0 miscounted

**Found by** an unrecorded check; this entry was written from the commit, 092f72b8. No release has the bug.

**Cause.** `verify` recomputes each round, and the [threshold's arithmetic](threshold-capture.md) had changed while the history's format had not.

**Fix.** Histories have format 3. An earlier one is refused, with the advice to verify it with the release that wrote it.

**Test.** `test_history_of_0_4_0_is_refused_with_advice`, which a later review added. It fails without the fix.
