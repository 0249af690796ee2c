# `verify` reported broken promises for two correct runs

## Found

An independent test of the clients ran `verify runs` after two simulations.

## Cause

All history files below the directory were read as one run's.

## Fix

A directory with more than one run's start is refused, with their paths.

## Test

`tests/simulation/history/test_loading.py`.
