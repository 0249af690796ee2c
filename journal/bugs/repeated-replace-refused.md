# Repeating a committed `nodes replace` was refused

**Found by** an independent test of the operator's tools.

**Symptom.** With the same `--command-id`, the replacement of a cloud node exited with 2 once another cloud node had been replaced.

**Cause.** A retry sends the current key set, which the command's digest covers.

**Fix.** Two enrollments are the same if their audited arguments are: node, generation, addresses and public key. Leaving the key set out of
the digest would have refused the repetition of commands that 0.2.0 stored. It costs nothing.

**Test.** `test_replacement_is_repeatable_after_that_of_another_cloud_node`.
