# During a stage, a closed alarm hid its sensor's next leak

**Found by** an independent test of the core, with real sensor processes.

**Symptom.** An alarm was closed as `no_leak`, and its sensor then got a staged release that waited for approval. After three quiet nights and five loud ones, `alarms` listed none of the four sampled sensors.

**Cause.** [Staged scores ended no alarm](staged-release-ended-alarms.md), so the loud nights belonged to the closed one. Such a closure reopens only after 30 days.

| Option | Result |
|---|---|
| Reopen a closure after two quiet nights and a new run | It needs a second copy of the alarm rule, and an approval would then give the same leak another ID |
| **Let staged scores end an alarm if later nights start the next one** | The sensor is never without an alarm, and the IDs are those that an approval gives |

**Fix.** `NightEvaluation.append_events` first evaluates the nights as if the release were deployed, and keeps those events up to the last one that is no end.

**Cost.** A sampled sensor's new nights are evaluated twice. A bad staged release can split a lasting leak's alarm in two, or replace it by an `uncertain` one.

**Test.** `test_a_closed_alarm_hides_no_later_one_during_a_stage`.
