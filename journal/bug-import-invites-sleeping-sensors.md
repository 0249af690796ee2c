# A label import or revocation invites sleeping sensors without waiting for them

**Found by** an independent test of the sensors and gateways, twice on real processes.

**Symptom.** 150 sensors had a cohort of 20, and no imported labels. After an import for 30 of them in mid-schedule, the next five rounds counted 58 of 144 invitations, without any fault.
Three of those 30 woke in every round, and cast 6 of the first two rounds' 19 votes. With a `configure --cohort-size 21` after the import, the round waited, all invitations counted, and they cast 5 of 56.
After the revocation of 40 of 60 sensors, a round counted 8 of 20. The effect on accuracy was not measured.

**Cause.** New strata or a smaller fleet raise the invitation rates. `_plan_open_round` waits for sleeping sensors only after a change of the schedule's parameters or length.
Only the required turnout of a third then bounds the share of sensors that never sleep.

**Fix.** None yet. Waiting after every import would delay training by the longest sleep each time, so the wait must depend on how far the rates rise.

**Test.** `test_round_waits_for_sensors_whose_invitation_rate_has_risen` is expected to fail for both commands.
