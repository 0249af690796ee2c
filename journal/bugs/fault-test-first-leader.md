# A fault test failed under load with the default network

**Found by** one failure among 30 tests, which passed when it was repeated.

**Symptom.** With a width of 6, all 33 fault tests passed in seven runs on a loaded machine. With the default width of 32, and four tests at once on four
busy cores, `test_one_failed_node_changes_no_mask[cloud:leader-pause]` failed. Its masks and votes were right.

**Cause.** The test expected its first fault to strike cloud-0. But the leader prepares each round on its event loop, which takes 0.25 s of
processor time with the default network. With a quarter of a core it was silent for over 0.75 s, and cloud-1 replaced it before round 1, as documented.
The first failure left no log, so its cause is inferred from this one.

**Fix.** The test reads the elections from the nodes' logs. The fault must strike a node that has led in that round, and another node must be elected
afterwards. That a healthy leader stays is tested on a simulated clock.

The first attempt took the last leader before the fault's record, and failed in CI. That record is written after the kill and the disk's copy,
and a killed leader is replaced within milliseconds.

**Cost.** None. A cloud node that gets under a third of a core can still cause a needless election in each round.

**Test.** That test, and `test_default_network_commits_the_same_masks_under_faults`.
