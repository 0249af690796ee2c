# Test clips that were spliced from training clips were scored

## Found

The project's own benchmark of copies found only 63% of the clips that join half of a training clip to half of another, in the
worst family. The rest could inflate the reported accuracy.

## Cause

A fingerprint whitens each second as a whole. Across a splice, the other half's spectrum changes that filter, and with it the
codes.

## Fix

A test clip is also fingerprinted in windows of 0.5 s, every 0.25 s, of which some contain no splice. On seed 1, the worst
family's share rose from 55 to 96%; windows of 0.4 and 0.33 s gave 91 and 90%. On seed 911 it is 97%, and no unrelated clip
matches (`python -m benchmarks.recordings.copies 911`).

## Cost

Three times the samples are transformed for each test clip. A piece shorter than about 0.5 s is still often missed.

## Test

`test_half_of_a_clip_matches_after_a_splice_to_another` in `tests/recordings/test_fingerprints.py`.
