# A repeated command advised installing outdated bundles

## Found

An independent test of the restore suspected it from the code. `sensors rotate`, repeated with its ID and the output directory of another command, exited with 0
and named that directory, whose keys were the old ones.

## Cause

Any `index.csv` counted as the result of the first run.

## Fix

The command writes the current bundles to a temporary directory, and compares them. Three messages from the same tests were corrected too: a command says when it waits for
the authority's lock, `operators issue` says when it only finished an earlier attempt, and a round without any invited sensor no longer blames the labels.

## Test

The repeated rotation in `tests/cli/test_operator_commands.py`, and `test_round_without_an_invited_sensor_does_not_blame_the_labels`.
