# A schedule's radio seconds depended on the order of the rows

**Found by** an unrecorded check; this entry was written from the commit, 8a4f6e51. No release has the bug.

**Cause.** The order of a history's rows varies between runs, and so did the last digits of their floating-point sum.

**Fix.** The mean is rounded to nine decimals.

**Test.** `test_the_table_accounts_for_all_hours_and_radio_seconds_and_changes_no_result` compares two runs. Without the fix, it would fail only by chance.
