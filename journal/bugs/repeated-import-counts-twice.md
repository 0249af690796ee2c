# `evaluate` counted a clip again after each import

**Found by** an independent test of the fixes to a clip's identity.

**Symptom.** `sensor import`, and then the same with `--alarms`, doubled those clips in `evaluate`. So did an import of clips that a scan had reported.

**Cause.** A batch's clip count is fixed, so the earlier batch kept counting the clip.

**Fix.** The sensor reports an earlier imported batch again without a score, and gives its other clips new batches. The fear that the cloud takes this for a silent recorder was wrong: only the last batch decides that.
A scanned batch must keep its score for the alarms, and new batches with old stamps would disturb the dating. So the cloud omits it from `evaluate` if later imports of those file times have as many clips, and otherwise omits those imports.

**A partial import broke the first version,** as an independent test found. It compared each scanned batch alone, so an import that straddled two removed both, and `evaluate` had 21 of 36 clips. The alarms still counted the clips twice,
and 7 imported clips of 12 raised a false alarm. The cloud now compares whole runs of overlapping batches.

**Doing that for the alarms hid a leak, and was undone.** Another test imported five loud clips that no scan had seen, from between scanned ones. The night then had 7 clips of 12, and no alarm.
The cloud gets the same batches in both cases, and only the sensor knows which clips repeat, so a fix needs the report to say so. The false alarm stays open, and `evaluate` omits such distinct clips.

**Cost.** Two different recordings with the same file times, one scanned and one imported later, count as one. A withdrawn batch's clips whose features were already dropped no longer count.

**Test.** `scanned_clips_changes_no_night` is expected to fail. `scanned_clips_changes_no_evaluated_count`, `between_scanned_ones`, `test_a_second_import_with_alarms_reports_each_clip_once`, `test_evaluate_counts_a_clip_once_after_further_imports`.
