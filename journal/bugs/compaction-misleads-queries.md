# After compaction, `votes` and `districts list` gave wrong answers

## Found

An independent test at size and age saw a `late` vote turn into `none`, which says that there was no vote. A reading of the code
suggested the second case, and a test confirmed it.

## Cause

A vote's outcome is in a later entry than its round, and the query took its absence for proof. `districts list` showed the newest
round that it found, which after a long pause was an older one.

## Fix

`votes` answers `unknown` for an uncounted round once any later entry is gone, whether compacted, discarded by a restore or damaged
everywhere. Compaction keeps the entry of the latest round.

## Cost

Old rounds in which a sensor did not vote show `unknown` too. Each long pause keeps one more entry.

## Test

The last two tests of `tests/cloud/test_version_archive.py`.
