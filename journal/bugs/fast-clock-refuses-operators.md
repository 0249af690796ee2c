# One cloud node's wrong date locked out every operator

## Found

An independent test of the rounds set a follower's clock six years ahead. Every command then failed with "the credential expired".

## Cause

The node judged the expiry by its own clock, and the client took its refusal as final.

## Fix

A node refuses only if the gateways' median time has passed the expiry too, or if it hears no gateway. The median alone would let one lying
gateway lock out an override. The client tries the other nodes, and reports the expiry once all that answer agree.

## Test

`test_cloud_nodes_whose_dates_are_past_the_expiry_lock_out_no_operator`.
