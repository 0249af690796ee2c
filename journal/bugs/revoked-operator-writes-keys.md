# A revoked administrator's open request stored pair keys

**Found by** an independent review of the code, and shown on real processes.

**Symptom.** `POST /v1/pair-keys` committed if its headers came before `operators revoke` and its body after.

**Cause.** The credential was checked once, before the body. Commands and recoveries check it again when they build their entry; this route did not.

**Fix.** It does now, and answers 403. It costs nothing.

**Test.** `test_pair_keys_of_an_operator_who_is_revoked_during_the_request_are_refused`.
