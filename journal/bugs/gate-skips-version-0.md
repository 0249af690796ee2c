# With few trusted clips, the gate passed a poisoned release

**Found by** an independent test of learning.

**Symptom.** With 19 trusted leaks and 8 voters, 6 of them tampered, a release that was 12 points below the attack-free one was deployed.

**Cause.** Below 10 secret clips of a label, the comparison with version 0 was skipped. With a few more, its tolerance still grew with the sampling error.

**Fix.** The comparison always runs, and tolerates a rise of the cross-entropy of at most 0.12. If attackers could have cast most votes, the limit is 0.06,
and with under 40 secret clips of a label it is 0.01, which [was measured again](secret-clips-are-trained-on.md) once none of those was trained on. Requiring a gain withheld a model that had learned a new material and was 8 points better.

**Cost.** With both few voters and few clips, a release that gains about a point is sometimes withheld. Its note says why, and `rollback` releases it.

**Tests.** `test_few_secret_leaks_do_not_waive_the_comparison_with_version_0`, `test_few_voters_and_few_secret_leaks_tolerate_no_measurable_loss`.
