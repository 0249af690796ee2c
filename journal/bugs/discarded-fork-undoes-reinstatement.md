# The list of a discarded fork revoked a reinstated sensor again

## Found

An independent test of the fix in restore-trusts-another-lineage.md revoked a sensor in a log that had started again, restored a backup, and reinstated the sensor.
A later restore with an override revoked it again, although its backup had the reinstatement. Before that fix it stayed active.

## Cause

Gateways keep the lists of other lineages, and every partial restore applied them.

## Fix

A restore records the other lineages whose lists it has seen, in the state and in its own list. Later restores ignore those. Deleting them on the gateways was rejected:
a gateway cannot tell which log is the true one.

The first fix ignored a whole lineage. Another independent test restored the fork's backup and revoked a sensor there, and a third restore lost that revocation.
Each lineage is now recorded with the index of the examined list, and later lists still count.

## Cost

Up to 16 lineages of 8 bytes in each list, each with an index. A fork's list that only an absent gateway holds is still applied once, by a later partial restore.

## Test

`test_list_of_a_discarded_fork_undoes_no_later_reinstatement`, `test_later_list_of_a_discarded_fork_adds_its_revocations`.
