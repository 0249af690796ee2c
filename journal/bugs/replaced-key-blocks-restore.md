# A replaced cloud key could block a restore

## Found

The review of an earlier fix: a lying gateway shows a header that a stolen key signed, which was replaced after the backup. The restore waited for
that header's witnesses, which need not exist.

## Cause

The header may be true, and the lie be another gateway's claim that the key was replaced. The model refuted ignoring its witnesses always.

## Fix

They are ignored once a quorum of the witnesses shows a later key set without that key. Such a quorum has an honest member, and refuses every header of that key.

## Test

`test_header_of_a_key_that_was_replaced_after_the_backup_cannot_block_the_restore`, and
`test_gateway_that_lies_about_the_keys_cannot_hide_the_witnesses_of_a_true_header`.
