# `simulate` deleted a real cluster's root key

## Found

An independent test of the clients ran `simulate resolved-scenario.toml -o .` beside a `cluster/` from `init`. The command exited
with 0, and the root key and fleet secret were gone.

## Cause

The first line of `resolved-scenario.toml` was the only evidence that the other outputs came from a run, and users copy that file.

## Fix

A run puts a marker file into each of the three subdirectories that it creates, and deletes only marked ones. It deletes
the result files only beside a marked subdirectory. All checks precede the first deletion, and the marker goes last, so an
interrupted deletion can be repeated. One marker at the top would not have covered a real cluster that replaced a run's
`cluster/`.

The other commands that delete remove only a directory or process ID file that the same invocation created.

## Cost

A run's directory from an earlier release has no markers, and is refused until its owner deletes it.

## Test

`tests/simulation/test_output_directory.py`.
