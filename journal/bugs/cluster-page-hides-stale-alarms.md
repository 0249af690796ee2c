# The cluster page did not say that its alarms were not current

**Found by** an independent test of the clients, by reading.

**Symptom.** A node with a quorum that had yet to derive a reinstatement showed no leak, and no note. On real processes, a wiped node of a fleet of 4 had all alarms by its first page, so only the missing note showed there.

**Cause.** The page tested `status.is_current`, which says only that the log is current. It also ignored the districts whose gateways do not reach the node. `alarms` and the dispatch page show both.

**Fix.** The page has a note for each. Both pages share the second one. There is no cost.

**Test.** `test_the_cluster_page_says_when_a_node_with_a_quorum_lacks_alarms`.
