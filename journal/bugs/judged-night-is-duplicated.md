# A night that was judged before its step was measured counted twice

## Found

An independent test of sensors over many nights stopped the clock of a real `--once` sensor for 25 hours. Two leak nights followed, with clips at 21:00
and 22:00, and raised an alarm. They raised none if the clock kept running.

## Cause

The first night after the cut had ended at its first scan, so it was judged before the wake measured its offset. The step then moved the stored copy of the judged
night along with the earlier ones, into the gap, while its clips kept their date.

## Fix

The stored night moves only if clips have moved to that index too.

## Test

`judged_before_its_step` in `tests/field/test_clock_resets.py`.
