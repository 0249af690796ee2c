# The table of versions lost the accuracies before a restore

**Found by** an independent test of the [fix for the accuracy chart](restore-collapses-accuracy-chart.md), which caused it.

**Symptom.** After a restore after disk loss, the dashboard's table of versions had no accuracy for any earlier round.

**Cause.** The table read its accuracies from the chart's points, which start after the skipped version numbers.

**Fix.** The table reads all accuracies, and only the chart omits the earlier ones.

**Test.** `test_version_table_keeps_the_accuracies_before_a_restore`.
