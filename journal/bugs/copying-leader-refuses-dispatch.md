# A leader that was still copying refused every dispatch command

**Found by** an independent test of the system's limits.

**Symptom.** A node with an empty disk won an election. `alarms acknowledge` then timed out for over 125 s at 200,000 sensors, while `status` was healthy.

**Cause.** The election knows only the log, and nothing told the other nodes that the leader lacked the reports.

**Fix.** Nodes announce the state of their copies. A current follower takes over from an outdated leader after 1 to 4 s, as it does for an operator who cannot reach the
leader, and `status` shows the node as `catching_up`. It costs one more election, and leaves the consensus code unchanged.

**Tests.** `test_a_current_node_replaces_a_leader_that_copies`.
