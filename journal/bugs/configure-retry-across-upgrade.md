# A repeated `configure` was refused after an upgrade

**Found by** an independent test.

**Symptom.** `configure --command-id` that 0.3.0 had committed was refused as another command when it was repeated on 0.4.0.

**Cause.** The digest covers the command's encoding, which has a null for every option. Each option that a release adds changes it.

**Fix.** Two `configure` commands are compared by their audited arguments, which hold every option that was set. Omitting the nulls would have changed the digests of 0.4.0 in turn.

**Test.** `test_a_configure_command_of_0_3_0_can_be_repeated_with_its_id`.
