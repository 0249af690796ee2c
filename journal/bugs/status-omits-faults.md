# Sensors of 0.3.0 count as silent (open)

**Found by** independent tests of the core and of the operator's tools. No fix has been tried yet.

| Symptom | Cause | Test, expected to fail |
|---|---|---|
| Three days after the upgrade, each sensor that still runs 0.3.0 is `silent`, with "no recent recordings" | It sends no nights, and the silence rule does not know why | `test_a_sensor_of_0_3_0_that_makes_contact_is_not_silent` |
