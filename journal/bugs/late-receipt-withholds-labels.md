# A late receipt withheld a sensor's labels

## Found

By the test that compares a cluster's masks with those of the in-process runner, once, on a loaded machine. One sensor got no
labels at its first wake, and so did not vote.

## Cause

A gateway delivers labels only while its readings of the cloud clocks agree. It took the time in a status receipt as current,
however long the receipt had travelled. The simulator skipped ten minutes while one was in flight; a paused gateway or a congested
line does the same.

## Fix

A receipt that arrives over 60 s after its report is not used as a reading. The next report renews it.

## Test

`test_receipt_that_took_minutes_does_not_withhold_labels`.
