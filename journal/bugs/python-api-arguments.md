# The Python API failed on ordinary arguments

## Found

An independent test of the clients passed a sample rate from `numpy.load`, which raised `TypeError`, and a mapping with a relative
`signals.recordings`, which was never found.

## Cause

The rate became a cache key, and an array has no hash. The mapping is written to a temporary file, and paths are relative to a
scenario's file.

## Fix

The rate is converted to a Python number, or refused. The path is made absolute first.

## Test

The last two tests of `tests/test_api.py`.
