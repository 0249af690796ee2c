# Two rescorings of a leak's past nights ended its alarm

**Found by** an independent check of the fix for [one rescoring](replay-ends-rescored-alarm.md).

**Symptom.** Two releases in a row scored a leak's last nights as quiet, quiet and loud. A replay, or the end of the rollout, then ended the alarm.

**Cause.** A record kept only each batch's second highest scores, which stood in for those at the next night's arrival.

| Option | Result |
|---|---|
| Use each batch's first scores | Wrong if a release came between those nights: a night that was quiet at first, and loud when the next one arrived, would end the alarm |
| Keep every release's scores | A lying sensor could grow its record without limit |
| **Keep the first scores and the last three, and use those of the release that first scored the next night** | Exact for up to three rescorings of a batch, and for any number unless a release came between those nights |

**Fix.** `EarlierScores`. If the needed scores may have been dropped, the night counts as uncertain and ends nothing, so an alarm that had ended can merge with the next one.
The encoding is unchanged: the table of previous scores may now have three rows for a batch. The rows that stay do not depend on the order of merges.

**Cost.** None until a batch is rescored twice. The largest possible record grows from 1.1 to 1.8 MB before compression, within the limit of 2 MiB.

**Tests.** `after_several_rescorings`, `test_an_end_needs_the_scores_at_the_arrival_of_the_next_night`, and `lowest_and_the_three_highest_releases`.
The reference model has the new rule. It agreed in 90 histories with five times the usual weight of rescorings and four times that of rollouts.
