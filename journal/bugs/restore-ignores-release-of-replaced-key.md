# A restore ignored the fleet's release after a cloud key was replaced

## Found

By one of 25,000 deterministic schedules. A cloud key was replaced, and all cloud disks were lost before the gateways had the
release's new certificate. The backup had no release. The restored log then had none either, while the gateways served one that
sensors with the new key set refused.

## Cause

The leader adopted the fleet's release only with a certificate of the current key set, because a replaced key may be stolen.

## Fix

An older certificate also counts if one of its two signers still has that key, or if 60% of the gateways offer the same release. A
thief of replaced keys has neither.

## Test

`test_release_certified_before_a_cloud_replacement_is_adopted_on_evidence`, and
`test_release_signed_with_two_replaced_keys_is_not_adopted`.
