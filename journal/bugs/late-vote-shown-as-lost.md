# `votes` showed a late vote as lost

**Found by** a check of the promises under load, which left it in the manual. An independent test of sensors and gateways showed the wrong answer.

**Symptom.** A sensor declared a vote at its standby while the vote's only holder was down. The holder returned and reported it as late, but `votes`
kept showing `lost`.

**Cause.** The query kept the oldest of a vote's records.

**Fix.** `late` outranks `lost` in either order, since `lost` says only that one gateway lacks the vote. It costs nothing. Withholding `lost` until the
partner answers was rejected: a gateway that never returns would leave the vote without any outcome.

**Test.** `test_vote_that_one_gateway_held_is_late_whatever_its_partner_reports`.
