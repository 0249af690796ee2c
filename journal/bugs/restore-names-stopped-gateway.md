# A restore calls a stopped gateway refused

**Found by** an intermittent failure of `test_restore_names_a_refused_gateway_and_remedies_that_work`. No release has it.

**Symptom.** After the operator had stopped a replaced gateway's old process, the next restore still advised stopping it. Only the wait reason was wrong.

**Cause.** A gateway that reconnected between two requests stayed in `_gateway_identities`. The next restore checked that identity again, and recorded a refusal.

**Fix.** A refusal is recorded only for a gateway that has had a session during the request. The same identities and replies are discarded as before.

**Failed attempt.** The failure was first taken for a race with the closing session, and the assertion became a wait. An independent review showed that this hid the bug, so the assertion is restored.

**Test.** `test_restore_reports_a_refused_key_only_for_a_gateway_that_presents_it`.
