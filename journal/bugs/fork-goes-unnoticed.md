# A forked cloud node was listed as up, and answered reads

## Found

An independent test forked the log with many wiped disks. When the node with the original entry returned, `status` showed it `up`,
and its `audit` differed from the others'.

## Cause

Catch-up and the read barrier compared indexes, never hashes.

## Fix

Each node compares its peers' last entries with its own log, and tells them of a contradiction. `status` names the nodes and the
remedy, and a node that contradicts its leader refuses reads. No node discards a committed entry by itself. A fork still needs
[faults beyond the tolerance](wiped-witness-forks-log.md).

## Test

`test_fork_beyond_the_tolerance_is_reported_and_its_minority_refuses_reads`.
