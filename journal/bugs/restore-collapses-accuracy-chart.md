# A restore after disk loss collapsed the dashboard's accuracy chart

## Found

An independent test of the restore read the dashboard afterwards. All 17 rounds since the restore were drawn at one x coordinate.

## Cause

The x axis is the version number, and it spanned the 524,288 numbers that the restore had skipped.

## Fix

The chart starts after the last gap of over 1,000 version numbers. The table of versions and `maskvote rounds` still list the earlier ones.

## Test

`test_chart_separates_the_versions_after_a_restore`.
