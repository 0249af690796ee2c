# A restore after the loss of all disks enrolled a replaced cloud key

## Found

An independent test of the restore replaced a cloud node after the backup, lost all disks, and restored with an earlier copy of the credential. The old key was enrolled again.

## Cause

Only the gateways' headers and the operator's bundle had the new key set, and a cloud node cannot sign one.

## Fix

If the authority is at hand, `restore` signs the key set with each running cloud node's confirmed certificate that is later than the backup's.
Otherwise no key set with the new key exists, so the cloud node refuses a restore that would enroll an earlier key than that of a running node, and names the remedies.

A second independent test replaced one node twice, and restored with gateway disks from between the replacements. The restore enrolled the gateways' key under the running
node's generation, so the comparison passed. The nodes' generations then exceeded the key set's, and every operator command rejected the registry. That excess now causes the same refusal.

## Cost

Such a restore needs the authority or a current credential. If both are lost for good, stop that node and override it, which enrolls its old key.

## Test

`test_restore_enrolls_a_cloud_key_that_only_its_running_node_has`. Its case `without_the_authority` checks the refusal, and then the remedy.
`test_restore_enrolls_no_replaced_cloud_key_that_old_gateway_disks_have` does so for two replacements.
