# `status --wait` succeeded while a cloud node caught up

**Symptom.** With one load balancer as every cloud node's `client_address`, the command succeeded while a wiped node still caught up. An operator could then stop a second node.

**Cause.** It took any answer at a node's address for that node's, and ignored the leader's `catching_up`.

**Fix.** It collects the answers by the node that gave them, with up to eight requests per address, and also needs the leader's state of each node. A node that never answers is named with its address.

**Test.** `test_wait_needs_each_nodes_own_answer_behind_a_load_balancer`.
