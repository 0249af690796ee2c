# summary.json gave an accuracy for a district with one label

**Found by** an independent test of the reports.

**Symptom.** Such a district's recall was its `balanced_accuracy`, and could be `worst_district_accuracy`. The report showed n/a.

**Cause.** The balanced accuracy averages the labels that occur.

**Fix.** It is null for that district, which is left out of the worst.

**Cost.** `worst_district_accuracy` is null if the test clips name districts and none has both labels.

**Test.** `test_a_district_with_one_label_has_no_accuracy`.
