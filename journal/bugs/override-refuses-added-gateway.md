# No command recovered the log if gateways were lost that the backup lacked

**Found by** an independent test of the operator's tools.

**Symptom.** The restore needed 3 of 5 gateways, and the override that should complete it answered that gateways 3 and 4 were not enrolled.

**Cause.** The ballot counted the witnesses of the lost entries, but its command was validated against the backup's topology.

**Fix.** In a restore, the override revokes those of its gateways that are still enrolled after the revocation list is applied. That list also has the added
gateways, so they stay as revoked records, and a mistyped name is still refused. It costs nothing.

**Test.** `test_override_restores_although_the_backup_lacks_the_lost_gateways`.
