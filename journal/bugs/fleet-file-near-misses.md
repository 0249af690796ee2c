# Near misses in a fleet file were accepted silently

## Found

An independent test of the clients saw `Zone 7` and `Zone 07` become two districts, and gateway columns named `primary` and
`standby` have no effect.

## Cause

Leading zeros were removed only at the start of a name. Any unknown column was ignored, also one that stood for an absent optional
column.

## Fix

Zeros are removed before a name's numbers, but not before later groups of one, so `1.01` and `1.1` stay distinct. In every table,
an unused title is refused if it resembles an absent optional column, or is its first word.

## Test

The last two tests of `tests/provisioning/test_fleet_files.py`.
