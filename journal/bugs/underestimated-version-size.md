# The planner underestimated a version's size

**Found by** a study of where the time goes.

**Symptom.** Without a fault, the busiest gateway of `scenarios/full_size.toml` transmitted for 8.8% of the time, against a planned 7.8%, and deferred 609 votes.

**Cause.** The planner allowed 2.2 bits per voted weight for a delta from version 0, or 1,417 bytes. Versions of large fleets reach 1,729.

**Fix.** It allows 2.75 bits, or 1,736 bytes. That makes a period that the duty cycle limits about 18% longer.

**Test.** `test_the_plan_allows_for_the_largest_measured_version`.
