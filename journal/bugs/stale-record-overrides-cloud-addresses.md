# A node ignored `cloud_addresses` once a cloud node had been replaced

**Found by** an independent test of the operator's commands.

**Symptom.** A node that was down while a cloud node moved dialed the old address forever, although its `node.toml` had the new one. Two running cloud
nodes never met, and a gateway never returned.

**Cause.** The configured address counted as generation 0, so any record of a key rotation in the node's own old state displaced it.

**Fix.** Neither source can be known to be the newer, so the dialer tries both in turn. The certificate decides who answered.

**Cost.** While the two differ, a reconnection can take one more attempt.

**Test.** `test_configured_address_is_dialed_in_turn_with_a_learned_one`.
