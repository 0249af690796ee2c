# Labels that a sensor of 0.2.0 dropped counted as delivered

**Found by** a review of the upgrade from 0.2.0.

**Symptom.** Such a sensor keeps the latest 4,096 ranges, and the cloud accepts 8,192. Its cursor advanced, so `labels status` showed all as delivered.
The dropped ranges did not return after a withdrawal either.

**Cause.** Nothing told a gateway how many ranges a sensor holds.

**Fix.** A sensor that asks for no signature has the old limit. If more ranges are in force at its cursor, its gateway reports the cursor 0 to the
cloud, and sends a reset once they fit again.

**Rejected.** Refusing the import: the cloud does not know a sensor's firmware, and 0.2.0 could store up to 8,191 ranges. Withholding the delivery: corrections
and the newest labels would not arrive.

**Cost.** A gateway resolves the rows of such a sensor at each fetch if it has over 2,048.

**Test.** `test_ranges_that_a_sensor_of_0_2_0_drops_never_count_as_delivered_and_return_below_its_limit`.
