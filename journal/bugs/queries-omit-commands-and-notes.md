# `audit` and `rounds` omitted facts silently

## Found

A reading of the code suggested both, and tests confirmed them.

## Cause

`audit` skipped a command whose entry was damaged on every reachable node. `rounds` showed why a release was withheld only for
versions that a round had created, not for one that `configure` or `restore` had.

## Fix

`audit` lists such a command with its index, its ID and the action `damaged`. Every version has its note.

## Cost

That audit row has no time and no version, so both fields may be null.

## Test

`tests/cloud/test_queries.py`.
