# Two different votes of one sensor were both `saved` after `districts assign`

**Found by** an independent test of the sensors' protocol.

**Symptom.** A district moved to two other gateways in an open round. They knew none of its saved votes, and saved a second, different one.

**Cause.** The topology changed at once, and the round went on.

**Fix.** The command ends the round unless one gateway has had the district throughout it. Two commands that each replace one gateway count too, since
the first newcomer may not have merged the votes yet.

**Cost.** That round's votes are late in all districts, as after the revocation of a gateway. Replacing one gateway per round costs nothing.

**Test.** `test_round_ends_if_no_gateway_of_a_district_is_certain_to_hold_its_saved_votes`.
