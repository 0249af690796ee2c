# `labels list` stopped at 2,000,000 ranges

## Found

An independent test of labels and alarms imported 2,100,000, and got no message about the rest.

## Cause

The default limit was also the highest one.

## Fix

The command reads pages of 500,000 that restart at a sensor, and has no default limit. Neither has `GET /v1/labels`.

## Cost

An import during the listing may show for later sensors only.

## Test

`test_the_list_is_complete_across_pages` in `tests/field/test_label_limits.py`.
