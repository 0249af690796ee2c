# A rule or a release undid the event of a night that came in two reports

**Found by** the model test, on 4 of 300 seeds.

**Symptom.** A night ended an alarm with two of its three clips, and the third changed nothing. A rollout then reopened the alarm with the cause
`late_clips`. Likewise a higher threshold ended a leak alarm without a quiet night.

**Cause.** A night counted as revised whenever it had more clips than its event. Clips without an effect add no event, so that stayed true, and each
later evaluation started from the state before the night.

**Fix.** A night is revised only if, under the same release, its added clips change what the current rule makes of it.

**Test.** `test_clips_without_an_effect_let_no_later_rule_or_release_undo_their_nights_event`.
