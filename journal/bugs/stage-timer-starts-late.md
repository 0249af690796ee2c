# A stage's age counted from the first `status`

**Found by** independent tests of the core and of the operator's tools.

**Symptom.** A stage without reports was `healthy` after 14 longest sleeps, an overdue one was on time again after a failover, and a verdict at partial turnout came two sleeps late.

**Cause.** The timer started when it was first read, and only `status` or a sufficient turnout at the leader read it.

**Fix.** Every cloud node's periodic check starts it.

**Test.** `test_stage_becomes_overdue_although_no_one_has_asked_for_the_status`.
