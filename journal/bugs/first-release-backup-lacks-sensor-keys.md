# Gateways lacked their sensors' keys after the restore of a backup of 0.1.0

## Found

An independent test of the restore replaced the leading cloud node after the upgrade, and restored a backup of 0.1.0. `status` stayed `degraded`, and `sensors bundle` did not help.

## Cause

The new bundle has no copy of the sealed keys, and that backup lacks the gateways' public keys, for which the authority seals them.

## Fix

The restore records the public key of each connected gateway that lacks sealed keys. The command then supplies them.

A second independent test kept a gateway down during the restore, and `sensors bundle` again did nothing for it. The registry and the list of missing keys now take such a
gateway's public key from its session. Committing that key was rejected, since it needs another kind of entry that no operator has asked for.

## Cost

A gateway that is down during the restore needs a leader with the copy, or any `sensors bundle` once it has returned, which `status` advises.

## Test

`test_backup_of_an_earlier_release_gets_its_sensor_keys_through_replaced_cloud_nodes` and `test_gateway_that_was_down_during_the_restore_gets_its_sensor_keys`.
