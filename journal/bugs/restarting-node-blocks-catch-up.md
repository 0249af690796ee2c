# A node that ended during each start kept the other two from catching up

**Found by** an independent test of the fixes to backups and restores.

**Symptom.** While one cloud node was killed at each start and restarted after 2 s, the two healthy ones listed no alarm after their own restart, and wrote no backup.

**Cause.** They awaited the third node for 15 s after each of its sessions. This came with the rule for catching up, and no release had it.

**Fix.** Only the disconnection of a current node starts that time again.

**Test.** `test_a_node_that_ends_during_each_start_blocks_no_other`.
