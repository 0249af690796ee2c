# The silence of a sensor of 0.3.0 was blamed on its recorder

**Found by** an independent test of the operator's tools.

**Symptom.** Three days after the cloud's upgrade, each sensor that still ran 0.3.0 was `silent`, with "no recent recordings", which sends a crew to a working recorder.

**Cause.** It sends no reports, and the silence rule had no cause for that.

**Options.** The first test of this bug expected no alarm. But such a sensor can raise no leak alarm, so hiding it would hide a site that nobody monitors.
Its fetch also equals that of a newer sensor whose recorder has never worked, or whose gateways withhold its reports, and both must be `silent`. The device status cannot tell them apart, since it is optional.

**Fix.** A sensor that has never sent a report gets the cause `no_reports`, whose note names both possibilities. Its first scored night ends the silence.
A sensor whose migrated nights 0.4.0 has already derived keeps the earlier note until its next derivation.

**Test.** `test_the_silence_of_a_sensor_of_0_3_0_names_its_cause_until_its_upgrade`, which replaces the test that expected no alarm.
