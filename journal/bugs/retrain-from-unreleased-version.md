# `retrain` started from a version that was never released

**Found by** an independent test that recorded clients' requests; the test of the operator's tools had suspected it.

**Symptom.** Given while a release was computed, it started from that version, although the gate then withheld it or nobody approved it.

**Cause.** Any release job counted as the latest release. Only a rollback's is certain to be deployed.

**Fix.** The API answers 503 with `is_pending` until the verdict, and the client waits. If the computation fails, the schedule starts from the deployed release.

**Cost.** `retrain` can wait for one computation.

**Test.** `test_retrain_waits_for_the_verdict_and_never_starts_from_an_unreleased_version`.
