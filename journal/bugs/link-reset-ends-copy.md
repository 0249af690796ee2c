# A link reset ended a node's copy of the reports

**Found by** an independent test of the system's limits.

**Symptom.** A node with an empty disk lost both peer links for 2 s. It then listed 24 of 500 leaks as current, and as the leader wrote a backup with 11,251 of 200,000
records, with exit status 0.

**Cause.** The copy counted as complete if all exchanges were, which is true of none. The result was never reset, not even by a pause of days.

**Fix.** A node needs a complete pass over a peer's tables, and stores that its copy is incomplete until then ([design](../catching-up.md)). A backup first pulls what the
live peers have, and fails if it meets a damaged row, which it used to omit. It costs four new messages between cloud nodes, and two copying nodes list no alarms while
the only complete one is down.

**Tests.** `test_losing_both_peers_does_not_end_a_copy`, `test_two_incomplete_copies_are_no_evidence_for_each_other`,
`test_a_resumed_node_derives_nothing_until_it_has_caught_up`, `test_a_backup_fails_if_it_meets_a_damaged_row`, and the simulation's mutant `complete_copy_without_peers`.
