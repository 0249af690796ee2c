# Mistaken trusted clips made the whole fleet alarm

**Found by** an independent test of the dashboard.

**Symptom.** After `retrain --trusted` with swapped labels, the threshold fell to −5.75 and 137 of 138 sensors raised leak alarms, although the gate had withheld the new release.

**Cause.** Each hourly derivation scored the current trusted clips with the deployed release. The seasonal offset is the fleet's median less that of the `no_leak` clips, which now were leaks.

**Fix.** The trusted clips are scored once per release, and the scores are committed with the rule. That alone fails for a rollback after the mistake, which is a new release.
So if a release classifies under 65% of the clips as labelled, its own verdicts replace the labels. The cost is that correct new clips affect the rule only from the next release on.

**Test.** `test_mistaken_trusted_clips_start_no_alarm_with_the_deployed_release`, with swapped labels and with louder clips.
