# `simulate` crashed on recordings without a labelled train row

**Found by** an independent test of learning.

**Symptom.** It exited with status 70 and `cannot convert float NaN to integer`.

**Cause.** The default of `min_vote_clips` took the median count of labelled clips, over no sensor.

**Fix.** Without labels, the unlabelled clips give that count.

**Test.** `test_fleet_without_a_labelled_train_row_plans_only_review_rounds`.
