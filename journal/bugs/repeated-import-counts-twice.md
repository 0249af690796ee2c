# `evaluate` counted a clip again after each import

**Found by** an independent test of the fixes to a clip's identity.

**Symptom.** `sensor import`, and then the same with `--alarms`, doubled those clips in `evaluate`. So did an import of clips that a scan had reported.

**Cause.** A batch's clip count is fixed, so the earlier batch kept counting the clip.

**Fix.** The sensor reports an earlier imported batch again without a score, and gives its other clips new batches. The fear that the cloud takes this for a silent recorder was wrong: only the last batch decides that.
A scanned batch must keep its score for the alarms, and new batches with old stamps would disturb the dating. So the cloud omits it from `evaluate` if later imports of those file times have as many clips, and otherwise omits those imports.

**Cost.** Two different recordings with the same file times, one scanned and one imported later, count as one. A withdrawn batch's clips whose features were already dropped no longer count.

**Test.** `test_a_second_import_with_alarms_reports_each_clip_once`, `test_evaluate_counts_a_clip_once_after_further_imports`.
