# `maskvote export` failed after the fix for floods

**Found by** the full test suite. No release had this bug.

**Symptom.** Every export ended with an internal error.

**Cause.** The protocol's test vectors run a gateway's sensor service on a fixed state. The service had begun to read the priorities of challenges from that state, which lacked them. Its type is `Any`, so no type check showed it.

**Fix.** The fixed state sends every challenge. The vectors are equal to those from before that change.

**Test.** `test_vectors_are_reproducible`, and the other tests of exports.
