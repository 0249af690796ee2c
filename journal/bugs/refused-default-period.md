# The planner refused its own default period

**Found by** a study of where the time goes.

**Symptom.** For districts of 3,600, 300 and 200 sensors with 5 rounds, the planner chose 3410 s, and then said "raise the round period (3410 s fits)".

**Cause.** The period came from the load of the invitations that each district should get, including the extra ones of small districts. The check
applied each district's limit, which divides a channel by size. That cut the extra invitations, and the large district had no room to make up for them.

**Fix.** The period is now found by searching with the allocation that the check uses. The limits also reserve the one invitation that every district gets,
which used to come on top of a full channel.

**Tests.** `test_a_short_review_in_a_fleet_with_one_large_district_is_not_refused` and `test_the_default_period_is_valid_and_fits_every_gateway_after_a_failover`.
