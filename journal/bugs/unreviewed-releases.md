# Poisoned labelled rounds were released without a review

**Found by** an independent test of learning.

**Symptom.** A release at an interval, `configure --rounds` and `retrain` before the first release each cost 3 to 5 points, and the gate passed them. Reading the code showed the same for `rollback`, for labels that cancel the review, and for a first review round without any weight.

**Cause.** Only the first review step retracted the labelled rounds' change. `retrain` took version 0 only after a withheld release. Review rounds that preceded the labelled ones also diluted their mean risk.

**Fix.** Every release and every schedule's start passes the retraction ([design](../review-rounds.md#versions-that-skip-the-review)). Such a release loses part of an honest gain too.

**Test.** `tests/cloud/test_unreviewed_versions.py`, and `test_first_review_round_retracts_toward_the_start_of_its_own_schedule`.
