# A lagging cloud node lost new sensors' statuses

## Found

An independent check of recorded requests cut a follower from its peers during an enrollment. Afterwards it listed the new sensors
as silent.

## Cause

It discarded rows that its old registry did not know, and still confirmed the report.

## Fix

A report with such a row gets the receipt that asks for it again.

## Cost

The gateway repeats that batch each second until both have the same registry.

## Test

`test_a_node_that_lags_during_an_enrollment_gets_the_new_sensors_status` in `tests/field/test_cloud_time.py`.
