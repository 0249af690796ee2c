# `retrain` in a schedule's last round did not wait for sleeping sensors

**Found by** an independent test of the operator's tools.

**Symptom.** The first round closed after one period, although the command printed that it waits. Attackers never sleep, so their share of that round grew.

**Cause.** The round waited only if the previous schedule had ended. But a sensor sleeps until the rollout as soon as it has no further invitation.

**Fix.** A round waits whenever the number of remaining rounds rises while sensors may sleep past the old end: in the last round, or with a cohort within the longest sleep of it. That also covers `rollback`,
`restore` and `configure --rounds`.

**Cost.** Those commands then delay training by the longest sleep. The release of a rollback does not wait.

**Test.** `test_round_waits_for_sleeping_sensors_if_a_schedule_is_extended_in_its_last_round`.
