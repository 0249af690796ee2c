# A rollout briefly ended an `uncertain` alarm

**Found by** the model test of alarms (seed 10045).

**Cause.** The night that raised it got further clips. Under the rollout's higher threshold those seemed to have changed the night, and such a revision could end an alarm even under a provisional rule.

**Fix.** A provisional rule ends no alarm by a revision either. Late clips that do undo an event now take effect with the derived rule.
The event does not record whether its night was uncertain, so a derived threshold that rose above that night's score could still act as such a revision.

**Test.** `test_spare_clips_let_no_provisional_rule_end_an_uncertain_alarm`.

**The derived threshold.** An independent check reproduced that case.
We tried to judge the event's night as uncertain only if it still is. That passed this test and the existing ones of the alarm rule and IDs, but late clips that make a low night certain then no longer undo its alarm, which needs no change of threshold.
`test_late_clips_that_make_a_low_night_certain` now rejects that fix. Storing the night's certainty in the event would have changed the format of a replicated table.
So the node computes it from the batches that had arrived by the event's clip count (`PartialNight`). That also protects a `leak` alarm that late clips have raised, which any further clip and a higher threshold had ended.
The tests are `higher_threshold_alone` and `make_a_low_night_certain`.
