# `evaluate` counted a clip again after each import

**Found by** an independent test of the fixes to a clip's identity.

**Symptom.** `sensor import`, and then the same with `--alarms`, doubled those clips in `evaluate`. So did an import of clips that a scan had reported.

**Cause.** A batch's clip count is fixed, so the earlier batch kept counting the clip.

**Fix.** The sensor reports an earlier imported batch again without a score, and gives its other clips new batches. The fear that the cloud takes this for a silent recorder was wrong: only the last batch decides that.
A scanned batch must keep its score for the alarms, and new batches with old stamps would disturb the dating. So the cloud omits it from `evaluate` if later imports of those file times have as many clips, and otherwise omits those imports.

**A partial import broke the first version,** as an independent test found. It compared each scanned batch alone, so an import that straddled two removed both, and `evaluate` had 21 of 36 clips. The alarms still counted the clips twice,
and 7 imported clips of 12 raised a false alarm. The cloud now compares whole runs of overlapping batches.

**Doing that for the alarms hid a leak, and was undone.** Another test imported five loud clips that no scan had seen, from between scanned ones. The night then had 7 clips of 12, and no alarm.
The cloud gets the same batches in both cases, and only the sensor knows which clips repeat, so the cloud cannot fix it. `evaluate` still omits such distinct clips.

**The sensor's fix.** It reports an imported clip without `--alarms` if a scanned batch of its journal already counts it, and that batch's file times lie between its two scans. The cloud then dates both alike, so the import adds nothing to the night.
Doing so for every scanned clip would hide a leak, since an import is the remedy for copies that a scan has misdated. For the same reason the window is the shorter of that by the stamps and that by the clock's last reading.
Withdrawing the scanned batch would need new batches with old stamps. The tester's partial import now gives three nights of 12 clips and no alarm, and the distinct clips still raise theirs.
Clips of a first scan, late copies, and clips from before a start that was later than planned still count twice. A fix for those needs a flag in the report.

**Cost.** Two different recordings with the same file times, one scanned and one imported later, count as one. A withdrawn batch's clips whose features were already dropped no longer count.

**Test.** `first_scans_clips_changes_no_night` is expected to fail. `scanned_clips_changes_no_night`, `found_after_their_night`, `scanned_clips_changes_no_evaluated_count`, `between_scanned_ones`, `test_a_second_import_with_alarms_reports_each_clip_once`, `test_evaluate_counts_a_clip_once_after_further_imports`.
