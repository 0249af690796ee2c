# A node that its peers did not hear refused `alarms`

**Found by** the independent checker, with a one-way cut.

**Symptom.** A cloud node that heard its peers, but was not heard, answered `alarms` with 503 and derived nothing for 5 s at a time. With both directions cut it always answered.

**Cause.** Each new session brought a [notice of its absence](suspended-node-stays-current.md). That is meant for a node whose clocks have stopped, so it waited 5 s for its peers each time.

**Wrong guess.** We first thought that it yielded to the peers for as long as it heard them, and made them confirm each request. But a peer counts as live only if it hears this node too, and the script still failed.

**Fix.** A notice starts the wait only if the node has not missed that peer by its own clock, or has just resumed.

**Test.** `test_a_node_that_its_peers_do_not_hear_derives_alarms_and_is_not_current`.
