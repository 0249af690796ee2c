# A sensor with a constant score is listed as `silent`

**Found by** an independent test of the sensors and gateways, from reading, and shown on real processes.

**Symptom.** A running sensor recorded a steady sound at 01:00 UTC every night. Four days after its last 16 nights had one score bin, `alarms` listed it as `silent`,
with "no recent recordings", and `evaluate` no longer counted it as reporting. A sensor with a varying sound, and one with `--once`, were not listed.

**Cause.** `FieldState.build_status` omits a status that equals the last one of the session. A status has the latest night's age, not its index, so it is the same every day
if the bins are, and no wake falls between midnight and the night's first clip. The gateway keeps the old night.

**Fix.** The comparison includes the latest night's index. Such a sensor now sends a status per night, like any other.

**Test.** `test_each_new_night_has_a_status_in_the_same_session` fails without it for constant scores.
