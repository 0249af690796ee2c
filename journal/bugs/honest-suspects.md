# Honest sensors were listed as suspects, and the list was limited to 10,240

**Found by** an independent test of learning; the limit by a review.

**Symptom.** Without attackers, 5% of the sensors were suspects where none had heard a leak, and 7% where the trusted clips lacked a material. A fleet of
200,000 could not list 10% attackers.

**Cause.** A sensor without a leak adds one shared leak, chosen by its index. A hard one dominates the votes of all its holders, which agree like colluders'.
Votes on an unknown material lay outside the basis. The records had a fixed size.

**Fix.** An outlier is no evidence if it holds half of the honest vote on one of the 20 hardest shared clips; it still loses its weight. The basis
[covers synthetic materials](rule-silences-honest-sensors.md). The records have room for a tenth of the fleet.

**Failed.** Two attempts ranked the shared clips by their distance from the threshold, and picked the wrong ones: a vote's error is measured from a logit of 0, and
the threshold was −4.5. Rotating the substitute would not have helped deployed firmware.

**Cost.** Attackers who add such a vote to theirs are removed, but not listed. Each suspect adds 13 bytes to the log's state.

**Tests.** `test_sensors_that_share_a_hard_substitute_clip_are_no_suspects`, `test_records_have_room_for_a_tenth_of_the_fleet_as_suspects`.
