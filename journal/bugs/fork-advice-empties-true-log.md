# The advice for a fork emptied the only true log

## Found

An independent test of the restore wiped two cloud disks and the gateways' while the third node was down. The two committed from the genesis. When the third
returned, a restore said that nothing was lost, and `status` advised emptying the node that differed, which alone had the history.

## Cause

The advice assumed that the majority is right, and the restore looked only at its own node's log.

## Fix

`status` advises keeping the branch of a node whose disk was never lost. A restore names the fork if the log serves, and so does a delayed round's status. The operator still chooses, since no node knows which disks were lost.

## Test

`test_restore_names_a_fork_between_the_cloud_nodes`.
