# Revocations were lost with the cloud's disks

**Found by** the developers, who had left it as a caveat in the manual. An independent test of the operator's tools first ran it.

**Symptom.** After `restore --after-disk-loss`, every key that was revoked or replaced since the backup worked again. A revoked first
administrator could run that restore, and then command the cluster.

**Cause.** Only the log knew of revocations, and a backup is older than the log.

**Fix.** After each command that changes a credential, the cloud signs a revocation list: the operators, the gateways' records, and each sensor's
revocation and key generation. Every gateway stores the latest. The API acknowledges the command once 60% of the gateways have it, or all connected ones
if the command has cost the quorum. A restore asks each gateway for its list just before it asks for its promise, on the same session, so its quorum
includes a holder. It applies the latest list to the backup, and refuses a caller that the list revokes, whatever the backup says.

| Option | Why not |
|---|---|
| Log the commands, and have the operator repeat them | The old keys work meanwhile, and the logs may be lost with the disks |
| Put the list into the witnessed header | Every entry would carry or name it, also through the relay, and the stored header's format would change |
| Refuse all that the root key has not confirmed since | 200,000 sensors would stop until someone had rebuilt the list from memory |
| Each gateway reports only its own districts | A lost or lying gateway would then decide those sensors' revocations |

A list counts if its signer is in the newest key set. A cloud key that was replaced a moment before the loss has signed the true list, so one that most
gateways hold counts too.

**Cost.** Such a command takes one more round trip and sync at the gateways. `nodes revoke`, `nodes replace` and `sensors rotate` must no longer be
repeated after a restore. The new keys' pair keys are not in the list, so the restore uploads them if it has the authority, or else `sensors bundle` does; until then a replaced gateway uses those on its disk.

**Limit.** While a change of the witnesses is itself unacknowledged, the restore's quorum may miss the holders of the previous list.

**With an override,** the survivors may lack the last lists, and no other copy exists. The first version still printed that revocations were kept, as an
independent test of this fix showed. Such a restore now refuses every operator but its caller, and tells the operator to check the sensors and nodes.

**Tests.** `tests/cloud/test_restored_revocations.py`; `REVOCATIONS` in `spec/restore.pml`.
