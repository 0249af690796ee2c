# A node that was paused with its clocks stayed current

**Found by** an independent test of the fixes to backups and restores.

**Symptom.** After a pause of 74 s in which its clocks stood still, a cloud node marked a list with 57 of 100 leaks as current.

**Cause.** It measured its absence on its own clock alone.

**Fix.** A current node tells a peer that it has missed for 5 s, ahead of any other answer in their session, and that peer catches up. It costs a message, and a needless pass after one link
between cloud nodes was down.

**Test.** `test_a_node_whose_clocks_stopped_learns_of_its_absence_from_its_peers`.
