# Mistaken trusted clips made the whole fleet alarm

**Found by** an independent test of the dashboard.

**Symptom.** After `retrain --trusted` with swapped labels, the threshold fell to −5.75 and 137 of 138 sensors raised leak alarms, although the gate had withheld the new release.

**Cause.** Each hourly derivation scored the current trusted clips with the deployed release. The seasonal offset is the fleet's median less that of the `no_leak` clips, which now were leaks.

**Fix.** The trusted clips are scored once per release, and the scores are committed with the rule. That alone fails for a rollback after the mistake, which is a new release.
So if a release calls over 15% of the `no_leak` clips leaks, the clips that it calls quiet replace them. If those are under a fifth of all, the fleet's latest scores do.
Either alone failed: the first let the threshold fall to the fleet's median when no clip was quiet, and the second kept it from following a season.
A first guard, at a balanced accuracy of 65%, let partly wrong labels through: an independent test got a threshold of −2.5, and alarms from 3 of 32 quiet sensors. The cost is that correct new clips affect the rule only from the next release on.

**Test.** `test_mistaken_trusted_clips_start_no_alarm_with_the_deployed_release`, with swapped labels, some wrong ones, and with louder clips.
