# Open: the C export's votes differ in a cluster that 0.1.0 created

## Found

The project's own comparison of the exports, which the documents then stated as a limit.

## Cause

Such a cluster whitens each version anew, from the calibration clips. The export holds the matrices of one version, and has no
code to fit others.

## Fix

None yet. Fixing the whitening at the upgrade would change a running cluster's settings and every sensor's enrollment. Fitting on
the device needs the calibration clips and a matrix factorization in the firmware. Scores are not affected.

## Test

`test_vote_on_a_later_version_matches_in_a_cluster_without_fixed_whitening` in `tests/export/test_c_vote.py` is expected to fail.
