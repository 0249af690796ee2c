# A rollout briefly ended an `uncertain` alarm

**Found by** the model test of alarms (seed 10045).

**Cause.** The night that raised it got further clips. Under the rollout's higher threshold those seemed to have changed the night, and such a revision could end an alarm even under a provisional rule.

**Fix.** A provisional rule ends no alarm by a revision either. Late clips that do undo an event now take effect with the derived rule.
The event does not record whether its night was uncertain, so a derived threshold that rises above that night's score can still act as such a revision.

**Test.** `test_spare_clips_let_no_provisional_rule_end_an_uncertain_alarm`.
