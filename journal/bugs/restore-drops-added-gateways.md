# A restore dropped the gateways that were added after the backup

**Found by** an independent test of the restore.

**Symptom.** If the fleet had moved to new gateways, the restore succeeded and left no quorum, and no command could repair that. A later `nodes add` with other
addresses enrolled the dropped gateway's bundle, which bound the old ones. A gateway without a district that was replaced after the backup stayed without its wrapping key.

**Cause.** The restore kept an added gateway only if it had been revoked or replaced, so that `nodes add` could be repeated. That command trusted any bundle of the
next number. The list of missing keys had only pair keys.

**Fix.** The restore keeps every gateway of the revocation list. `nodes add` refuses a confirmed bundle with other addresses, and a missing wrapping key is requested too.

**Cost.** Repeating `nodes add` after a restore is refused, since the gateway is enrolled.

**Tests.** `test_added_gateway_stays_enrolled_and_gets_its_wrapping_key`, `test_addition_refuses_a_confirmed_bundle_with_other_addresses`.
