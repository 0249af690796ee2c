# The order of a manifest's rows changed the model

## Found

An independent test of the clients listed some clips under two spellings, and reversed the rows.

## Cause

The first spelling of a file was kept, and the clips were then sorted by spelling.

## Fix

Repetitions are found in the sorted order, so the smallest spelling is kept.

## Test

`test_the_same_spelling_of_a_repeated_clip_is_kept_in_any_row_order` in `tests/simulation/test_recorded_fleet.py`.
