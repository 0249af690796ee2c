# The C export's votes differed in a cluster that 0.1.0 created

## Found

The project's own comparison of the exports, which the documents then stated as a limit.

## Cause

Such a cluster whitens each version anew, from the calibration clips. The export holds the matrices of one version, and has no
code to fit others.

## Fix

The export of such a model holds the 32 calibration clips in place of the matrices, and the firmware fits each matrix in turn. One-sided Jacobi rotations
need one matrix of RAM, where a Newton-Schulz iteration needs three. For a 3-bit network, a vote then takes 55 kB of RAM and 305 million instructions on a
Cortex-M4F, instead of 34 kB and 37 million. Other models compile none of it.

Fixing the whitening at the upgrade instead would change a running cluster's settings, and every sensor's enrollment.

## Test

`test_vote_on_a_later_version_matches_in_a_cluster_without_fixed_whitening`.
