# A reinstatement left an alarm ended, gave it a new ID, or escalated it

**Found by** an independent test of daily dispatch, and one of the core.

**Symptom.** After `sensors revoke` and `reinstate`, an alarm whose last three nights were not all loud stayed ended. One of over 16 nights came back
as a second alarm. One that was closed as `no_leak` got `escalated`. While the sensor was revoked, an assigned alarm was not listed, and `--outcome
leak` omitted its last night. A closed silence came back under a new ID.

**Cause.** A revocation was a real end, after which the start rule applied. Escalation tested for any later event. The list filtered revoked sensors.

**Fix.** A revocation only suspends an alarm. The reinstatement appends the earlier state without an evaluation, closures ignore the suspension, and
the list keeps the alarm with the note `sensor revoked`. Escalation needs the state `uncertain` at the closure. An alarm that 0.4.0 left ended, and
whose sensor has had a night since, stays ended.

**Test.** `tests/field/test_alarm_checkpoints.py` and `tests/dispatch/test_closure_rules.py`.
