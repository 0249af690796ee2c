# A plan that invites every sensor invited only half of them to its first round

**Found by** independent runs of `benchmarks/multi_machine`, whose `check_cohort_sizes` reported it three times.

**Symptom.** A fleet of 200 had a cohort of 190, and 20 sensors were revoked. The next round invited 82 of the other 180, although a cohort of the fleet's size invites every sensor.

**Cause.** `continue_cohort` kept the used votes of invitations with three votes. The new plan's invitations have one vote, so every recent voter had exhausted its invitation.

**Fix.** A plan without spare rounds starts with no used votes. `advance_cohort` already discarded them one round later.

**Test.** `test_a_new_plan_for_the_whole_fleet_also_invites_sensors_with_used_votes`.
