# The dashboard and the report showed figures that were not true

## Found

An independent test in a browser, as a new user, found these. Before the first release the page gave an all-clear. The report
showed a rollout of 0% in each district beside 100% overall, and called a run on recordings the built-in scenario. Hourly radio
use fell silently at a gateway's restart, and after revocations its mean exceeded its maximum.

A district without a report showed 0% and no delivered labels, and too few districts were said to lack one. A district with one
kind of label showed no false positives, or in the report an accuracy that was only its specificity. The page and `rounds` gave a
version different accuracies, long IDs were cut to the same text, and three failures had no cause or a wrong one.

## Cause

Most views treated a missing value as 0. The cloud learns of a sensor's release only at its next wake, which a run does not have.
The radio mean divided revoked sensors' traffic among the active ones. A standby counted as having reported for its district,
although it has rows only of sensors that failed over; that could also have listed the whole district as silent.

## Fix

Unknown values are `n/a`, and a district counts as reported through its first enrolled gateway. Gateways say whether their radio
count covers an hour, and how many sensors it includes. The report takes the rollout from the sensors' own records.

The version table shows what `rounds` shows, and says on which clips. The district table has recall and false positives. IDs wrap.
A script fetches each download, so that it can show the reason of a failure.

## Cost

Two more fields in a gateway's radio report. `labels status` has one more column, and `summary.json` one more key.

## Test

`tests/cloud/dashboard/test_large_fleet.py`, `tests/cloud/dashboard/test_report.py`, `tests/field/test_unreported_districts.py`
and `tests/gateway/test_radio_meter.py`.
