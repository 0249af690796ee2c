# `init` refused a manifest for a row that it does not use

## Found

An independent test of the clients gave `init` a manifest that `simulate` accepts. It was refused for the empty label of a `train`
row.

## Cause

All labels were parsed before the `validation` rows were selected.

## Fix

Only the selected rows' labels are parsed.

## Test

`test_trusted_clips_need_no_label_in_a_train_row` in `tests/recordings/test_manifests.py`.
