# Each interrupted restore used a range of indexes

**Found by** the check of the promises on separate machines, whose restored logs began two ranges later, not one.

**Symptom.** After three attempts whose header reached one gateway, the fourth began at 4 · 2²⁴.

**Cause.** A restore skipped 2²³ indexes above the highest header, since a lost log may have continued from it. That included the header of its own earlier attempt, so the authority had to sign the next number.

**Fix.** Only its own ballot can commit a restore. If that ballot's process still runs, has promised the new ballot, and has not committed the entry, no log has followed it. The nodes then accept its index again,
and the authority returns the same certificate. After a restart of any cloud node, the boot IDs differ, so the next range is still used.

| Model | Result |
|---|---|
| The new rule, 5 headers | No violation in 13.4 million states, nor in the other configurations |
| Any restore's index may be used again | An index is committed twice with an old authority (1,282 states) |

**Tests.** `test_interrupted_restores_use_no_index_range_unless_a_cloud_node_restarts`, the two tests after it, and `WITHOUT_RUNNING_PROPOSER` in `spec/restore.pml`.
