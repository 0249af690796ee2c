# The label limits counted stored rows

## Found

An independent test of labels and alarms and one at size. At 4,096 ranges of a sensor, or 10,000,000 in all, even a withdrawal was
refused. Conversely, short ranges inside a long one left up to 8,191 in force, and the sensor silently dropped the oldest.

## Cause

The cloud counted the held rows plus the changes, and the sensor the resolved ranges.

## Fix

Both count the ranges in force. The limit per sensor is now 8,192, which covers all that 0.2.0 could store. An import that adds no
range passes even above the total limit.

## Cost

From 5,000,000 stored rows on, an import that adds ranges resolves the whole table in the leader.

## Test

`test_ranges_can_be_withdrawn_corrected_and_merged_at_a_limit` and `test_the_parts_of_a_split_range_count_toward_a_limit` in
`tests/field/test_label_limits.py`.
