# The clip scan listed a link twice, and broke its log on a name

## Found

An independent test of gateways and sensors. A link that appeared after `labels.csv` had named it counted twice. An unreadable
file whose name is not UTF-8 printed a traceback in place of a JSON line.

## Cause

The labelled paths were resolved only when that file changed. The JSON encoder refuses surrogates.

## Fix

Each scan resolves the labelled paths that it has not listed. Log messages escape such bytes.

## Cost

None measured.

## Test

`test_a_link_that_appears_after_its_label_is_listed_once` and `test_a_name_that_is_not_utf_8_is_logged_as_json` in
`tests/sensor/test_local_clips.py`.
