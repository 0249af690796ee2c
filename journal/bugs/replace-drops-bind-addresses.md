# Moving one address of a node dropped all its bind addresses

**Found by** an independent test of the operator's commands.

**Symptom.** After `nodes replace --address`, the node had no metrics endpoint, or could not bind its API, and its old key was already refused.

**Cause.** The earlier bind addresses were kept only if both advertised addresses were.

**Fix.** Each stays while its own advertised address does, and a wildcard also on another host. The command names any that it drops. It costs nothing.

**Test.** `test_bind_address_stays_unless_its_advertised_address_changes`.
