# An override restored the backup of an earlier attempt

## Found

An independent test of the upgrade suspected it from the code, and a test in simulated time reproduced it. A restore times out, the operator tries a newer backup, and
one cloud node does not get that request. An override through that node restored the older file.

## Cause

Each node retained the last backup that it was sent itself.

## Fix

A node that is given a backup tells its peers, which drop any other. The override then stalls there, and the client goes on to the next node. A node that was cut off
from both the operator and its peers at that time still has the older one; the command prints the version that it continues from.

## Test

`test_override_restores_the_backup_of_the_last_attempt` requires that stall, and the commit at the next node. On real processes,
`test_first_override_restores_the_backup_that_only_another_node_was_given` requires the first command to succeed.
